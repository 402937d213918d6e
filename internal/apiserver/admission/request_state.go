package admission

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/proofrelay/proofrelay/internal/apiserver/membudget"
)

// progressBytes is the amount of a body that must be read or written within Limits.ProgressTimeout.
const progressBytes = 64 << 10

// requestState wraps the body and the response writer of one request. It enforces the progress timeout
// and charges their bytes to the request's lease.
type requestState struct {
	http.ResponseWriter
	body       io.ReadCloser
	deadlines  *http.ResponseController
	controller *Controller
	class      Class
	connection *connection
	quota      *addressQuota
	// lease is nil on a hijacked connection.
	lease *membudget.Lease
	// isForwarded is set if a trusted proxy named the client, and may use the connection for another one next.
	isForwarded bool
	// isWaiting is set while the handler, and not a read or write of a body, is blocked.
	isWaiting atomic.Bool
	failed    atomic.Bool

	readStarted   bool
	receivedBytes int64
	// readErr is sticky, because a deadline set after the end of an HTTP/1.1 body would cancel the request.
	readErr error
	// bytesUntilProgress is what remains to be read before the read deadline is extended.
	bytesUntilProgress int
	// writeDeadline is the latest one that Write or Flush has set.
	writeDeadline time.Time
	// prepaidBytes is the part of the lease that Write may use without a further charge.
	prepaidBytes int64
	// isStreamed is set by ReserveStreamBuffer.
	isStreamed bool
	// responseBytes is the sum of ReserveResponseBytes, each byte of which is in memory copyCount times.
	responseBytes int64
	copyCount     int64
	// buildSlots are those of the class. heldSlots are the ones that BeginRead or BeginBuild has acquired.
	buildSlots *semaphore.Weighted
	heldSlots  []*semaphore.Weighted
}

func newRequestState(writer http.ResponseWriter, request *http.Request, controller *Controller, class Class) *requestState {
	r := &requestState{
		ResponseWriter: writer,
		body:           request.Body,
		deadlines:      http.NewResponseController(writer),
		controller:     controller,
		connection:     getConnection(request.Context()),
		class:          class,
		prepaidBytes:   RequestOverheadBytes,
		copyCount:      binaryCopyCount,
	}
	if strings.Contains(strings.ToLower(request.Header.Get("Content-Type")), "json") {
		r.copyCount = jsonCopyCount
	}
	return r
}

type requestStateKey struct{}

func getRequestState(ctx context.Context) *requestState {
	return ctx.Value(requestStateKey{}).(*requestState)
}

func (r *requestState) reserveBytes(byteCount int64) error {
	if r.lease.ReserveBytes(byteCount) {
		return nil
	}
	r.controller.refusals.WithLabelValues("memory").Inc()
	return NewRetryError(errMemoryExhausted, retryDelay)
}

func (r *requestState) recordUse() {
	if !r.failed.Load() {
		r.connection.recordUse()
	}
}

func (r *requestState) abortStream() {
	r.failed.Store(true)
	expired := time.Unix(1, 0)
	_ = r.deadlines.SetReadDeadline(expired)
	_ = r.deadlines.SetWriteDeadline(expired)
}

func (r *requestState) computeDeadline() time.Time {
	return time.Now().Add(r.controller.limits.ProgressTimeout)
}

// Read reads the request body.
func (r *requestState) Read(buffer []byte) (int, error) {
	if r.readErr != nil {
		return 0, r.readErr
	}
	if !r.readStarted {
		r.readStarted = true
		r.lease.SetEvictable(true)
	}
	if r.bytesUntilProgress <= 0 && !r.failed.Load() {
		r.bytesUntilProgress = progressBytes
		_ = r.deadlines.SetReadDeadline(r.computeDeadline())
	}
	count, err := r.body.Read(buffer)
	r.bytesUntilProgress -= count
	if refusal := r.chargeUpload(int64(count)); refusal != nil {
		count = 0
		err = refusal
	}
	if err != nil {
		r.readErr = r.finishUpload(err)
	}
	return count, r.readErr
}

func (r *requestState) chargeUpload(byteCount int64) error {
	if r.receivedBytes += byteCount; r.receivedBytes > r.class.MaxRequestBytes {
		r.controller.refusals.WithLabelValues("request_size").Inc()
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("request body exceeds the limit of %d bytes", r.class.MaxRequestBytes))
	}
	if byteCount == 0 || r.class.HandlerLimitsUploads {
		return nil
	}
	return r.reserveBytes(byteCount)
}

// finishUpload ends the reading of the request body, and returns the error to report for cause.
func (r *requestState) finishUpload(cause error) error {
	r.lease.SetEvictable(false)
	if errors.Is(cause, io.EOF) {
		_ = r.deadlines.SetReadDeadline(time.Time{})
		return cause
	}
	r.failed.Store(true)
	if !errors.Is(cause, os.ErrDeadlineExceeded) {
		return cause
	}
	r.controller.refusals.WithLabelValues("slow_upload").Inc()
	return connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf(
		"request body is too slow: expected %d bytes every %s", progressBytes, r.controller.limits.ProgressTimeout))
}

// Close closes the request body.
func (r *requestState) Close() error { return r.body.Close() }

// chargeDownload charges the bytes that the handler built without ReserveResponseBytes. They are
// already in memory, so a refusal would save nothing: the charge is capped at half of the budget.
func (r *requestState) chargeDownload(byteCount int64) error {
	unpaidBytes := byteCount - r.prepaidBytes
	r.prepaidBytes = max(0, -unpaidBytes)
	if unpaidBytes <= 0 || r.class.IsStream || r.isStreamed {
		return nil
	}
	return r.reserveBytes(max(0, min(unpaidBytes, r.class.MemoryBytes/2-r.lease.GetUsage().Bytes)))
}

// Write writes the response body.
func (r *requestState) Write(data []byte) (written int, err error) {
	r.endRead()
	if err := r.chargeDownload(int64(len(data))); err != nil {
		r.abortStream() // The status may have been sent, so only a reset can signal the failure.
		return 0, err
	}
	r.lease.SetEvictable(true)
	for chunk := range slices.Chunk(data, progressBytes) {
		r.extendWriteDeadline()
		count, err := r.ResponseWriter.Write(chunk)
		if written += count; err != nil {
			r.failed.Store(true)
			return written, err
		}
	}
	return written, nil
}

// extendWriteDeadline skips an extension of under 1%, because with HTTP/2 each one is a message to the
// connection's goroutine.
func (r *requestState) extendWriteDeadline() {
	deadline := r.computeDeadline()
	if !r.failed.Load() && deadline.Sub(r.writeDeadline) > r.controller.limits.ProgressTimeout/100 {
		r.writeDeadline = deadline
		_ = r.deadlines.SetWriteDeadline(deadline)
	}
}

// Flush implements http.Flusher, which gRPC requires.
func (r *requestState) Flush() {
	if r.deadlines.Flush() == nil && r.class.IsStream && !r.failed.Load() {
		r.clearWriteDeadline()
		r.recordUse()
	}
}

// clearWriteDeadline precedes a wait for anything but the client. With HTTP/2, the deadline would reset the stream
// even between two writes.
func (r *requestState) clearWriteDeadline() {
	if !r.writeDeadline.IsZero() && !r.failed.Load() {
		r.writeDeadline = time.Time{}
		_ = r.deadlines.SetWriteDeadline(r.writeDeadline)
	}
}

// Unwrap lets a handler use an http.ResponseController.
func (r *requestState) Unwrap() http.ResponseWriter { return r.ResponseWriter }

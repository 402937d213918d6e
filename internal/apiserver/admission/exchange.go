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
	"github.com/proofrelay/proofrelay/internal/apiserver/membudget"
)

// progressBytes is the amount of a body that must be read or written within Limits.ProgressTimeout.
const progressBytes = 64 << 10

// exchange wraps the body and the response writer of one request. It enforces the progress timeout
// and charges their bytes to the request's lease.
type exchange struct {
	http.ResponseWriter
	body       io.ReadCloser
	deadlines  *http.ResponseController
	controller *Controller
	class      Class
	connection *connection
	quota      *addressQuota
	lease      *membudget.Lease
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
	// responseBytes is the sum of ReserveResponseBytes, each byte of which is in memory copyCount times.
	responseBytes int64
	copyCount     int64
	// isReading is set while the request holds the slots of BeginRead.
	isReading bool
}

func newExchange(writer http.ResponseWriter, request *http.Request, controller *Controller, class Class) *exchange {
	e := &exchange{
		ResponseWriter: writer,
		body:           request.Body,
		deadlines:      http.NewResponseController(writer),
		controller:     controller,
		connection:     getConnection(request.Context()),
		class:          class,
		prepaidBytes:   requestOverheadBytes,
		copyCount:      binaryCopyCount,
	}
	if strings.Contains(strings.ToLower(request.Header.Get("Content-Type")), "json") {
		e.copyCount = jsonCopyCount
	}
	return e
}

type exchangeContextKey struct{}

func getExchange(ctx context.Context) *exchange { return ctx.Value(exchangeContextKey{}).(*exchange) }

func (e *exchange) reserveBytes(byteCount int64) error {
	if e.lease.ReserveBytes(byteCount) {
		return nil
	}
	e.controller.refusals.WithLabelValues("memory").Inc()
	return NewRetryError(errMemoryExhausted, retryDelay)
}

func (e *exchange) recordUse() {
	if !e.failed.Load() {
		e.connection.recordUse()
	}
}

func (e *exchange) abortStream() {
	e.failed.Store(true)
	expired := time.Unix(1, 0)
	_ = e.deadlines.SetReadDeadline(expired)
	_ = e.deadlines.SetWriteDeadline(expired)
}

func (e *exchange) computeDeadline() time.Time {
	return time.Now().Add(e.controller.limits.ProgressTimeout)
}

// Read reads the request body.
func (e *exchange) Read(buffer []byte) (int, error) {
	if e.readErr != nil {
		return 0, e.readErr
	}
	if !e.readStarted {
		e.readStarted = true
		e.lease.SetEvictable(true)
	}
	if e.bytesUntilProgress <= 0 && !e.failed.Load() {
		e.bytesUntilProgress = progressBytes
		_ = e.deadlines.SetReadDeadline(e.computeDeadline())
	}
	count, err := e.body.Read(buffer)
	e.bytesUntilProgress -= count
	if refusal := e.chargeUpload(int64(count)); refusal != nil {
		count = 0
		err = refusal
	}
	if err != nil {
		e.readErr = e.finishUpload(err)
	}
	return count, e.readErr
}

func (e *exchange) chargeUpload(byteCount int64) error {
	if e.receivedBytes += byteCount; e.receivedBytes > e.class.MaxRequestBytes {
		e.controller.refusals.WithLabelValues("request_size").Inc()
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("request body exceeds the limit of %d bytes", e.class.MaxRequestBytes))
	}
	if byteCount == 0 || e.class.HandlerLimitsUploads {
		return nil
	}
	return e.reserveBytes(byteCount)
}

// finishUpload ends the reading of the request body, and returns the error to report for cause.
func (e *exchange) finishUpload(cause error) error {
	e.lease.SetEvictable(false)
	if errors.Is(cause, io.EOF) {
		_ = e.deadlines.SetReadDeadline(time.Time{})
		return cause
	}
	e.failed.Store(true)
	if !errors.Is(cause, os.ErrDeadlineExceeded) {
		return cause
	}
	e.controller.refusals.WithLabelValues("slow_upload").Inc()
	return connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf(
		"request body is too slow: expected %d bytes every %s", progressBytes, e.controller.limits.ProgressTimeout))
}

// Close closes the request body.
func (e *exchange) Close() error { return e.body.Close() }

// chargeDownload charges the bytes that the handler built without ReserveResponseBytes. They are
// already in memory, so a refusal would save nothing: the charge is capped at half of the budget.
func (e *exchange) chargeDownload(byteCount int64) error {
	unpaidBytes := byteCount - e.prepaidBytes
	e.prepaidBytes = max(0, -unpaidBytes)
	if unpaidBytes <= 0 || e.class.IsStream {
		return nil
	}
	return e.reserveBytes(max(0, min(unpaidBytes, e.class.MemoryBytes/2-e.lease.GetUsage().Bytes)))
}

// Write writes the response body.
func (e *exchange) Write(data []byte) (written int, err error) {
	e.endRead()
	if err := e.chargeDownload(int64(len(data))); err != nil {
		e.abortStream() // The status may have been sent, so only a reset can signal the failure.
		return 0, err
	}
	e.lease.SetEvictable(true)
	for chunk := range slices.Chunk(data, progressBytes) {
		e.extendWriteDeadline()
		count, err := e.ResponseWriter.Write(chunk)
		if written += count; err != nil {
			e.failed.Store(true)
			return written, err
		}
	}
	return written, nil
}

// extendWriteDeadline skips an extension of under 1%, because with HTTP/2 each one is a message to the
// connection's goroutine.
func (e *exchange) extendWriteDeadline() {
	deadline := e.computeDeadline()
	if !e.failed.Load() && deadline.Sub(e.writeDeadline) > e.controller.limits.ProgressTimeout/100 {
		e.writeDeadline = deadline
		_ = e.deadlines.SetWriteDeadline(deadline)
	}
}

// Flush implements http.Flusher, which gRPC requires.
func (e *exchange) Flush() {
	if e.deadlines.Flush() == nil && e.class.IsStream && !e.failed.Load() {
		e.writeDeadline = time.Time{}
		_ = e.deadlines.SetWriteDeadline(e.writeDeadline)
		e.recordUse()
	}
}

// Unwrap lets a handler use an http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

package admission

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

// progressBytes is the amount of a body that must be transferred within Limits.ProgressTimeout.
const progressBytes = 64 << 10

// exchange wraps the body and the response writer of one request. It enforces the progress timeout
// and charges the transferred bytes to the request's lease.
type exchange struct {
	http.ResponseWriter
	body       io.ReadCloser
	deadlines  *http.ResponseController
	controller *Controller
	class      Class
	lease      *lease
	failed     atomic.Bool

	readStarted   bool
	receivedBytes int64
	// readErr is sticky, because a deadline set after the end of an HTTP/1.1 body would cancel the request.
	readErr error
	// bytesUntilProgress is what remains to be read before the read deadline is extended.
	bytesUntilProgress int
	// prepaidBytes is the part of the lease that Write may use without a further charge.
	prepaidBytes int64
}

func newExchange(writer http.ResponseWriter, body io.ReadCloser, controller *Controller, class Class) *exchange {
	return &exchange{
		ResponseWriter: writer,
		body:           body,
		deadlines:      http.NewResponseController(writer),
		controller:     controller,
		class:          class,
		prepaidBytes:   requestOverheadBytes,
	}
}

type exchangeContextKey struct{}

func newExchangeContext(ctx context.Context, e *exchange) context.Context {
	return context.WithValue(ctx, exchangeContextKey{}, e)
}

// ReserveResponseBytes charges byteCount bytes of the response to the request's memory budget,
// before the handler loads them. ctx is the context of a request that WrapHandler admitted.
func ReserveResponseBytes(ctx context.Context, byteCount int64) error {
	e := ctx.Value(exchangeContextKey{}).(*exchange)
	if err := e.lease.reserveBytes(byteCount); err != nil {
		return err
	}
	e.prepaidBytes += byteCount
	return nil
}

func (e *exchange) abortTransfer() {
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
		e.lease.setTransferring(true)
	}
	if e.bytesUntilProgress <= 0 && !e.failed.Load() {
		e.bytesUntilProgress = progressBytes
		_ = e.deadlines.SetReadDeadline(e.computeDeadline())
	}
	count, err := e.body.Read(buffer)
	e.bytesUntilProgress -= count
	if refusal := e.chargeUpload(int64(count)); refusal != nil {
		count, err = 0, refusal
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
	return e.lease.reserveBytes(byteCount)
}

// finishUpload ends the transfer of the request body, and returns the error to report for cause.
func (e *exchange) finishUpload(cause error) error {
	e.lease.setTransferring(false)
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

// Write writes the response body.
func (e *exchange) Write(data []byte) (written int, err error) {
	if e.prepaidBytes -= int64(len(data)); e.prepaidBytes < 0 {
		if err := e.lease.reserveBytes(-e.prepaidBytes); err != nil {
			e.abortTransfer() // The status may have been sent, so only a reset can signal the failure.
			return 0, err
		}
		e.prepaidBytes = 0
	}
	e.lease.setTransferring(true)
	for chunk := range slices.Chunk(data, progressBytes) {
		if !e.failed.Load() {
			_ = e.deadlines.SetWriteDeadline(e.computeDeadline())
		}
		count, err := e.ResponseWriter.Write(chunk)
		if written += count; err != nil {
			e.failed.Store(true)
			return written, err
		}
	}
	return written, nil
}

// Flush implements http.Flusher, which gRPC requires.
func (e *exchange) Flush() { _ = e.deadlines.Flush() }

// Unwrap lets a handler use an http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

package admission

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/membudget"
)

const (
	// Above maxUnleasedResponses undelivered responses without a lease, the next one is reset if its address has
	// protectedResponseCount of them. Above twice that number, every one is.
	maxUnleasedResponses   = 4096
	protectedResponseCount = 16
	// evictionTimeout is how long an evicted HTTP/2 stream may stay open before its connection is closed.
	evictionTimeout = 2 * time.Second
)

// delivery accounts for a response until its stream is closed.
//
// net/http sends the end of a response after the handler has returned, and an HTTP/2 client can block that on every
// stream. So an admitted request keeps its lease until then, and every other response is counted: a refusal, a
// router's redirect, or the error of an evicted request. An HTTP/1.1 connection has one response at a time, so
// Limits.MaxConnections already bounds those.
type delivery struct {
	http.ResponseWriter
	controller *Controller
	connection *connection
	isHTTP2    bool
	// isRouted is set once the request has reached WrapHandler.
	isRouted bool
	// lease is nil unless WrapHandler has taken the request. isLeased is set from its admission until its eviction.
	lease    *membudget.Lease
	isLeased atomic.Bool
	// group is nil until the response counts toward maxUnleasedResponses.
	group *addressGroup
	// isAborted is set if an eviction has expired the deadlines.
	isAborted atomic.Bool
	isClosed  atomic.Bool
}

type deliveryKey struct{}

// TrackDeliveries returns the outermost handler of a server. NewServer applies it to its argument.
func (c *Controller) TrackDeliveries(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		d := &delivery{ResponseWriter: writer, controller: c, connection: getConnection(request.Context()), isHTTP2: request.ProtoMajor > 1}
		defer d.releaseAfterClose()
		next.ServeHTTP(d, request.WithContext(context.WithValue(request.Context(), deliveryKey{}, d)))
		d.countIfUnleased()
		if !d.isRouted {
			c.chargeUnroutedRequest(request)
		}
	})
}

// Write writes the response body.
func (d *delivery) Write(data []byte) (int, error) {
	d.countIfUnleased()
	return d.ResponseWriter.Write(data)
}

// Unwrap lets a handler use an http.ResponseController.
func (d *delivery) Unwrap() http.ResponseWriter { return d.ResponseWriter }

// countIfUnleased aborts the handler, which resets the stream without waiting for the client, if the count is at its limit.
func (d *delivery) countIfUnleased() {
	if d.group != nil || d.isLeased.Load() {
		return
	}
	c := d.controller
	totalCount := c.unleasedCount.Add(1)
	d.group = d.connection.group
	addressCount := d.group.unleasedCount.Add(1)
	if d.isHTTP2 && totalCount > maxUnleasedResponses && (addressCount > protectedResponseCount || totalCount > 2*maxUnleasedResponses) {
		c.refusals.WithLabelValues("unread_responses").Inc()
		c.pauseIntake(d.connection, retryDelay)
		panic(http.ErrAbortHandler)
	}
	if !d.isAborted.Load() {
		_ = http.NewResponseController(d.ResponseWriter).SetWriteDeadline(time.Now().Add(c.limits.ProgressTimeout))
	}
}

func (d *delivery) releaseAfterClose() {
	if !d.isHTTP2 {
		d.releaseCharges()
		return
	}
	//nolint:staticcheck // The request's context ends with the handler. Only CloseNotify reports the end of the stream.
	closed := d.ResponseWriter.(http.CloseNotifier).CloseNotify()
	go func() {
		<-closed
		d.releaseCharges()
	}()
}

func (d *delivery) releaseCharges() {
	d.isClosed.Store(true)
	if d.lease != nil {
		d.lease.Release()
	}
	if d.group != nil {
		d.controller.unleasedCount.Add(-1)
		d.group.unleasedCount.Add(-1)
	}
}

// enforceEviction frees a stream that cannot be reset, because its handler has returned or its socket is not read.
func (d *delivery) enforceEviction() {
	d.isAborted.Store(true)
	time.AfterFunc(evictionTimeout, func() {
		if !d.isClosed.Load() {
			closeWithoutAlert(d.connection.socket)
		}
	})
}

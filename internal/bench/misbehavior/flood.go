package misbehavior

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
)

const (
	// slowConnectionCount is per validator.
	slowConnectionCount = 16
	slowBytesPerSecond  = 4
	// slowContentLength is the size that a slow upload announces.
	slowContentLength = 4 << 20
)

// newDuplicateStep uploads every pending message to every validator, in each step, without offers.
func newDuplicateStep(a *actor) step {
	var proofHeight uint64
	var requests []*proofrelayv1.SubmitRelayRequest
	return func(ctx context.Context, view observer.View) {
		if proofHeight != view.Counterparty.Height {
			proofHeight = view.Counterparty.Height
			requests = nil
			tasks := view.ListTasks()
			for _, payload := range a.downloadTasks(ctx, view, tasks[:min(len(tasks), maxTaskCount)]) {
				requests = append(requests, payload.BuildRequest())
			}
		}
		a.visitValidators(func(validator *upstream.Endpoint) {
			for _, request := range requests {
				a.uploadRequest(ctx, validator, request)
			}
		})
	}
}

// offerEverything offers every pending message to every validator and uploads nothing.
func (a *actor) offerEverything(ctx context.Context, view observer.View) {
	tasks := view.ListTasks()
	a.visitValidators(func(validator *upstream.Endpoint) { a.offerTasks(ctx, validator, tasks) })
}

// holdConnections keeps slowConnectionCount uploads open to every validator until ctx ends.
func (a *actor) holdConnections(ctx context.Context, _ observer.View) {
	a.visitValidators(func(validator *upstream.Endpoint) {
		var group sync.WaitGroup
		for range slowConnectionCount {
			group.Go(func() {
				for ctx.Err() == nil {
					a.uploadSlowly(ctx, validator)
					_ = poll.Sleep(ctx, repeatInterval)
				}
			})
		}
		group.Wait()
	})
}

// uploadSlowly sends one request on its own connection until the validator ends it.
func (a *actor) uploadSlowly(ctx context.Context, validator *upstream.Endpoint) {
	connection := a.httpTransport.Clone()
	defer connection.CloseIdleConnections()
	ctx, cancel := context.WithCancel(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: a.countAttempt}))
	defer cancel()
	url := validator.URL + proofrelayv1connect.RelayServiceSubmitRelayProcedure
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, slowReader{ctx})
	if err != nil {
		return
	}
	request.ContentLength = slowContentLength
	request.Header.Set("Content-Type", "application/proto")
	if response, err := connection.RoundTrip(request); err == nil {
		_ = response.Body.Close()
	}
}

// slowReader yields slowBytesPerSecond zero bytes each second until its context ends.
type slowReader struct {
	ctx context.Context
}

func (r slowReader) Read(buffer []byte) (int, error) {
	if poll.Sleep(r.ctx, time.Second) != nil {
		return 0, r.ctx.Err()
	}
	return copy(buffer, make([]byte, slowBytesPerSecond)), nil
}

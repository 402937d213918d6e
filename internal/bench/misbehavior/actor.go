package misbehavior

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	requestTimeout = 5 * time.Second
	// maxTaskCount is the most keys that one offer may have.
	maxTaskCount = 2048
	// sampleSize is how many messages a behavior that does not flood uses per step.
	sampleSize = 8
)

// actor has the operations from which behaviors are built, for one host ledger.
type actor struct {
	host         *observer.Observer
	downloader   *transport.Downloader
	countAttempt func()
	// httpTransport is the template of the connections of slow uploads. Only Run sets it.
	httpTransport *http.Transport
}

func newActor(host *observer.Observer, feeReceiver protocol.Address, countAttempt func()) *actor {
	return &actor{host: host, downloader: transport.NewDownloader(host.Counterparty().Pool, feeReceiver), countAttempt: countAttempt}
}

// runSteps observes the host, and performs a step after each snapshot or interval until ctx ends.
func (a *actor) runSteps(ctx context.Context, performStep step, interval time.Duration) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { a.host.Run(ctx) })
	for ctx.Err() == nil {
		if view, ok := a.host.GetView(); ok && view.Counterparty.Height > 0 {
			performStep(ctx, view)
		}
		select {
		case <-ctx.Done():
		case <-a.host.Changed():
		case <-time.After(interval):
		}
	}
}

// recordResponse counts a request if the validator answered it, with a refusal too.
func (a *actor) recordResponse(err error) {
	if err == nil || connect.IsWireError(err) {
		a.countAttempt()
	}
}

func (a *actor) selectValidator() *upstream.Endpoint { return a.host.Pool.NewRotation().SelectNext() }

// visitValidators calls visit for all the host's validators concurrently.
func (a *actor) visitValidators(visit func(validator *upstream.Endpoint)) {
	var group sync.WaitGroup
	for _, validator := range a.host.Pool.Endpoints {
		group.Go(func() { visit(validator) })
	}
	group.Wait()
}

// offerTasks returns the tasks that validator reports missing.
func (a *actor) offerTasks(ctx context.Context, validator *upstream.Endpoint, tasks []plan.Task) (missing []plan.Task) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for chunk := range slices.Chunk(tasks, maxTaskCount) {
		answers, err := transport.Offer(ctx, validator, chunk)
		a.recordResponse(err)
		for index, answer := range answers {
			if answer.GetStatus() == proofrelayv1.OfferStatus_OFFER_STATUS_MISSING {
				missing = append(missing, chunk[index])
			}
		}
	}
	return missing
}

func (a *actor) uploadRequest(ctx context.Context, validator *upstream.Endpoint, request *proofrelayv1.SubmitRelayRequest) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := transport.Upload(ctx, validator, request)
	a.recordResponse(err)
}

// downloadTasks returns the valid messages of tasks, omitting chunks that fail.
func (a *actor) downloadTasks(ctx context.Context, view observer.View, tasks []plan.Task) (payloads []transport.Payload) {
	for _, chunk := range transport.SplitTasks(tasks) {
		if payload, err := a.downloader.Download(ctx, view, chunk); err == nil {
			payloads = append(payloads, payload)
		}
	}
	return payloads
}

// uploadAltered offers tasks to one validator, so that it expects them, and then uploads their
// messages as alter leaves them, whatever the validator answered.
func (a *actor) uploadAltered(ctx context.Context, view observer.View, tasks []plan.Task, alter func(messages []transport.Message)) {
	validator := a.selectValidator()
	a.offerTasks(ctx, validator, tasks)
	for _, payload := range a.downloadTasks(ctx, view, tasks) {
		alter(payload.Messages)
		a.uploadRequest(ctx, validator, payload.BuildRequest())
	}
}

// selectSample returns up to sampleSize random elements of values.
func selectSample[T any](values []T) (sample []T) {
	for _, index := range rand.Perm(len(values))[:min(len(values), sampleSize)] {
		sample = append(sample, values[index])
	}
	return sample
}

// appendBounded appends value, or overwrites a random element of the newer half once values has
// maxCount elements. The oldest half stays, so that the start of a long run is still replayed.
func appendBounded[T any](values []T, value T, maxCount int) []T {
	if len(values) < maxCount {
		return append(values, value)
	}
	values[maxCount/2+rand.IntN(maxCount/2)] = value
	return values
}

package bodies

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// A fetch request is a concatenation of digests. The response has one length-prefixed body per
// digest, in order, which is empty if the peer lacks it or the response is already full.
const (
	maxRequestDigests = 512
	// responseTargetBytes is exceeded by at most one body.
	responseTargetBytes = 1 << 20
	maxParallelRequests = 8

	// After a request's timeout the next peer is asked too, and the timeout doubles. A late response still counts,
	// because it occupies the link in any case.
	minRequestTimeout = 500 * time.Millisecond
	maxRequestTimeout = 16 * time.Second
	// The delay between passes over all peers doubles after each pass.
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

// fetchBodies completes missing from peers.
func (r *resolution) fetchBodies(ctx context.Context, missing []*lookup) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRequests)
	for len(missing) > 0 {
		count := 0
		byteCount := 0
		for ; count < min(len(missing), maxRequestDigests) && byteCount < responseTargetBytes; count++ {
			byteCount += missing[count].reference.Size
		}
		task := &fetchTask{resolution: r, missing: missing[:count], responses: make(chan fetchResponse)}
		missing = missing[count:]
		group.Go(func() error { return task.fetchUntilComplete(ctx) })
	}
	return group.Wait()
}

// fetchTask fetches as many bodies as fit one response.
type fetchTask struct {
	*resolution
	missing []*lookup
	timeout time.Duration
	// pending has the peers that have not answered their request, oldest first.
	pending   []peer.ID
	responses chan fetchResponse
}

// fetchResponse has no payload if the request failed.
type fetchResponse struct {
	source  peer.ID
	payload []byte
}

func (t *fetchTask) fetchUntilComplete(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.timeout = max(minRequestTimeout, time.Duration(t.linkTimeout.Load()))
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		for _, source := range t.listSources() {
			if ctx.Err() != nil || slices.Contains(t.pending, source) {
				continue
			}
			t.requestBodies(ctx, source)
			if err := t.receiveResponses(ctx, source, t.timeout); err != nil || len(t.missing) == 0 {
				return err
			}
			if slices.Contains(t.pending, source) {
				t.timeout = min(2*t.timeout, maxRequestTimeout)
			}
			t.metrics.incompleteFetches.Inc()
		}
		if err := t.receiveResponses(ctx, peer.ID{}, delay); err != nil || len(t.missing) == 0 {
			return err
		}
	}
	return fmt.Errorf("%w: digest %s: %w", ErrUnavailable, t.missing[0].reference.Digest, context.Cause(ctx))
}

// receiveResponses accepts responses until t is complete, awaited has answered, timeout has passed or ctx ends.
func (t *fetchTask) receiveResponses(ctx context.Context, awaited peer.ID, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		select {
		case response := <-t.responses:
			err := t.acceptResponse(response.payload)
			if len(t.missing) == 0 && len(t.pending) > 1 && t.pending[0] == response.source {
				// The later requests were no faster, so they only took bandwidth from the first.
				t.linkTimeout.Store(int64(t.timeout))
			}
			t.pending = slices.DeleteFunc(t.pending, func(id peer.ID) bool { return id == response.source })
			if err != nil || len(t.missing) == 0 || response.source == awaited {
				return err
			}
		case <-ctx.Done():
			return t.acceptResponse(nil)
		}
	}
}

// listSources returns the connected peers: the proposer, then the others in random order.
func (t *fetchTask) listSources() []peer.ID {
	sources := t.mesh.ConnectedPeers()
	swap := func(left, right int) { sources[left], sources[right] = sources[right], sources[left] }
	rand.Shuffle(len(sources), swap)
	if index := slices.IndexFunc(sources, func(id peer.ID) bool {
		return protocol.PublicKey(id).Address() == t.proposer
	}); index > 0 {
		swap(0, index)
	}
	return sources
}

// requestBodies starts a request to source, whose result goes to t.responses.
func (t *fetchTask) requestBodies(ctx context.Context, source peer.ID) {
	request := make([]byte, 0, len(t.missing)*protocol.HashSize)
	for _, target := range t.missing {
		request = append(request, target.reference.Digest[:]...)
	}
	t.pending = append(t.pending, source)
	go func() {
		payload, _ := t.mesh.Request(ctx, source, peer.TypeBodyFetch, request)
		select {
		case t.responses <- fetchResponse{source, payload}:
		case <-ctx.Done():
		}
	}()
}

// acceptResponse completes the lookups whose body is in response or has reached memory meanwhile.
// It ignores wrong bytes, and fails only if a body that matches its reference is malformed.
func (t *fetchTask) acceptResponse(response []byte) error {
	reader := protocol.NewReader(response)
	for _, target := range t.missing {
		body := reader.ReadBytes("body", len(response))
		if t.findInMemory(target) || protocol.NewBodyReference(body) != target.reference {
			continue
		}
		// The copy keeps a small body from retaining a padded response.
		if err := t.prepareBody(target, bytes.Clone(body), "peer"); err != nil {
			return err
		}
	}
	t.missing = slices.DeleteFunc(t.missing, (*lookup).isComplete)
	return nil
}

// serveFetch answers a peer's fetch request from the store.
func (c *Cache) serveFetch(_ context.Context, _ peer.ID, request []byte) (response []byte, err error) {
	if len(request)%protocol.HashSize != 0 || len(request) > maxRequestDigests*protocol.HashSize {
		return nil, fmt.Errorf("request has %d bytes, expected up to %d digests of %d bytes", len(request),
			maxRequestDigests, protocol.HashSize)
	}
	bodyBytes := 0
	for digest := range slices.Chunk(request, protocol.HashSize) {
		var body []byte
		if bodyBytes < responseTargetBytes {
			body, _ = c.store.GetBody(protocol.Hash(digest)) // An unreadable body is reported as absent.
		}
		bodyBytes += len(body)
		response = protocol.AppendBytes(response, body)
	}
	return response, nil
}

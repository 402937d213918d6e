package bodies

import (
	"bytes"
	"context"
	"errors"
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

	// A request's timeout doubles each time it expires, so a slow link still makes progress.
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
		task := &fetchTask{resolution: r, missing: missing[:count], timeout: minRequestTimeout}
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
}

func (t *fetchTask) fetchUntilComplete(ctx context.Context) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		for _, source := range t.listSources() {
			if ctx.Err() != nil {
				break
			}
			if err := t.acceptResponse(t.requestBodies(ctx, source)); err != nil || len(t.missing) == 0 {
				return err
			}
			t.metrics.incompleteFetches.Inc()
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return fmt.Errorf("%w: digest %s: %w", ErrUnavailable, t.missing[0].reference.Digest, ctx.Err())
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

// requestBodies returns the response of source, or nil if the request failed.
func (t *fetchTask) requestBodies(ctx context.Context, source peer.ID) []byte {
	request := make([]byte, 0, len(t.missing)*protocol.HashSize)
	for _, target := range t.missing {
		request = append(request, target.reference.Digest[:]...)
	}
	ctx, cancel := context.WithTimeout(ctx, t.timeout)
	defer cancel()
	response, err := t.mesh.Request(ctx, source, peer.TypeBodyFetch, request)
	if errors.Is(err, context.DeadlineExceeded) {
		t.timeout = min(2*t.timeout, maxRequestTimeout)
	}
	return response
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

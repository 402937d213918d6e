package mempool

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// A peer.TypeBundleFetch request is a concatenation of digests. The peer sends those that are still pooled as
// ordinary bundle messages, and an empty response once they are read. The request uses the control connection: after a
// cut link, TCP may resume that one seconds before the others, and a proposer needs no other to take its turn.
const (
	maxFetchDigests = 512
	// targetFetchBytes is exceeded by at most one body.
	targetFetchBytes = 1 << 20
	// flushTimeoutPerByte bounds the wait for a requester that reads but cannot answer, at 100 kB/s.
	flushTimeoutPerByte = 10 * time.Microsecond
	// transitTimeout is how long a bundle may be in transit, from the validator that sealed it or from a peer that was
	// asked for it, before it is requested from another.
	transitTimeout = 200 * time.Millisecond
	// fullBacklogDelay postpones fetches while the verifier is behind on some peer's bundles.
	fullBacklogDelay = 500 * time.Millisecond
	// minSilenceDuration is far above the time between two announcements under load.
	minSilenceDuration = 4 * maxFlushInterval
)

// recordAnnouncement returns when the bundles of an announcement that arrives at now may be fetched. Those that end a
// silence were held up by a pause, a restart or a cut link, so their bundles are overdue already. If the ledger was
// merely idle, a second copy costs little.
func (o *origin) recordAnnouncement(now time.Time) (fetchTime time.Time) {
	if now.Sub(o.announceTime) >= minSilenceDuration {
		o.resumeTime = now
	}
	o.announceTime = now
	if now.Sub(o.resumeTime) < transitTimeout {
		return now
	}
	return now.Add(transitTimeout)
}

// planFetches returns the next request to each peer that has bundles which this pool lacks. The caller must pass each
// to fetchBundles.
func (p *Pool) planFetches(now time.Time) map[*origin][]byte {
	p.lockAtTip()
	defer p.mutex.Unlock()
	// A bundle that waits for the verifier is unread, not lost. Fetching a copy would deepen the overload. But a
	// third of the peers may be Byzantine and keep their backlogs full, so these can only delay a fetch.
	if fullCount := p.countFullBacklogs(); fullCount > len(p.origins[1:])/3 {
		p.requestExchange()
		return nil
	} else if fullCount > 0 {
		now = now.Add(-fullBacklogDelay)
	}
	requests := make(map[*origin][]byte)
	// The random order keeps a peer that never answers from being the first to be asked each time.
	for _, index := range rand.Perm(len(p.origins)) {
		source := p.origins[index]
		// Whichever side is behind could misjudge a bundle. It catches up, and the exchange then continues.
		if source.isFetching || source.inventory.height != p.reservations.state.Height() || !p.hasQuota(source) || !p.hasPeerRoom(source) {
			continue
		}
		if source.isBacklogFull() {
			p.requestExchange()
		} else if request := p.takeMissingDigests(&source.inventory, now); len(request) > 0 {
			source.isFetching = true
			requests[source] = request
		} else if len(source.inventory.unchecked) > 0 {
			p.requestExchange()
		}
	}
	return requests
}

// countFullBacklogs requires p.mutex.
func (p *Pool) countFullBacklogs() (peerCount int) {
	for _, source := range p.origins[1:] {
		if source.isBacklogFull() {
			peerCount++
		}
	}
	return peerCount
}

// takeMissingDigests removes from announced.unchecked the known bundles, and those of the request that it returns. It
// requires p.mutex.
func (p *Pool) takeMissingDigests(announced *inventory, now time.Time) (request []byte) {
	byteCount := 0
	announced.unchecked = slices.DeleteFunc(announced.unchecked, func(candidate announcedBundle) bool {
		digest := candidate.reference.Digest
		switch {
		case len(request) == maxFetchDigests*protocol.HashSize || byteCount >= targetFetchBytes:
			return false
		case p.isKnown(digest):
			return true
		case now.Before(candidate.fetchTime) || now.Sub(p.fetchTimes[digest]) < transitTimeout:
			return false
		}
		if len(p.fetchTimes) == maxInventoryBundles {
			clear(p.fetchTimes)
		}
		p.fetchTimes[digest] = now
		request = append(request, digest[:]...)
		byteCount += candidate.reference.Size
		return true
	})
	return request
}

// fetchBundles sends request to source, whose quotas pay for the bundles. It needs neither a timeout nor a retry: a
// silent peer blocks only the requests to itself, and one that reconnects announces its bundles again.
func (p *Pool) fetchBundles(ctx context.Context, source *origin, request []byte) {
	p.metrics.bundles.WithLabelValues("fetched").Add(float64(len(request) / protocol.HashSize))
	_, _ = p.options.Mesh.Request(ctx, source.id, peer.TypeBundleFetch, request)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	source.isFetching = false
	p.requestExchange()
}

// serveFetch answers a peer.TypeBundleFetch request.
func (p *Pool) serveFetch(ctx context.Context, from peer.ID, request []byte) ([]byte, error) {
	if len(request)%protocol.HashSize != 0 {
		return nil, fmt.Errorf("request has %d bytes, expected a multiple of %d", len(request), protocol.HashSize)
	}
	byteCount := 0
	for digest := range slices.Chunk(request, protocol.HashSize) {
		if body := p.findBody(protocol.Hash(digest)); body != nil && byteCount < targetFetchBytes {
			byteCount += len(body)
			_ = p.options.Mesh.Send(from, peer.TypeBundle, encodeBundleMessage(body)) // Other peers announce it too.
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(byteCount)*flushTimeoutPerByte)
	defer cancel()
	p.options.Mesh.FlushPeer(ctx, from, peer.TypeBundle)
	return nil, nil
}

func (p *Pool) findBody(digest protocol.Hash) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pooled := p.entries[digest]; pooled != nil {
		return pooled.bundle.Body
	}
	return nil
}

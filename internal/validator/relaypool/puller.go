package relaypool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	maxQueuedKeys        = 8 * maxAnnouncedKeys
	maxConcurrentFetches = 4
	fetchTimeout         = 5 * time.Second
	// failedFetchBackoff is how long a failed fetch keeps its slot.
	failedFetchBackoff = time.Second
	// catchUpTimeout bounds the wait for the announcer's height.
	catchUpTimeout = time.Second
)

// puller fetches from one peer the announced messages that the pool lacks. Peers and relayers share
// the offer windows, so a key is normally transferred once, and a peer that announces and withholds
// delays it by at most senders.MaxOfferDelay.
type puller struct {
	pool      *Pool
	mesh      *peer.Mesh
	peerID    peer.ID
	sender    *senders.Sender
	announced chan struct{}

	mutex  sync.Mutex
	queued announcement
}

func newPuller(pool *Pool, mesh *peer.Mesh, peerID peer.ID, peerIndex uint64) *puller {
	// No relayer has the zero address, so all peers together form one address in the fair queue.
	sender := senders.NewSender(senders.ID{ConnectionID: peerIndex})
	return &puller{pool: pool, mesh: mesh, peerID: peerID, sender: sender, announced: make(chan struct{}, 1)}
}

// addAnnouncement drops the keys that exceed maxQueuedKeys. The peer repeats them after a block.
func (p *puller) addAnnouncement(added announcement) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queued.height = added.height
	p.queued.keys = append(p.queued.keys, added.keys[:min(len(added.keys), maxQueuedKeys-len(p.queued.keys))]...)
	sendSignal(p.announced)
}

func (p *puller) takeAnnouncement() announcement {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	taken := p.queued
	p.queued = announcement{}
	return taken
}

func (p *puller) run(ctx context.Context) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	slots := make(chan struct{}, maxConcurrentFetches)
	var backlog fetchBacklog
	for p.waitForKeys(ctx, &backlog) {
		for backlog.hasDueKeys() {
			select {
			case slots <- struct{}{}:
			case <-ctx.Done():
				return
			}
			request, ranks := p.planFetch(&backlog)
			fetches.Go(func() {
				defer func() { <-slots }()
				p.fetchWithBackoff(ctx, request, ranks)
			})
			if len(p.announced) > 0 {
				break // The new keys may be more urgent.
			}
		}
	}
}

// fetchBacklog holds the announced keys that are neither fetched nor discarded yet.
type fetchBacklog struct {
	// due has the keys of old deliveries in its second queue, and all others in its first.
	due [2][]rankedKey
	// newestHeight is the highest source height that the peer has announced.
	newestHeight uint64
	// deferred keys were recently requested from someone else. The first is due after retryDelay.
	deferred   []rankedKey
	retryDelay time.Duration
}

func (b *fetchBacklog) hasDueKeys() bool { return len(b.due[0])+len(b.due[1]) > 0 }

// addDueKeys drops the keys that exceed maxQueuedKeys in their queue.
func (b *fetchBacklog) addDueKeys(state *ledger.State, keys []rankedKey) {
	for _, added := range keys {
		b.newestHeight = max(b.newestHeight, added.sourceHeight)
	}
	for _, added := range keys {
		queue := &b.due[0]
		if isBacklog(state, added, b.newestHeight) {
			queue = &b.due[1]
		}
		if len(*queue) < maxQueuedKeys {
			*queue = append(*queue, added)
		}
	}
}

// takeDueKey removes the most urgent key, unless there is none or its fetch costs more than maxCost.
func (b *fetchBacklog) takeDueKey(maxCost int) (next rankedKey, ok bool) {
	queue := &b.due[0]
	if len(*queue) == 0 {
		queue = &b.due[1]
	}
	if len(*queue) == 0 || getFetchCost((*queue)[0].key.Kind) > maxCost {
		return rankedKey{}, false
	}
	next, *queue = (*queue)[0], (*queue)[1:]
	return next, true
}

// waitForKeys moves new and deferred keys to backlog.due. It returns false once ctx has ended.
func (p *puller) waitForKeys(ctx context.Context, backlog *fetchBacklog) bool {
	var retry <-chan time.Time
	if len(backlog.deferred) > 0 {
		retry = time.After(backlog.retryDelay)
	}
	select {
	case <-p.announced:
	case <-retry:
	case <-ctx.Done():
		return false
	}
	taken := p.takeAnnouncement()
	keys := slices.Concat(backlog.deferred, taken.keys)
	backlog.deferred = nil

	// A peer that is a block ahead no longer pools the headers that this block made known to it.
	catchUp, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	_, _ = p.pool.options.Tip.WaitForHeight(catchUp, taken.height) // The tip shows the result.
	if latest := p.pool.options.Tip.Latest(); latest == nil || latest.Height+1 < taken.height {
		*backlog = fetchBacklog{} // This validator is syncing, and proposes none of the next blocks.
	} else {
		backlog.addDueKeys(latest.State, keys)
	}
	return true
}

// planFetch takes one request's worth of missing keys from backlog.due, and returns their announced
// ranks too.
func (p *puller) planFetch(backlog *fetchBacklog) (request fetchRequest, ranks map[protocol.RelayKey]rank) {
	p.pool.lockAtTip()
	defer p.pool.mutex.Unlock()
	ranks = make(map[protocol.RelayKey]rank)
	now := time.Now()
	cost := 0
	for {
		next, ok := backlog.takeDueKey(maxFetchCost - cost)
		if !ok {
			break
		}
		next.rank = newRank(next.key.Kind, next.rank.progress, next.rank.isRequested)
		if p.pool.checkKey(next) != nil {
			continue
		}
		if delay := p.pool.requests.ScheduleRequest(senders.NewClaim(next.key, next.rank.progress), true, now); delay > 0 {
			if len(backlog.deferred) == 0 || delay < backlog.retryDelay {
				backlog.retryDelay = delay
			}
			backlog.deferred = append(backlog.deferred, next)
			continue
		}
		request.keys = append(request.keys, next.key)
		ranks[next.key] = next.rank
		cost += getFetchCost(next.key.Kind)
	}
	for _, header := range p.pool.headers {
		request.knownHeights = append(request.knownHeights, header.Message.Height)
	}
	return request, ranks
}

func (p *puller) fetchWithBackoff(ctx context.Context, request fetchRequest, ranks map[protocol.RelayKey]rank) {
	if len(request.keys) == 0 {
		return
	}
	if err := p.fetchMessages(ctx, request, ranks); err != nil && ctx.Err() == nil {
		p.pool.options.Logger.Warn("relay fetch failed", "peer", p.peerID.String(), "key_count", len(request.keys), "error", err)
		_ = poll.Sleep(ctx, failedFetchBackoff)
	}
}

func (p *puller) fetchMessages(ctx context.Context, request fetchRequest, ranks map[protocol.RelayKey]rank) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	response, err := p.mesh.Request(ctx, p.peerID, peer.TypeRelayFetch, request.encode())
	if err != nil {
		return err
	}
	p.pool.metrics.peerIngress.Add(float64(len(response)))
	upload, err := decodeFetchResponse(response)
	if err != nil {
		return err
	}
	upload.Sender = p.sender
	upload.Priority = senders.PriorityEstablished
	run := p.pool.processUpload(ctx, upload, func(key protocol.RelayKey) bool { return ranks[key].isRequested })
	if run.hasInvalidItem.Load() {
		return errors.New("the response has an invalid header or message")
	}
	return nil
}

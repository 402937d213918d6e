package relaypool

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxAnnouncementLead leaves a proposer senders.MaxOfferDelay and three network delays to fetch a message. It is
// below one second, because voters expect the block to have what they pooled that long before its slot.
const maxAnnouncementLead = 750 * time.Millisecond

// gossip announces what relayers uploaded here, and serves the fetches that follow. The mesh is normally
// fully connected, so a pulled message is not announced again at once. Instead, the pool's candidates are
// announced after every block and every reconnection, which repairs lost announcements, and before every
// slot, which reaches a proposer that is cut off from the validator that received the upload.
type gossip struct {
	pool *Pool
	mesh *peer.Mesh
	// connected and pullerAdded hold at most one signal each.
	connected, pullerAdded chan struct{}

	mutex sync.Mutex
	// pullers has one entry for each validator that has announced anything.
	pullers          map[peer.ID]*puller
	unstartedPullers []*puller
}

func newGossip(pool *Pool, mesh *peer.Mesh) *gossip {
	g := &gossip{
		pool:        pool,
		mesh:        mesh,
		connected:   make(chan struct{}, 1),
		pullerAdded: make(chan struct{}, 1),
		pullers:     make(map[peer.ID]*puller),
	}
	mesh.HandleMessage(peer.TypeRelayAnnouncement, g.handleAnnouncement)
	mesh.HandleRequest(peer.TypeRelayFetch, g.handleFetch)
	mesh.OnConnect(func(peer.ID) { sendSignal(g.connected) })
	return g
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (g *gossip) run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { g.announceBeforeSlots(ctx) })
	_, tipChanged := g.pool.options.Tip.WatchLatest()
	g.announceKeys(g.listUrgentKeys())
	for {
		select {
		case <-tipChanged:
			_, tipChanged = g.pool.options.Tip.WatchLatest()
			g.announceKeys(g.listUrgentKeys())
		case <-g.connected:
			g.announceKeys(g.listUrgentKeys())
		case <-g.pullerAdded:
			g.mutex.Lock()
			for _, added := range g.unstartedPullers {
				group.Go(func() { added.run(ctx) })
			}
			g.unstartedPullers = nil
			g.mutex.Unlock()
		case <-ctx.Done():
			return
		}
	}
}

func (g *gossip) announceBeforeSlots(ctx context.Context) {
	schedule := g.pool.options.Schedule
	for ledgerclock.SleepUntilBeforeSlot(ctx, schedule, g.pool.options.Now, min(maxAnnouncementLead, schedule.BlockInterval/2)) == nil {
		g.announceKeys(g.listUrgentKeys())
	}
}

// listUrgentKeys returns the keys of the first candidates of the next block, with a backlog of deliveries last.
func (g *gossip) listUrgentKeys() (keys []protocol.RelayKey) {
	latest := g.pool.options.Tip.Latest()
	if latest == nil {
		return nil
	}
	var backlog []protocol.RelayKey
	newestHeight := latest.State.Client().LatestHeight()
	for _, candidate := range g.pool.ListCandidates(latest.State) {
		newestHeight = max(newestHeight, candidate.Message.Height) // The headers come first.
		if isBacklog(latest.State, describeMessage(&candidate.Message, rank{}), newestHeight) {
			backlog = append(backlog, candidate.Key())
		} else {
			keys = append(keys, candidate.Key())
		}
	}
	keys = append(keys, backlog...)
	return keys[:min(len(keys), maxAnnouncedKeys)]
}

// isBacklog reports whether described is a delivery that is not recent at the counterparty's newestHeight.
func isBacklog(state *ledger.State, described rankedKey, newestHeight uint64) bool {
	return described.key.Kind == protocol.RelayReceiveBatch && !state.Parameters().IsRecent(described.sourceHeight, newestHeight)
}

// announceKeys broadcasts those of keys that are pooled. A header that is not useful alone is left
// out, because it travels with the messages that need it.
func (g *gossip) announceKeys(keys []protocol.RelayKey) {
	if len(keys) == 0 || !g.pool.hasState() {
		return
	}
	g.pool.lockAtTip()
	height := g.pool.state.Height()
	var held []rankedKey
	for _, key := range keys {
		if relay, heldRank := g.pool.findByKey(key); relay != nil && (key.Kind != protocol.RelayHeader || g.pool.isStandaloneHeaderRequired(relay)) {
			held = append(held, describeMessage(&relay.Message, heldRank))
		}
	}
	g.pool.mutex.Unlock()
	for chunk := range slices.Chunk(held, maxAnnouncedKeys) {
		g.mesh.Broadcast(peer.TypeRelayAnnouncement, announcement{height: height, keys: chunk}.encode())
	}
}

func (g *gossip) handleAnnouncement(from peer.ID, payload []byte) {
	g.pool.metrics.peerIngress.Add(float64(len(payload)))
	announced, err := decodeAnnouncement(payload)
	if err != nil {
		g.pool.RecordRefusal(relayapi.GetReason(err))
		return
	}
	g.mutex.Lock()
	target := g.pullers[from]
	if target == nil {
		target = newPuller(g.pool, g.mesh, from, uint64(len(g.pullers)))
		g.pullers[from] = target
		g.unstartedPullers = append(g.unstartedPullers, target)
		sendSignal(g.pullerAdded)
	}
	g.mutex.Unlock()
	target.addAnnouncement(announced)
}

func (g *gossip) handleFetch(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
	g.pool.metrics.peerIngress.Add(float64(len(payload)))
	request, err := decodeFetchRequest(payload)
	if err != nil {
		return nil, err
	}
	if !g.pool.hasState() {
		return nil, ErrNotReady
	}
	g.pool.lockAtTip()
	headers, messages := g.pool.collectFetched(request)
	g.pool.mutex.Unlock()
	return encodeFetchResponse(headers, messages), nil
}

// collectFetched returns the requested messages that are pooled, and the headers that the requester
// lacks for them: those of their proof heights and every set change.
func (p *Pool) collectFetched(request fetchRequest) (headers, messages []*ledger.Relay) {
	neededHeights := make(map[uint64]bool)
	for _, key := range request.keys {
		relay, _ := p.findByKey(key)
		if relay == nil {
			continue
		}
		neededHeights[relay.Message.Height] = true
		if key.Kind != protocol.RelayHeader {
			messages = append(messages, relay)
		}
	}
	for _, header := range p.headers {
		height := header.Message.Height
		if (neededHeights[height] || p.changesTrustedSet(header)) && !slices.Contains(request.knownHeights, height) {
			headers = append(headers, header)
		}
	}
	return headers, messages
}

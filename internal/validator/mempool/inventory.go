package mempool

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// A bundle is sent to each peer once, by the validator that sealed it. One exchange repairs every loss, whether
// its cause is a restart, a cut link, a full queue or a check against an old state. Each validator announces all of
// its bundles to a peer after every block and every new connection, and in between those that it adds. The peer
// fetches what it lacks (fetch.go).

// exchangeInterval is the least time between two rounds of announcements and fetches. An idle pool runs none.
const exchangeInterval = 50 * time.Millisecond

// inventory is what a peer has announced since its latest complete message.
type inventory struct {
	// height is the peer's tip.
	height    uint64
	coreCount int
	digests   map[protocol.Hash]bool
	// unchecked has the bundles that this pool may lack, in the order of the peer's pool.
	unchecked []announcedBundle
}

type announcedBundle struct {
	reference protocol.BodyReference
	// fetchTime is when the bundle can no longer be in transit.
	fetchTime time.Time
}

// inventoryCursor is what has been announced to a peer. The zero value stands for nothing.
type inventoryCursor struct {
	isValid    bool
	height     uint64
	nextSerial uint64
}

// runExchange announces and fetches bundles until ctx ends.
func (p *Pool) runExchange(ctx context.Context) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for poll.Sleep(ctx, exchangeInterval) == nil {
		latest, tipChanged := p.options.Tip.WatchLatest()
		if latest != nil {
			p.sendInventories()
			for source, request := range p.planFetches(time.Now()) {
				fetches.Go(func() { p.fetchBundles(ctx, source, request) })
			}
		}
		select {
		case <-p.exchangeRequests:
		case <-tipChanged:
		case <-ctx.Done():
		}
	}
}

// requestExchange schedules a round of runExchange.
func (p *Pool) requestExchange() {
	select {
	case p.exchangeRequests <- struct{}{}:
	default:
	}
}

// resetCursor handles a new connection to a peer, which may have restarted or lost messages.
func (p *Pool) resetCursor(id peer.ID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getOrigin(id).cursor = inventoryCursor{}
	p.requestExchange()
}

func (p *Pool) sendInventories() {
	mesh := p.options.Mesh
	recipients := mesh.ConnectedPeers()
	p.lockAtTip()
	defer p.mutex.Unlock()
	height := p.reservations.state.Height()
	for _, id := range recipients {
		cursor := &p.getOrigin(id).cursor
		message := inventoryMessage{height: height, coreCount: runtime.GOMAXPROCS(0), isComplete: !cursor.isValid || cursor.height != height}
		firstIndex := 0
		if !message.isComplete {
			firstIndex, _ = slices.BinarySearchFunc(p.queue, cursor.nextSerial, func(pooled *entry, serial uint64) int {
				return cmp.Compare(pooled.serial, serial)
			})
		}
		for _, pooled := range p.queue[firstIndex:min(len(p.queue), firstIndex+maxInventoryBundles)] {
			message.references = append(message.references, pooled.bundle.Reference)
		}
		if !message.isComplete && len(message.references) == 0 {
			continue
		}
		if mesh.Send(id, peer.TypeInventory, message.encode()) == nil {
			*cursor = inventoryCursor{isValid: true, height: height, nextSerial: p.nextSerial}
		}
	}
}

// receiveInventory handles a peer.TypeInventory message. It ignores a malformed one.
func (p *Pool) receiveInventory(from peer.ID, payload []byte) {
	message, err := decodeInventoryMessage(payload)
	if err != nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	source := p.getOrigin(from)
	announced := &source.inventory
	if message.isComplete || announced.digests == nil {
		*announced = inventory{height: message.height, coreCount: message.coreCount, digests: make(map[protocol.Hash]bool)}
	}
	fetchTime := source.recordAnnouncement(time.Now())
	for _, reference := range message.references {
		if len(announced.digests) < maxInventoryBundles && !announced.digests[reference.Digest] {
			announced.digests[reference.Digest] = true
			announced.unchecked = append(announced.unchecked, announcedBundle{reference, fetchTime})
		}
	}
	p.requestExchange()
}

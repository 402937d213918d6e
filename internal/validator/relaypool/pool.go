// Package relaypool holds the verified relay messages that wait for a block, and shares them among
// the validators of a ledger.
//
// A message passes through offer, upload, key lookup, verification and admission. It is then
// announced to the peers, which pull it and run the same lookup, verification and admission.
//
// A key is a kind with a stream and a batch index, or with a height. The pool computes a message's
// progress itself, so a false claim in an offer gains nothing. A full section asks for a retry, so a
// backlog of any size passes through in portions of at least one block.
//
// Invariants:
//   - Only a verified message that has an effect occupies a key, and only a higher rank replaces it.
//   - Every pooled message's proof height is in the light client or among the pooled headers.
//   - A header is pooled only if it changes the validator set, is the newest, or came with a
//     message that needs it.
//   - An offer delays the uploads of others by at most senders.MaxOfferDelay, and never prevents one.
//   - Each section has its own capacity, so ordered batches that wait for a predecessor cannot take
//     the memory of messages that can run. Recent batches have a reserve that a backlog cannot take,
//     and peers announce and fetch them first.
//   - A request holds the pool's lock for a fixed number of lookups, or to admit one verified message.
//   - The pool is advisory. Block execution checks every candidate again.
package relaypool

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

const maxUndeliverableKeys = 1 << 15

// ErrNotReady means that the validator has not published a state yet.
var ErrNotReady = errors.New("the relay pool has no finalized state yet")

// BodyCache makes a batch's body findable by digest, for blocks that name it.
type BodyCache interface {
	AddBatchBody(body *ledger.BatchBody)
}

// Options holds the parameters of New.
type Options struct {
	Tip *chain.Tip
	// Mesh connects the pool to the other validators. A pool without one shares nothing.
	Mesh *peer.Mesh
	// Schedule and Now give the ledger's slots. They are required with a Mesh.
	Schedule protocol.Schedule
	Now      func() time.Time
	// Bodies receives the body of every admitted batch before the batch is announced.
	Bodies BodyCache
	// Logger and Registerer are optional.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Pool is a validator's relay pool. It is safe for concurrent use.
type Pool struct {
	options Options
	queue   *senders.Queue
	metrics *metrics
	gossip  *gossip // nil without a mesh

	// entryMutex lets one caller of lockAtTip at a time wait for mutex. ListCandidates, which consensus calls, bypasses
	// it, so its wait does not grow with the number of requests.
	entryMutex sync.Mutex

	mutex sync.Mutex
	// state is the finalized state against which all contents were last checked.
	state    *ledger.State
	headers  headerList
	messages messageTable
	// undeliverable holds the reason why a proven batch can never be delivered, which its key alone
	// does not show.
	undeliverable *lru.Cache[protocol.RelayKey, error]
	requests      senders.RequestSchedule
}

// New returns an empty pool. Run makes it exchange messages with its peers.
func New(options Options) *Pool {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	pool := &Pool{
		options:  options,
		queue:    senders.NewQueue(senders.CountVerificationSlots()),
		metrics:  newMetrics(options.Registerer),
		messages: newMessageTable(),
		requests: senders.NewRequestSchedule(),
	}
	pool.undeliverable, _ = lru.New[protocol.RelayKey, error](maxUndeliverableKeys) // The size is positive.
	if options.Mesh != nil {
		pool.gossip = newGossip(pool, options.Mesh)
	}
	return pool
}

// Run evicts messages after every block and exchanges messages with the peers until ctx ends.
func (p *Pool) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	if p.gossip != nil {
		group.Go(func() { p.gossip.run(ctx) })
	}
	for {
		_, changed := p.options.Tip.WatchLatest()
		p.lockAtTip()
		p.metrics.recordUsage(&p.messages, len(p.headers))
		p.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// hasState reports whether the validator has published a state. Once true, it stays true.
func (p *Pool) hasState() bool { return p.options.Tip.Latest() != nil }

// lockAtTip locks the pool and evicts what the latest finalized state makes obsolete.
func (p *Pool) lockAtTip() {
	p.entryMutex.Lock()
	p.mutex.Lock()
	p.entryMutex.Unlock()
	if latest := p.options.Tip.Latest(); latest != nil {
		p.advanceState(latest.State)
	}
}

// ListCandidates returns the messages that may run in the block after parent, in block order.
func (p *Pool) ListCandidates(parent *ledger.State) []*ledger.Relay {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceState(parent)
	candidates := slices.Clone([]*ledger.Relay(p.headers))
	for _, pooled := range p.messages.listInBlockOrder() {
		if pooled.section != waitingSection {
			candidates = append(candidates, pooled.relay)
		}
	}
	return candidates
}

// findByKey returns the header or message that occupies key, or nil.
func (p *Pool) findByKey(key protocol.RelayKey) (*ledger.Relay, rank) {
	if key.Kind == protocol.RelayHeader {
		return p.headers.findHeight(key.Index), rank{}
	}
	if pooled := p.messages.entries[key]; pooled != nil {
		return pooled.relay, pooled.rank
	}
	return nil, rank{}
}

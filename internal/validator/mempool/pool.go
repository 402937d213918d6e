// Package mempool admits user transactions, disseminates them in bundles, and offers the bundles to
// the proposer.
//
// A request passes these steps: overload check, parsing, state checks, batch verification of the
// signatures, reservation of the funds, and the open bundle. The open bundle is sealed by size or by
// time and sent once to each peer. A peer verifies it and appends it to its queue for that origin.
//
// Invariants:
//   - Every pooled transaction has a verified signature. Nothing is reserved before verification,
//     so a forgery can block neither an ID nor a balance.
//   - The accepted transactions of one request are in one bundle, in order. Bundles are immutable,
//     because blocks name them by digest, and are proposed in order of arrival per origin.
//   - No transaction is proposed after a later one of its request is executed (order.go).
//   - The reservations are derived from the queues and one state. They are rebuilt when the tip
//     advances, so a block costs time per remaining transaction and none per included one.
//   - Pool.mutex is never held during signature verification or I/O.
package mempool

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxRecentFailures bounds the cache behind Status.LastFailure.
const maxRecentFailures = 16_384

// Options holds the parameters of New.
type Options struct {
	Schedule protocol.Schedule
	Tip      *chain.Tip
	Mesh     *peer.Mesh
	Bodies   *bodies.Cache

	// MaxRate is the sustained rate, in transactions per second through all validators together,
	// above which Submit refuses requests. 0 means DefaultMaxRate, or less if the CPU sustains less.
	MaxRate int
	// Now is the clock on which slots start. nil means time.Now.
	Now func() time.Time
	// Logger and Registerer are optional.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Pool holds the bundles that no finalized block contains yet. It is safe for concurrent use.
type Pool struct {
	options Options
	limits  limits
	metrics *metrics
	// fallbackWork is the total verification work that requests with invalid signatures added.
	fallbackWork atomic.Uint64

	mutex sync.Mutex
	// origins starts with local. A peer's origin is added with its first bundle.
	origins []*origin
	local   *origin
	// open collects accepted transactions until it is sealed and joins local.entries.
	open *entry
	// entries indexes the entries of all origins by digest.
	entries map[protocol.Hash]*entry
	// weight and transactionCount are totals over entries.
	weight, transactionCount int
	// reservations is nil until the tip has a state.
	reservations *reservations
	failures     *simplelru.LRU[protocol.Hash, error]
	// finalizedDigests has the latest bundles that blocks included or repacked.
	finalizedDigests *simplelru.LRU[protocol.Hash, struct{}]
}

// entry is a pooled bundle.
type entry struct {
	transactions []ledger.Transaction
	// continuations marks each transaction that arrived in the same request as the previous one.
	continuations protocol.Bitmap
	// excluded is nil unless a transaction is overtaken. It then marks those that must not be proposed,
	// and does not cover what is appended to an open entry afterwards.
	excluded protocol.Bitmap
	// byteCount is the size of the bundle's body.
	byteCount int
	// bundle is nil while the entry is open.
	bundle *ledger.Bundle
	// sender is the peer that sent the bundle, or nil for a local one.
	sender *origin
	// sentHeight was the tip when the bundle was last received or broadcast.
	sentHeight uint64
	// resendAfterBlocks is the number of blocks above sentHeight after which the bundle is broadcast
	// again. It is 0 if no client submitted one of its transactions to this validator.
	resendAfterBlocks uint64
}

// New returns an empty pool, and registers its handler of peer.TypeBundle on options.Mesh.
func New(options Options) *Pool {
	if options.Now == nil {
		options.Now = time.Now
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	pool := &Pool{
		options: options,
		limits:  newLimits(cmp.Or(options.MaxRate, DefaultMaxRate), options.Schedule.BlockInterval),
		open:    new(entry),
		entries: make(map[protocol.Hash]*entry),
	}
	pool.failures, _ = simplelru.NewLRU[protocol.Hash, error](maxRecentFailures, nil) // The size is positive.
	pool.finalizedDigests, _ = simplelru.NewLRU[protocol.Hash, struct{}](maxFinalizedDigests, nil)
	pool.local = pool.getOrigin(options.Mesh.LocalID())
	pool.metrics = newMetrics(options.Registerer, pool)
	options.Mesh.HandleMessage(peer.TypeBundle, pool.receiveBundle)
	options.Mesh.OnConnect(pool.sendLocalBundles)
	return pool
}

// ListCandidates seals the open bundle and returns all bundles in the order for a proposal. It takes
// one from each origin in turn, so that no origin can crowd the others out of a full block.
func (p *Pool) ListCandidates() []*ledger.Bundle {
	p.flushBundles()
	var candidates []*ledger.Bundle
	for _, pooled := range p.copyEntries() {
		candidate := pooled.buildCandidate()
		if candidate == nil {
			continue
		}
		if candidate != pooled.bundle {
			p.options.Bodies.AddBundle(candidate) // Peers fetch it from the store.
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// copyEntries returns shallow copies of all entries, one from each origin in turn.
func (p *Pool) copyEntries() []entry {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	copies := make([]entry, 0, len(p.entries))
	for index := 0; len(copies) < len(p.entries); index++ {
		for _, source := range p.origins {
			if index < len(source.entries) {
				copies = append(copies, *source.entries[index])
			}
		}
	}
	return copies
}

// Status is what the pool knows about a transaction. Neither field is final.
type Status struct {
	// IsPooled reports whether the transaction waits in the pool and is expected to execute.
	IsPooled bool
	// LastFailure is the *protocol.Rejection for which it was recently skipped or evicted, or nil.
	LastFailure error
}

// GetStatus returns the status of the transaction with the given ID.
func (p *Pool) GetStatus(id protocol.Hash) Status {
	p.lockAtTip()
	defer p.mutex.Unlock()
	failure, _ := p.failures.Peek(id)
	return Status{IsPooled: p.reservations != nil && p.reservations.findHolder(id) != nil, LastFailure: failure}
}

// CountTransactions returns the number of pooled transactions.
func (p *Pool) CountTransactions() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.transactionCount + len(p.open.transactions)
}

// The methods below require p.mutex.

func (p *Pool) addEntry(source *origin, added *entry) {
	added.sentHeight = p.reservations.state.Height()
	source.entries = append(source.entries, added)
	p.entries[added.bundle.Reference.Digest] = added
	p.weight += added.getWeight()
	p.transactionCount += len(added.transactions)
}

func (p *Pool) removeEntries(isRemoved map[*entry]bool) {
	for _, source := range p.origins {
		source.entries = slices.DeleteFunc(source.entries, func(pooled *entry) bool {
			if isRemoved[pooled] {
				delete(p.entries, pooled.bundle.Reference.Digest)
				p.weight -= pooled.getWeight()
				p.transactionCount -= len(pooled.transactions)
			}
			return isRemoved[pooled]
		})
	}
}

func (p *Pool) recordFailure(id protocol.Hash, reason error) {
	if !isDuplicate(reason) {
		p.failures.Add(id, reason)
	}
}

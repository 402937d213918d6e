package mempool

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// entry is a pooled bundle.
type entry struct {
	transactions []ledger.Transaction
	// continuations marks each transaction that arrived in the same request as the previous one.
	continuations protocol.Bitmap
	// groups caches the result of getGroup for each transaction.
	groups map[protocol.Hash]*senderGroup
	// excluded is nil unless a transaction is overtaken or conflicting. It then marks those that must not be proposed,
	// and does not cover what is appended to an open entry afterwards.
	excluded protocol.Bitmap
	// expiredUnexecuted marks the transactions that this validator saw expire without being executed.
	expiredUnexecuted protocol.Bitmap
	// byteCount is the size of the bundle's body.
	byteCount int
	// weight is the sum of ledger.BlockLimits.WeighTransaction at the time of admission.
	weight int
	// bundle is nil while the entry is open.
	bundle *ledger.Bundle
	// isTrimmed means that bundle was built here from a peer's, and may not be in the body store.
	isTrimmed bool
	// sender is the peer that sent the bundle, or nil for a local one.
	sender *origin
	// sentHeight was the tip at sentTime, when the bundle was last received or broadcast.
	sentHeight uint64
	sentTime   time.Time
	// hasLocalClient means that a client submitted one of its transactions to this validator, which then
	// makes sure that the others get the bundle. wasBroadcast means that it has sent it at least once.
	hasLocalClient bool
	wasBroadcast   bool
}

func (e *entry) setBundle(limits ledger.BlockLimits, bundle *ledger.Bundle) {
	e.bundle = bundle
	e.groups = nil
	e.transactions = bundle.Transactions
	e.byteCount = len(bundle.Body)
	e.weight = 0
	for index := range e.transactions {
		e.weight += limits.WeighTransaction(&e.transactions[index])
	}
}

// The methods below require p.mutex.

func (p *Pool) addEntry(source *origin, added *entry) {
	added.sentHeight = p.reservations.state.Height()
	added.sentTime = p.options.Now()
	source.entries = append(source.entries, added)
	p.indexEntry(added)
}

func (p *Pool) indexEntry(added *entry) {
	p.entries[added.bundle.Reference.Digest] = added
	p.weight += added.weight
	p.transactionCount += len(added.transactions)
}

func (p *Pool) unindexEntry(removed *entry) {
	// Trimming can make two entries equal. The index then has one, and the other leaves as executed.
	if digest := removed.bundle.Reference.Digest; p.entries[digest] == removed {
		delete(p.entries, digest)
	}
	p.weight -= removed.weight
	p.transactionCount -= len(removed.transactions)
}

func (p *Pool) removeEntries(isRemoved map[*entry]bool) {
	for _, source := range p.origins {
		source.entries = slices.DeleteFunc(source.entries, func(pooled *entry) bool {
			if isRemoved[pooled] {
				p.unindexEntry(pooled)
			}
			return isRemoved[pooled]
		})
	}
}

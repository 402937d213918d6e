package mempool

import (
	"maps"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// A transaction is overtaken if a later one of its request is executed, or has expired, after which
// the replay set no longer says whether it was executed. Proposing it could break the order of the
// request. The rule reads only the state, so it holds for a validator that never saw the block.
// One that saw a transaction expire unexecuted knows that it overtakes nothing.
var errOvertaken = &protocol.Rejection{
	Code: protocol.CodeInvalidField, Field: "transactions",
	Reason: "executing it could break the order of its request, of which a part is executed, expired or in another bundle",
}

// markOvertaken sets isOvertaken in checks, which must describe one state, and updates e.excluded.
func (e *entry) markOvertaken(checks []stateCheck) {
	excluded := protocol.NewBitmap(len(checks))
	var hasFinalSuccessor, hasOvertaken bool
	for index := len(checks) - 1; index >= 0; index-- {
		check := &checks[index]
		check.isOvertaken = false // An arrival's checks are marked twice.
		if check.isExecutedOrExpired() && !e.expiredUnexecuted.IsSet(index) {
			hasFinalSuccessor = true
		} else if hasFinalSuccessor {
			check.isOvertaken = true
			hasOvertaken = true
		}
		if hasFinalSuccessor {
			excluded.Set(index)
		}
		hasFinalSuccessor = hasFinalSuccessor && e.continuations.IsSet(index)
	}
	if hasOvertaken || e.excluded != nil {
		e.excluded = excluded
		e.excludeSuccessors(checks)
	}
}

// excludeSuccessors extends the exclusion of an overtaken transaction to its sender's later ones in the request.
// If those stayed pooled, a resubmission of the request would put only the overtaken one in a new bundle, which
// could execute after them.
func (e *entry) excludeSuccessors(checks []stateCheck) {
	var overtakenSenders map[protocol.Address]bool
	for index := range checks {
		if index == 0 || !e.continuations.IsSet(index) && len(overtakenSenders) > 0 {
			overtakenSenders = make(map[protocol.Address]bool)
		}
		check := &checks[index]
		sender := e.transactions[index].Sender
		switch {
		case check.isOvertaken:
			overtakenSenders[sender] = true
		case check.rejection != nil && isDuplicate(check.rejection):
			delete(overtakenSenders, sender) // No resubmission can precede an executed transaction.
		case overtakenSenders[sender] && !check.isExecutedOrExpired():
			check.isOvertaken = true
			e.excluded.Set(index)
		}
	}
}

// markExpired records the pooled transactions for which block, the child of parent, was the last chance. It
// requires p.mutex.
func (p *Pool) markExpired(parent *ledger.State, block *ledger.Block) {
	height := parent.Height() + 1
	getIncludedIDs := sync.OnceValue(func() map[protocol.Hash]bool {
		ids := make(map[protocol.Hash]bool)
		for _, bundle := range block.Bundles {
			for index := range bundle.Transactions {
				if transaction := &bundle.Transactions[index]; transaction.ValidUntilHeight == height {
					ids[transaction.ID] = true
				}
			}
		}
		return ids
	})
	for _, pooled := range append(slices.Collect(maps.Values(p.entries)), p.open) {
		for index := range pooled.transactions {
			transaction := &pooled.transactions[index]
			if transaction.ValidUntilHeight != height || parent.HasExecuted(transaction.ID, height) || getIncludedIDs()[transaction.ID] {
				continue
			}
			if pooled.expiredUnexecuted == nil {
				pooled.expiredUnexecuted = protocol.NewBitmap(protocol.MaxBundleTransactions)
			}
			pooled.expiredUnexecuted.Set(index)
		}
	}
}

func (c *stateCheck) isExecutedOrExpired() bool {
	return c.rejection != nil && (isDuplicate(c.rejection) || protocol.GetRejectionCode(c.rejection) == protocol.CodeExpired)
}

// buildCandidate returns the bundle to propose for e, or nil if it has no proposable transaction.
func (e *entry) buildCandidate() *ledger.Bundle {
	if e.excluded == nil {
		return e.bundle
	}
	var remaining []ledger.Transaction
	for index := range e.transactions {
		if !e.excluded.IsSet(index) {
			remaining = append(remaining, e.transactions[index])
		}
	}
	// Part of a bundle is within a bundle's limits, so this fails only if remaining is empty.
	candidate, _ := ledger.NewBundle(remaining)
	return candidate
}

// recordRequest marks the transactions from firstIndex to the end as one request.
func (e *entry) recordRequest(firstIndex int) {
	e.groups = nil
	for index := firstIndex + 1; index < len(e.transactions); index++ {
		for index/8 >= len(e.continuations) {
			e.continuations = append(e.continuations, 0)
		}
		e.continuations.Set(index)
	}
}

// encodeBundleMessage returns the payload of a peer.TypeBundle message.
func encodeBundleMessage(continuations protocol.Bitmap, body []byte) []byte {
	return append(protocol.AppendBytes(nil, continuations), body...)
}

func (e *entry) encodeMessage() []byte { return encodeBundleMessage(e.continuations, e.bundle.Body) }

// decodeBundleMessage returns slices of message.
func decodeBundleMessage(message []byte) (continuations protocol.Bitmap, body []byte, err error) {
	reader := protocol.NewReader(message)
	continuations = reader.ReadBytes("continuations", protocol.MaxBundleTransactions/8)
	body = reader.ReadFixed("body", reader.Len())
	return continuations, body, reader.Err()
}

// trimBundle replaces the bundle of e by one of the transactions that isKept selects, of which there must be
// at least one. Their requests keep their boundaries.
func (e *entry) trimBundle(limits ledger.BlockLimits, isKept func(index int) bool) {
	var kept []ledger.Transaction
	continuations := protocol.NewBitmap(len(e.transactions))
	continuesRequest := false
	for index := range e.transactions {
		continuesRequest = continuesRequest && e.continuations.IsSet(index)
		if !isKept(index) {
			continue
		}
		if continuesRequest {
			continuations.Set(len(kept))
		}
		kept = append(kept, e.transactions[index])
		continuesRequest = true
	}
	bundle, _ := ledger.NewBundle(kept) // Part of a bundle is within a bundle's limits.
	e.setBundle(limits, bundle)
	e.continuations = continuations
	e.excluded = nil
	e.expiredUnexecuted = nil
	e.isTrimmed = true
}

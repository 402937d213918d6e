package audit

import (
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// rootHistory holds the protocol roots of a ledger's consecutive headers that the other ledger's light client can still accept.
type rootHistory struct {
	firstHeight uint64
	roots       []protocol.Hash
	// acceptedHeights are the highest heights that the light client has accepted, in ascending order.
	acceptedHeights []uint64
}

// recordRoot stores the root of the next header of the ledger at index.
func (c *Checker) recordRoot(index int, height uint64, root protocol.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	history := &c.ledgers[index].rootHistory
	if len(history.roots) == 0 {
		history.firstHeight = height
	}
	history.roots = append(history.roots, root)
}

// acceptHeight returns the root at height, if it is stored, and discards the roots that height makes stale.
func (h *rootHistory) acceptHeight(height uint64) (root protocol.Hash, isKnown bool) {
	if height < h.firstHeight || height-h.firstHeight >= uint64(len(h.roots)) {
		return root, false
	}
	root = h.roots[height-h.firstHeight]
	if index, isAccepted := slices.BinarySearch(h.acceptedHeights, height); !isAccepted {
		h.acceptedHeights = slices.Insert(h.acceptedHeights, index, height)
	}
	if len(h.acceptedHeights) > protocol.MaxRetainedRoots {
		h.roots = h.roots[h.acceptedHeights[0]-h.firstHeight:]
		h.firstHeight = h.acceptedHeights[0]
		h.acceptedHeights = h.acceptedHeights[1:]
	}
	return root, true
}

// checkRoots finds a fork also if it has moved no funds yet.
func (l *ledgerAudit) checkRoots(event *protocol.RootsVerified) {
	for _, accepted := range event.Roots {
		if root, isKnown := l.counterparty.rootHistory.acceptHeight(accepted.Height); isKnown && root != accepted.ProtocolRoot {
			l.reportf(PromiseOneOutcome, "the light client accepted protocol_root %s at height %d, but the header of %s has %s",
				accepted.ProtocolRoot, accepted.Height, l.counterparty.LedgerID, root)
		}
	}
}

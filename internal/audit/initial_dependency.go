package audit

import "github.com/proofrelay/proofrelay/protocol"

// The supplies of a Start block depend on the other ledger up to the highest height that the light client had ever
// verified. That is the block's client height, unless an earlier recovery lowered it. No block records the former
// height, but it is at most the other ledger's tip, and below the other ledger's first block that verified the Start.

// recordStartTrailer must precede addBlock for the Start block of the ledger at index.
func (c *Checker) recordStartTrailer(index int, trailer *protocol.Trailer, otherTipHeight uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A recovery in version 1 leaves no RecoveryID.
	if !trailer.RecoveryID.IsZero() || trailer.ActivationHeight != 1 {
		c.ledgers[index].maxInitialClientHeight = otherTipHeight
	}
}

// recordVerifiedHeight notes that the block that is being checked follows verifiedHeight of the other ledger.
func (l *ledgerAudit) recordVerifiedHeight(verifiedHeight uint64) {
	if l.startVerifyingHeight == 0 && verifiedHeight >= l.counterparty.FirstHeight-1 {
		l.startVerifyingHeight = l.LastHeight
	}
}

// getMaxRecoveredHeight bounds the client heights that recoveries below FirstHeight have replaced. It is 0 without one.
func (l *ledgerAudit) getMaxRecoveredHeight() uint64 {
	if verifyingHeight := l.counterparty.startVerifyingHeight; verifyingHeight > 0 {
		return min(l.maxInitialClientHeight, verifyingHeight-1)
	}
	return l.maxInitialClientHeight
}

package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// The supplies of a Start block depend on the other ledger up to the highest height that the light client had ever
// verified. That is the block's client height, unless an earlier recovery lowered it. No block records the former
// height, but it is at most the other ledger's tip, and below the other ledger's first block that verified the Start.
// A recovery can also have raised the client height to a block that follows the Start. causal.Merger detects that.

// recordStartHeader must precede addBlock for the Start block of the ledger at index.
func (c *Checker) recordStartHeader(index int, header *lightclient.Header, otherTipHeight uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A recovery in version 1 leaves no RecoveryID.
	if !header.Trailer.RecoveryID.IsZero() || header.Trailer.ActivationHeight != 1 {
		c.ledgers[index].recoveredStartTime = header.Time()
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

// earlierPageLength is how many blocks before a Start block are read at a time.
const earlierPageLength = 64

// undecidedExcess is a violation unless one ledger, before its Start block, had applied a proof from above the other's
// entry in heights. The two blocks are then not concurrent.
type undecidedExcess struct {
	voucherName string
	violation   Violation
	heights     map[string]uint64
}

// decideExcesses reads backwards from the Start blocks until no undecided excess is left, and reports those that remain
// at height 1. It fails if one depends on a block that cannot be read.
func (c *Checker) decideExcesses(streams [2]*blockStream) error {
	c.undecidedExcesses = slices.DeleteFunc(c.undecidedExcesses, func(excess undecidedExcess) bool {
		return c.unbackedVouchers[excess.voucherName]
	})
	var readErr error
	for index, stream := range streams {
		if c.ledgers[index].maxInitialClientHeight == 0 {
			continue
		}
		for lastHeight, pageLength := stream.Height, uint64(1); lastHeight > 0 && len(c.undecidedExcesses) > 0; {
			firstHeight := lastHeight - min(lastHeight, pageLength) + 1
			proofHeight, err := stream.readMaxProofHeight(firstHeight, lastHeight)
			c.undecidedExcesses = slices.DeleteFunc(c.undecidedExcesses, func(excess undecidedExcess) bool {
				return proofHeight > excess.heights[streams[1-index].LedgerID]
			})
			if err == nil {
				lastHeight, pageLength = firstHeight-1, min(2*pageLength, earlierPageLength)
			} else if pageLength /= 2; pageLength == 0 {
				readErr = cmp.Or(readErr, fmt.Errorf("read block %d of ledger %s: %w", lastHeight, stream.LedgerID, err))
				break
			}
		}
	}
	if len(c.undecidedExcesses) > 0 && readErr != nil {
		return fmt.Errorf("%s, which violates P3 unless a recovery lowered a light client before the audit's start: %w",
			c.undecidedExcesses[0].violation.Evidence, readErr)
	}
	for _, excess := range c.undecidedExcesses {
		c.addViolation(excess.violation)
	}
	return nil
}

// findProofHeight returns the highest height of the other ledger at which a credit or settlement of events was proven.
func findProofHeight(events []protocol.Event) (height uint64) {
	for _, event := range events {
		switch event := event.(type) {
		case *protocol.BatchReceived:
			height = max(height, event.ProofHeight)
		case *protocol.BatchSettled:
			height = max(height, event.ProofHeight)
		}
	}
	return height
}

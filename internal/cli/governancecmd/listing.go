package governancecmd

import (
	"context"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// hasListedSupply reports whether the block that used the sequence of operation, at or below lastHeight, credited
// its supply to its receiver. No state shows that, so the result is false if the block is in a gap from before protocol version 4.
func hasListedSupply(
	ctx context.Context, ledger *client.Ledger, operation *protocol.Governance, lastHeight uint64,
) (bool, error) {
	firstHeight, err := ledger.GetFirstGaplessHeight(ctx)
	if err != nil {
		return false, err
	}
	isListing := func(event protocol.Event) bool {
		listed, ok := event.(*protocol.DenomListed)
		return ok && listed.Denom == operation.Denom.Name && listed.Supply == operation.Supply && listed.Receiver == operation.SupplyReceiver
	}
	isSequenceUsed := func(event protocol.Event) bool {
		summary, ok := event.(*protocol.BlockSummary)
		return ok && summary.GovernanceSequence > operation.Sequence
	}
	for firstHeight <= lastHeight {
		height := firstHeight + (lastHeight-firstHeight)/2
		switch events, err := readBlockEvents(ctx, ledger, height, protocol.EventDenomListed, protocol.EventBlockSummary); {
		case err != nil || slices.ContainsFunc(events, isListing):
			return err == nil, err
		case slices.ContainsFunc(events, isSequenceUsed):
			lastHeight = height - 1
		default:
			firstHeight = height + 1
		}
	}
	return false, nil
}

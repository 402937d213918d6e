package mirror

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// DetectUnindexedExecution reports whether a quorum of upstreams has the transaction accepted in a block below
// the index's latest range, and if so ends its resubmission. Upstreams also accept an executed transaction, so only
// this query tells it from a pooled one. Without an answer the transaction stays pending.
func (l *Ledger) DetectUnindexedExecution(ctx context.Context, accepted protocol.SignedTransaction) bool {
	decoded, err := protocol.DecodeTransaction(accepted)
	// Validators reject a used account sequence, whereas a gateway accepts what its index has.
	if err != nil || (decoded.Sequence != nil && !l.Source.FollowsGateways()) ||
		decoded.GetFirstValidHeight(l.Source.Schedule().BlockInterval) >= l.Index.GetLatestRange().First {
		return false
	}
	id := accepted.ID()
	height, err := l.Source.FindExecutionHeight(ctx, id)
	if err != nil || height == 0 || height >= l.Index.GetLatestRange().First {
		return false
	}
	l.Submitter.RemoveExecuted(&protocol.TransactionsIncluded{Transactions: []protocol.IncludedTransaction{{ID: id}}})
	return true
}

// RemovePendingIfExecuted applies DetectUnindexedExecution to the transaction id if it is pending. It may query
// the upstreams, so the caller must hold no read slot.
func (l *Ledger) RemovePendingIfExecuted(ctx context.Context, id protocol.Hash) {
	if pending := l.Submitter.GetPending(id); pending != nil {
		l.DetectUnindexedExecution(ctx, pending)
	}
}

// MayHaveExecuted reports whether a block has executed the rejected transaction id, or may have and is pruned. It is
// for the rejections that also follow an execution. It fails with a retryable error while the upstreams do not answer.
func (l *Ledger) MayHaveExecuted(ctx context.Context, id protocol.Hash, rejected *protocol.Transaction) (bool, error) {
	tip := l.Follower.GetTip()
	if rejected.ValidUntilHeight > tip.Height {
		// The upstreams may have rejected it because of a block above tip.
		if height, err := l.Source.FindCurrentExecutionHeight(ctx, id); err != nil {
			return false, err
		} else if height != 0 {
			return true, l.WaitForIndex(ctx, height)
		}
	}
	window := eventlog.HeightRange{
		First: rejected.GetFirstValidHeight(l.Source.Schedule().BlockInterval),
		Last:  min(rejected.ValidUntilHeight, tip.Height),
	}
	// The ranges are read after the search, because pruning shrinks them.
	if l.HasTransaction(id) {
		return true, nil
	}
	coversWindow := func(indexed eventlog.HeightRange) bool {
		return indexed.Contains(window.First) && indexed.Contains(window.Last)
	}
	if window.First > window.Last || slices.ContainsFunc(l.Index.GetRanges(), coversWindow) {
		return false, nil
	}
	if rejected.Sequence != nil {
		nextSequence, _, err := l.ProveAccountSequence(ctx, rejected.Sender())
		if err == nil && nextSequence <= rejected.Sequence.Number {
			return false, nil
		}
	}
	reference := upstream.Reference{ID: id, FirstValidHeight: window.First, ValidUntilHeight: window.Last}
	attestations, err := l.Source.CollectNonInclusion(ctx, reference, tip.Header.Header)
	switch {
	case connect.CodeOf(err) == connect.CodeOutOfRange:
		return true, nil
	case err == nil && len(attestations) == 0:
		return false, connect.NewError(connect.CodeUnavailable, fmt.Errorf("too few validators of ledger %s answer whether heights "+
			"%d to %d executed the transaction; submit the same bytes again", l.ID(), window.First, window.Last))
	default:
		return false, err
	}
}

// ProveAccountSequence returns the number that the next sequenced transaction of sender needs after height, the latest.
func (l *Ledger) ProveAccountSequence(ctx context.Context, sender protocol.Address) (nextSequence, height uint64, _ error) {
	entry, err := l.Source.ProveState(ctx, protocol.BuildAccountSequenceKey(sender), l.Source.GetTipHeight())
	if err != nil {
		return 0, 0, err
	}
	if entry.Value != nil {
		nextSequence = protocol.NewReader(entry.Value).ReadUvarint("sequence")
	}
	return nextSequence, entry.Header.Height(), nil
}

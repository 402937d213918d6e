package mirror

import (
	"context"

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

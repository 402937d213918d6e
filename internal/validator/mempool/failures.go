package mempool

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
	"github.com/proofrelay/proofrelay/protocol"
)

// A failed transaction has taken admission and pays no fee. That has three consequences:
//
//   - A sender that causes more than maxSenderFailures in about failureWindow is admitted only while it is not heavy.
//   - New accounts evade that, so the pool also admits as much again as has recently failed (shedding.Rates.Failed).
//   - One replacement without an account sequence makes all successors of a sequenced payment fail, and must still win. While
//     such failures exceed 1/gapFailureDivisor of a block, those successors get only what no other transaction needs.
const (
	maxSenderFailures = 1024
	failureWindow     = 30 * time.Second
	gapFailureDivisor = 16
)

// failureHistory has the weights of transactions that were reserved and then failed.
type failureHistory struct {
	// current is since the latest block.
	current ledger.Weights
	// recent is the highest of one block. It falls by a quarter per block, so that failures in alternate blocks are covered too.
	recent ledger.Weights
}

func (h *failureHistory) finishBlock() {
	for resource, weight := range h.current {
		h.recent[resource] = max(weight, h.recent[resource]*3/4)
	}
	h.current = ledger.Weights{}
}

// The methods below require p.mutex.

// recordFailure remembers why transaction failed. It counts the failure if previous, which may be nil, had
// reserved it. Any other failure may be a peer's replay of the sender's old transactions.
func (p *Pool) recordFailure(transaction *ledger.Transaction, reason error, previous *reservations) {
	if isDuplicate(reason) {
		return
	}
	p.failures.Add(transaction.ID, reason)
	if previous == nil || previous.findHolder(transaction.ID) == nil {
		return
	}
	weights := previous.limits.WeighResources(transaction)
	switch code := protocol.GetRejectionCode(reason); {
	case code == protocol.CodePaymentIDUsed || code == protocol.CodePaymentIDPending:
		// recordLoser charges the sender. After a race without a replacement, the winner has used this admission.
		if previous.rivals[*transaction.PaymentKey()] == nil {
			return
		}
	case isCausedByOthers(code):
		if transaction.AccountSequence() != nil {
			previous.hasExcusedGap[transaction.Sender] = true
		}
	case code != protocol.CodeWrongSequence:
		p.limits.senderFailures.AddWeight(transaction.Sender, transaction.SignatureCount())
	case !previous.hasExcusedGap[transaction.Sender]:
		p.limits.senderFailures.AddWeight(transaction.Sender, transaction.SignatureCount())
		p.limits.gapFailures.current.Add(weights)
	}
	p.limits.failures.current.Add(weights)
}

// isCausedByOthers reports whether a proposer, governance, the counterparty or another customer can cause code.
func isCausedByOthers(code protocol.Code) bool {
	switch code {
	case protocol.CodeObsoleteVersion, protocol.CodeUpgradePending, protocol.CodeClientFrozen, protocol.CodeDenomPaused,
		protocol.CodeFeeTooLow, protocol.CodeFlowLimitExceeded, protocol.CodeChannelClosed:
		return true
	default:
		return false
	}
}

// refuseVoidableGroups adds to refusals each sequenced group that has a successor of a payment with an ID, if such
// transactions have recently failed and the group needs a resource that is in demand.
func (p *Pool) refuseVoidableGroups(request *submission, meter *shedding.Meter, refusals map[senderGroup]*OverloadError) {
	blockWeight := p.reservations.limits.MaxTransactions
	if gapFailureDivisor*slices.Max(p.limits.gapFailures.recent[:]) <= blockWeight {
		return
	}
	hasPaymentID := make(map[protocol.Address]bool)
	isVoidable := make(map[protocol.Address]bool)
	needsBusyResource := make(map[protocol.Address]bool)
	for index := range request.transactions {
		transaction := &request.transactions[index]
		sender := transaction.Sender
		if transaction.AccountSequence() == nil || transaction.Kind == protocol.OperationGovernance || p.reservations.findPayment(transaction) != nil {
			continue
		}
		isVoidable[sender] = hasPaymentID[sender] || p.reservations.lastSequences[sender].hasPaymentID
		hasPaymentID[sender] = hasPaymentID[sender] || transaction.PaymentKey() != nil
		for resource, weight := range p.reservations.limits.WeighResources(transaction) {
			if weight > 0 && (!meter.HasSpareRate(resource) || 2*p.usage.total[resource] > blockWeight) {
				needsBusyResource[sender] = true
			}
		}
	}
	for sender := range needsBusyResource {
		if isVoidable[sender] {
			refusals[senderGroup{sender: sender, isSequenced: true}] = newOverloadError("sequence_failures", p.options.Schedule.BlockInterval)
		}
	}
}

func (p *Pool) isLikelyToFail(sender protocol.Address) bool {
	return p.reservations.contested[sender] || p.limits.senderFailures.GetWeight(sender) > maxSenderFailures
}

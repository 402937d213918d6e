package mempool

import (
	"fmt"
	"math"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
	"github.com/proofrelay/proofrelay/protocol"
)

// beginSubmission refuses a request that the signature backlog or its address does not admit, before it is parsed.
// Otherwise it counts request toward the backlog, and returns the state to check it against.
func (p *Pool) beginSubmission(request *submission) (*ledger.State, error) {
	if err := p.checkReady(); err != nil {
		return nil, err
	}
	request.sendDelay = p.measureSendDelay()
	p.lockAtTip()
	defer p.mutex.Unlock()
	if p.isDraining {
		return nil, fmt.Errorf("%w: it is stopping", ErrNotReady)
	}
	if overload := p.checkRequest(request); overload != nil {
		p.metrics.refusedTransactions.WithLabelValues(overload.Limit).Add(float64(len(request.results)))
		return nil, overload
	}
	const typicalTransactionSize = 256
	p.setBacklogWeight(request, max(len(request.results), request.byteCount/typicalTransactionSize))
	return p.reservations.state, nil
}

// checkReady fails if an accepted transaction might not reach the next proposer, so that the client
// tries another validator instead of waiting for a block.
func (p *Pool) checkReady() error {
	if !p.options.Tip.IsReady() {
		return fmt.Errorf("%w: it has not caught up with its ledger", ErrNotReady)
	}
	validators := p.options.Tip.Latest().State.Validators()
	power := validators.GetPower(protocol.PublicKey(p.options.Mesh.LocalID()))
	if power == 0 {
		return nil // A node without voting power may have few peers by configuration.
	}
	for _, id := range p.options.Mesh.ConnectedPeers() {
		power += validators.GetPower(protocol.PublicKey(id))
	}
	if !validators.ExceedsTwoThirds(power) {
		return fmt.Errorf("%w: it reaches voting power %d of %d, expected more than two thirds", ErrNotReady, power, validators.TotalPower())
	}
	return nil
}

// The methods below require p.mutex, except screenTransactions.

func (p *Pool) checkRequest(request *submission) *OverloadError {
	now := p.limits.now()
	clients := &p.limits.clients
	if delay := clients.getPenaltyDelay(now, request.clientAddress); delay > 0 {
		return newOverloadError("invalid_signatures", delay)
	}
	backlog := 0
	for _, source := range p.origins {
		backlog += source.unverifiedWeight
	}
	occupancy := clients.getOccupancy(now, request.clientAddress, backlog)
	if occupancy >= 1 {
		return newOverloadError("signature_backlog", 0)
	}
	request.isBacklogNearlyFull = occupancy >= heavySenderOccupancy
	return nil
}

func (p *Pool) setBacklogWeight(request *submission, weight int) {
	p.local.unverifiedWeight += weight - request.backlogWeight
	p.limits.clients.addWeight(request.clientAddress, weight-request.backlogWeight)
	request.backlogWeight = weight
}

// screenTransactions removes from request the transactions that are already pooled, those whose payment ID is, and those
// that a limit refuses. None of them costs a signature check.
func (p *Pool) screenTransactions(request *submission) {
	p.lockAtTip()
	defer p.mutex.Unlock()
	p.setBacklogWeight(request, 0)
	p.reservations.prefetchSlots(request.transactions)
	request.filterTransactions(func(transaction *ledger.Transaction, result *Result) bool {
		if p.reservations.findHolder(transaction.ID) != nil {
			return false
		}
		result.Rejection = p.reservations.findPayment(transaction).checkReplacement(transaction)
		return result.Rejection == nil
	})
	now := p.limits.now()
	meter := p.limits.shares.MeterRequest(now, request.clientAddress)
	refusals := p.findRefusedSenders(request, &meter)
	signatureCount := 0
	request.filterTransactions(func(transaction *ledger.Transaction, result *Result) bool {
		overload := refusals[transaction.Sender]
		if overload == nil {
			signatureCount += transaction.SignatureCount()
			return true
		}
		result.overload = overload
		return false
	})
	p.setBacklogWeight(request, signatureCount)
}

// findRefusedSenders decides once per sender, because admitting only some of a sender's transactions
// could leave a gap in its account sequences. The sender has the lowest fee class of its transactions in request.
func (p *Pool) findRefusedSenders(request *submission, meter *shedding.Meter) map[protocol.Address]*OverloadError {
	now := p.limits.now()
	p.limits.senderFailures.AdvanceTime(now)
	isOverloaded := p.checkOverload(request, meter, meter.GetLevel(math.MaxInt, 0)) != nil
	refusals := make(map[protocol.Address]*OverloadError)
	type demand struct {
		weight   int
		feeClass protocol.FeeClass
	}
	demands := make(map[protocol.Address]demand)
	for index := range request.transactions {
		transaction := &request.transactions[index]
		sender := transaction.Sender
		// Governance has limits of its own, on approvals and on pooled operations, which customers cannot use up.
		if isOverloaded && transaction.Kind != protocol.OperationGovernance {
			feeClass := p.reservations.getEffectiveFeeClass(transaction)
			earlier, isRepeated := demands[sender]
			if isRepeated {
				feeClass = min(feeClass, earlier.feeClass)
			}
			demands[sender] = demand{earlier.weight + p.reservations.limits.WeighTransaction(transaction), feeClass}
		}
		switch {
		case refusals[sender] != nil:
		case p.isLikelyToFail(sender) && meter.GetLevel(meter.GetSenderWeight(sender), 0).IsHeavy():
			refusals[sender] = newOverloadError("sender_failures", p.options.Schedule.BlockInterval)
		// A gateway forwards only valid signatures, so none of its clients can use up its quota without a quorum's approval.
		case request.approvalIDs[transaction.ID]:
			if delay := p.limits.clients.chargeApprovals(now, request.clientAddress, transaction.SignatureCount()); delay > 0 {
				refusals[sender] = newOverloadError("approvals", delay)
			}
		}
	}
	for sender, offered := range demands {
		level := meter.GetLevel(meter.GetSenderWeight(sender)+offered.weight, offered.feeClass)
		if overload := p.checkOverload(request, meter, level); overload != nil {
			refusals[sender] = overload
		}
	}
	return refusals
}

func (p *Pool) isLikelyToFail(sender protocol.Address) bool {
	return p.reservations.contested[sender] || p.limits.senderFailures.GetWeight(sender) > maxSenderFailures
}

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
	refusedSenders := p.findRefusedSenders(request, &meter)
	refusedGroups := p.findRefusedGroups(request, &meter, p.checkOverload)
	p.refuseVoidableGroups(request, &meter, refusedGroups)
	signatureCount := 0
	request.filterTransactions(func(transaction *ledger.Transaction, result *Result) bool {
		overload := refusedSenders[transaction.Sender]
		if overload == nil && len(refusedGroups) > 0 {
			overload = refusedGroups[p.findGroup(transaction)]
		}
		if overload == nil {
			signatureCount += transaction.SignatureCount()
			return true
		}
		result.overload = overload
		return false
	})
	p.setBacklogWeight(request, signatureCount)
}

// senderGroup is the transactions of one sender in a request that are admitted or refused together: those with an account
// sequence, of which a part could leave a gap, or else those of one fee class that use the same resources. A gateway's request
// can have transactions of one sender from several clients, and one must not cause the refusal of another.
type senderGroup struct {
	sender      protocol.Address
	isSequenced bool
	// groupDemand is zero if isSequenced.
	groupDemand
}

// groupDemand is the fee class of a group's transactions, and the resources that they use.
type groupDemand struct {
	feeClass  protocol.FeeClass
	resources resourceSet
}

func (p *Pool) findGroup(transaction *ledger.Transaction) senderGroup {
	if transaction.AccountSequence() != nil {
		return senderGroup{sender: transaction.Sender, isSequenced: true}
	}
	demand := groupDemand{feeClass: p.reservations.state.GetFeeClass(transaction)}
	demand.resources.addUsed(p.reservations.limits.WeighResources(transaction))
	return senderGroup{sender: transaction.Sender, groupDemand: demand}
}

// findRefusedSenders returns the senders whose transactions are likely to fail, or have too many approvals.
func (p *Pool) findRefusedSenders(request *submission, meter *shedding.Meter) map[protocol.Address]*OverloadError {
	now := p.limits.now()
	p.limits.senderFailures.AdvanceTime(now)
	refusals := make(map[protocol.Address]*OverloadError)
	for index := range request.transactions {
		transaction := &request.transactions[index]
		switch sender := transaction.Sender; {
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
	return refusals
}

// groupCheck returns the limit that forbids a group of level in request, which uses resources, or nil. weights is the sum of
// the group and of the admitted ones before it.
type groupCheck func(request *submission, meter *shedding.Meter, level shedding.Level, resources resourceSet, weights ledger.Weights) *OverloadError

// findRefusedGroups returns the groups that checkGroup refuses. Each has the level of all of its sender's transactions.
func (p *Pool) findRefusedGroups(request *submission, meter *shedding.Meter, checkGroup groupCheck) map[senderGroup]*OverloadError {
	refusals := make(map[senderGroup]*OverloadError)
	if checkGroup(request, meter, meter.GetLevel(math.MaxInt, 0), request.resources, ledger.Weights{}) == nil {
		return refusals
	}
	type groupSum struct {
		group    senderGroup
		feeClass protocol.FeeClass
		weights  ledger.Weights
	}
	var sums []groupSum
	sumIndexes := make(map[senderGroup]int)
	senderWeights := make(map[protocol.Address]int)
	for index := range request.transactions {
		// Governance has limits of its own, on approvals and on pooled operations, which customers cannot use up.
		if transaction := &request.transactions[index]; transaction.Kind != protocol.OperationGovernance {
			used := p.reservations.limits.WeighResources(transaction)
			senderWeights[transaction.Sender] += transaction.CombineWeights(used)
			group, feeClass := p.findGroup(transaction), p.reservations.getEffectiveFeeClass(transaction)
			sumIndex, isRepeated := sumIndexes[group]
			if !isRepeated {
				sumIndex = len(sums)
				sumIndexes[group] = sumIndex
				sums = append(sums, groupSum{group: group, feeClass: feeClass})
			}
			sums[sumIndex].feeClass = min(sums[sumIndex].feeClass, feeClass)
			sums[sumIndex].weights.Add(used)
		}
	}
	var admitted ledger.Weights
	for _, sum := range sums {
		level := meter.GetLevel(meter.GetSenderWeight(sum.group.sender)+senderWeights[sum.group.sender], sum.feeClass)
		var resources resourceSet
		resources.addUsed(sum.weights)
		sum.weights.Add(admitted)
		if overload := checkGroup(request, meter, level, resources, sum.weights); overload != nil {
			refusals[sum.group] = overload
		} else {
			admitted = sum.weights
		}
	}
	return refusals
}

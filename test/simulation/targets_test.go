package simulation_test

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/consensus"
)

const (
	// inclusionLead is how long before a slot a running validator must pool a transaction for that slot's block.
	inclusionLead = time.Second
	// earlyProposalMargin covers the validators' estimates of each other's clocks.
	earlyProposalMargin = 100 * time.Millisecond
	maxCreditLatency    = 17 * time.Second
	// maxCreditDelayAfterOutage counts from the repair.
	maxCreditDelayAfterOutage = 18 * time.Second

	// Without a fault, a wallet stays within these counts from signing to reading the balance.
	maxGatewayRequestCount    = 6
	maxGatewayConnectionCount = 2
	maxRequestsPerValidator   = 6
	// A wallet that signs while a block reaches its endpoints sees two tips, and asks again for the newer one.
	maxTipRaceRequestCount = 3
	// A new wallet downloads and confirms every set change since the genesis.
	maxRequestsPerSetChange = 4
	// A fault may add maxFailoverRequestCount, and one request per retryInterval of the wait.
	maxFailoverRequestCount = 10
	// explainedRequestInterval replaces retryInterval in a long halt, which working gateways explain to their wallets.
	explainedRequestInterval = 10 * time.Minute
	// In an outage, signing and reading a balance ask every endpoint this often, and then once per retryInterval.
	initialQueryRoundCount = 4
)

// hasFault reports whether a fault or its recovery overlaps an interval. A nil isRelevant accepts every fault.
func (p *plan) hasFault(firstOffset, lastOffset time.Duration, isRelevant func(fault) bool) bool {
	return slices.ContainsFunc(p.faults, func(f fault) bool {
		return f.offset <= lastOffset && f.recoveryOffset >= firstOffset && (isRelevant == nil || isRelevant(f))
	})
}

func (p *plan) hasOutage(firstOffset, lastOffset time.Duration) bool {
	return p.hasFault(firstOffset, lastOffset, func(f fault) bool { return f.isOutage })
}

// isDown reports whether a server is stopped, paused or isolated during part of an interval.
func (p *plan) isDown(serverName string, firstOffset, lastOffset time.Duration) bool {
	return p.hasFault(firstOffset, lastOffset, func(f fault) bool {
		// The connections of an isolated host stay silent until TCP retransmits.
		hasEnded := f.offset+f.duration < firstOffset && f.kind != faultIsolation
		return !f.isLinkFault() && !hasEnded && slices.Contains(f.serverNames, serverName)
	})
}

func getNextSlotOffset(ledgerIndex int, offset time.Duration) time.Duration {
	return (offset + blockIntervals[ledgerIndex]).Truncate(blockIntervals[ledgerIndex])
}

func (c *cluster) checkInclusion(recorded *transfer) {
	s := recorded.session
	includedHeight := recorded.status.Included.Height
	if s.kind.mayExpire() && includedHeight == 0 {
		return // It may have ceased to be executable.
	}
	for _, admitted := range recorded.admissions {
		slotOffset := getNextSlotOffset(s.sourceIndex, admitted.offset+inclusionLead)
		expectedHeight := c.recorder.findFirstHeight(ledgerIDs[s.sourceIndex], slotOffset-earlyProposalMargin)
		isExempt := c.plan.hasOutage(admitted.offset, slotOffset) || c.plan.isDown(admitted.validatorName, admitted.offset, slotOffset)
		if !isExempt && (includedHeight == 0 || includedHeight > expectedHeight) {
			c.recorder.reportSessionViolation(ruleInclusion, s, "has transfer %.8s at height %d, expected %d: %s pooled it %.3f s before that slot",
				recorded.status.ID, includedHeight, expectedHeight, admitted.validatorName, (slotOffset - admitted.offset).Seconds())
			return
		}
	}
}

// checkRejectedProposal allows a rejection only if the voter or the proposer was down after the
// block's transactions became due. All proposers are honest.
func (c *cluster) checkRejectedProposal(voter *server, proposal consensus.Proposal) {
	now := c.recorder.getOffset()
	dueOffset := c.recorder.getBlock(voter.LedgerID, proposal.Height).proposalOffset - inclusionLead
	for _, proposer := range c.devnet.ListValidators(voter.LedgerID) {
		if proposer.PublicKey.Address() != proposal.Proposer {
			continue
		}
		c.recorder.recordEvent("%s rejects height %d of %s", voter.Name, proposal.Height, proposer.Name)
		if !c.plan.hasOutage(now, now) && !c.plan.isDown(voter.Name, dueOffset, now) && !c.plan.isDown(proposer.Name, dueOffset, now) {
			c.recorder.reportViolation(ruleRejectedProposal, "%s rejected height %d of %s at %.3f", voter.Name, proposal.Height, proposer.Name, now.Seconds())
		}
	}
}

func (c *cluster) checkLatency(s *session) {
	deadline := s.submitOffset + maxCreditLatency
	for _, f := range c.plan.faults {
		if f.isOutage && f.offset <= deadline {
			deadline = max(deadline, f.getRepairOffset()+maxCreditDelayAfterOutage)
		}
	}
	if isCredited(s.outcome) && s.outcomeOffset > deadline {
		c.recorder.reportSessionViolation(ruleLatency, s, "verified its credit after %.3f s, expected at most %.3f s",
			(s.outcomeOffset - s.submitOffset).Seconds(), (deadline - s.submitOffset).Seconds())
	}
}

// checkCopy requires that a wallet's transfer would have kept its slot if any one endpoint had accepted and dropped it.
func (c *cluster) checkCopy(s *session) {
	slotOffset := getNextSlotOffset(s.sourceIndex, s.submitOffset)
	if s.outcome == "" || slotOffset-s.submitOffset < inclusionLead || c.plan.hasFault(s.startOffset, slotOffset, nil) {
		return
	}
	endpointNames := make(map[string]bool)
	for _, admitted := range s.transfers[0].admissions {
		if admitted.offset < slotOffset && admitted.callerName == s.name {
			endpointNames[admitted.validatorName] = true
		} else if admitted.offset < slotOffset {
			endpointNames[admitted.callerName] = true
		}
	}
	if len(endpointNames) < 2 {
		c.recorder.reportSessionViolation(ruleCopy, s, "reached %d endpoints before its slot, expected at least 2", len(endpointNames))
	}
}

func (c *cluster) checkRequestCount(s *session) {
	if s.kind == duplicatingWallet || !isCredited(s.outcome) {
		return
	}
	maxRequestCount := maxGatewayRequestCount
	maxConnectionCount := maxGatewayConnectionCount
	if s.kind == validatorWallet {
		maxRequestCount = 1 + maxRequestsPerValidator*(slices.Max(c.plan.validatorCounts[:])/3+1)
		maxConnectionCount = c.plan.validatorCounts[0] + c.plan.validatorCounts[1]
	}
	if getNextSlotOffset(0, s.startOffset-slotMargin) < s.submitOffset {
		maxRequestCount += maxTipRaceRequestCount
	}
	for _, change := range c.plan.setChanges {
		maxRequestCount += c.plan.countSetChangeRequests(change, s)
		maxConnectionCount += c.plan.countSetChangeRequests(change, s)
	}
	maxRequestCount += c.plan.countOutageRequests(s.startOffset, s.transfers[0].signingOffset) +
		c.plan.countOutageRequests(s.outcomeOffset, s.endOffset)
	if c.plan.hasFault(s.startOffset, s.endOffset, nil) {
		requestInterval := retryInterval
		if c.plan.extraDuration > 0 && s.kind == gatewayWallet {
			requestInterval = explainedRequestInterval
		}
		maxRequestCount += maxFailoverRequestCount + int((s.endOffset-s.submitOffset)/requestInterval)
		maxConnectionCount = maxRequestCount
	}
	if s.requestCount > maxRequestCount || s.dialCount > maxConnectionCount {
		c.recorder.reportSessionViolation(ruleRequestCount, s, "made %d requests on %d connections in %.1f s, expected at most %d on %d",
			s.requestCount, s.dialCount, (s.endOffset - s.submitOffset).Seconds(), maxRequestCount, maxConnectionCount)
	}
}

func (p *plan) countEndpoints() int { return gatewayCount + slices.Max(p.validatorCounts[:]) }

// countSetChangeRequests returns how many requests change may add to a wallet. One that is the first to see the
// change asks every endpoint before a quorum confirms it.
func (p *plan) countSetChangeRequests(change *setChange, s *session) int {
	switch {
	case s.endOffset <= change.offset:
		return 0
	case s.startOffset >= change.endOffset:
		return maxRequestsPerSetChange
	default:
		return maxRequestsPerSetChange + p.countEndpoints()
	}
}

// countOutageRequests returns how many requests an outage may add to a query that lasts from firstOffset to lastOffset.
func (p *plan) countOutageRequests(firstOffset, lastOffset time.Duration) int {
	if !p.hasOutage(firstOffset, lastOffset) {
		return 0
	}
	return p.countEndpoints() * (initialQueryRoundCount + int((lastOffset-firstOffset)/retryInterval))
}

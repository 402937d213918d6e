package relaypool

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxWaitingBlocks is how many blocks an ordered batch waits for its predecessors. After an expired
// predecessor they never arrive.
const maxWaitingBlocks = 32

// advanceState makes state the pool's state, unless it is not newer.
func (p *Pool) advanceState(state *ledger.State) {
	if p.state == nil || state.Height() > p.state.Height() {
		if p.state == nil || p.state.Limits() != state.Limits() {
			p.messages.setLimits(state.Limits())
		}
		p.state = state
		p.evictObsolete()
	}
}

// evictObsolete removes what no longer has an effect, and updates the rank and section of the rest.
func (p *Pool) evictObsolete() {
	previousHeaders := p.headers
	p.headers = nil
	for _, header := range previousHeaders {
		if p.state.CheckRelayKey(header.Key(), 0) == nil && p.checkSigners(header) == nil {
			p.headers = append(p.headers, header)
		}
	}
	// Block order visits an ordered batch after its predecessor, on whose section its own depends.
	for _, pooled := range p.messages.listInBlockOrder() {
		progress, target, err := p.evaluateMessage(pooled.relay)
		hasWaitedTooLong := target == waitingSection && p.state.Height() > pooled.admittedHeight+maxWaitingBlocks
		if err != nil || hasWaitedTooLong || p.checkTrust(pooled.relay) != nil {
			p.messages.removeKey(pooled.relay.Key())
			continue
		}
		pooled.rank.progress = progress
		p.messages.moveEntry(pooled, target)
	}
	p.freeRecentReserve()
	p.evictUnneededHeaders()
}

// freeRecentReserve evicts the newest of the backlog until the rest is within the limits of deliverySection. Batches
// that aged in the reserve, while the ledger was halted, would otherwise keep new ones out of the first block after
// the halt. An ordered batch takes its successors along, and they all move to waitingSection while that has capacity.
func (p *Pool) freeRecentReserve() {
	if !p.messages.isFull(deliverySection, usage{}) {
		return
	}
	var backlog usage
	isTruncated := make(map[uint64]bool) // by the ID of an ordered stream
	for _, pooled := range p.messages.listInBlockOrder() {
		key, batch := pooled.relay.Key(), &pooled.relay.Message.Batch
		if pooled.section != deliverySection {
			continue
		}
		if !isTruncated[key.StreamID] {
			if p.isRecent(batch.SourceHeight) {
				continue
			}
			if !backlog.reaches(p.messages.limits[deliverySection], usage{}) {
				backlog.addEntry(pooled, 1)
				continue
			}
			isTruncated[key.StreamID] = batch.Ordered
		}
		if batch.Ordered && !p.messages.isFull(waitingSection, usage{}) {
			p.messages.moveEntry(pooled, waitingSection)
		} else {
			p.messages.removeKey(key)
		}
	}
}

// checkTrust fails unless the root or the set against which relay was verified is still trusted.
func (p *Pool) checkTrust(relay *ledger.Relay) error {
	if relay.Message.Kind == protocol.RelayEvidence {
		return p.checkSigners(relay)
	}
	root, err := p.findRoot(relay.Message.Height)
	if err != nil {
		return err
	}
	return relay.VerifyProof(root) // a comparison, unless the counterparty has signed two roots
}

func (p *Pool) evictUnneededHeaders() {
	proofHeights := p.messages.listProofHeights()
	var kept headerList
	for _, header := range p.headers {
		if proofHeights[header.Message.Height] || p.isStandaloneHeaderRequired(header) {
			kept = append(kept, header)
		}
	}
	p.headers = kept
}

// evictHeaderFor frees capacity for incoming in a full header list, and reports whether it could.
// If every header is needed, the oldest that changes no set yields, with its messages, to a newer
// header or a set change.
func (p *Pool) evictHeaderFor(incoming *ledger.Relay) bool {
	if p.evictUnneededHeaders(); len(p.headers) < ledger.MaxBlockHeaders {
		return true
	}
	index := slices.IndexFunc(p.headers, func(header *ledger.Relay) bool { return !p.changesTrustedSet(header) })
	if index < 0 || (incoming.Message.Height < p.headers[index].Message.Height && !p.changesTrustedSet(incoming)) {
		return false
	}
	for key, pooled := range p.messages.entries {
		if key.Kind != protocol.RelayEvidence && pooled.relay.Message.Height == p.headers[index].Message.Height {
			p.messages.removeKey(key)
		}
	}
	p.headers = slices.Delete(p.headers, index, index+1)
	return true
}

package ledger

import (
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// addRelays fills the relay lanes from candidates, which may be in any order.
//
// A block has a header only if it changes the trusted set or the activation height, is the newest, or is
// needed by one of the block's messages. The last is known only after those messages have run, so they run
// against a client with every valid candidate, from which the unused heights are then removed.
func (b *ProposalBuilder) addRelays(candidates []*Relay) {
	var evidence, headers, messages []*Relay
	for _, relay := range slices.SortedStableFunc(slices.Values(candidates), CompareRelays) {
		switch relay.Message.Kind {
		case protocol.RelayEvidence:
			evidence = append(evidence, relay)
		case protocol.RelayHeader:
			headers = append(headers, relay)
		default:
			messages = append(messages, relay)
		}
	}
	// Evidence runs first: once it has frozen the client, every other candidate fails.
	for _, relay := range evidence {
		if b.hasCapacityForRelay(relay) && b.tryRelay(relay) {
			b.includeRelay(relay)
		}
	}
	optionalHeaders := b.addHeaders(headers)
	b.budget.extendDeliveryLane(messages)
	messages, deliveredCount := b.selectDeliveries(messages)
	messages = b.selectSettlements(messages, deliveredCount)
	if !b.block.isTrial {
		b.block.tallySettlements(messages)
	}
	for _, relay := range messages {
		b.addMessage(relay, optionalHeaders)
	}
	slices.SortStableFunc(b.relays, CompareRelays)
	b.block.client = b.block.client.RemoveHeights(func(height uint64) bool { return optionalHeaders[height] != nil })
}

// addHeaders adds the valid candidates to the client. It includes the set changes and the newest
// header in the block, and returns the others by height.
func (b *ProposalBuilder) addHeaders(candidates []*Relay) (optionalHeaders map[uint64]*Relay) {
	optionalHeaders = map[uint64]*Relay{}
	for _, relay := range candidates {
		previous := b.block.client
		switch {
		case !b.hasCapacityForRelay(relay) || !b.tryRelay(relay):
		case b.block.client.ValidatorsHash() != previous.ValidatorsHash(),
			b.block.client.ActivationHeight() != previous.ActivationHeight():
			b.includeRelay(relay)
		default:
			optionalHeaders[relay.Message.Height] = relay
		}
	}
	if newest := optionalHeaders[b.block.client.LatestHeight()]; newest != nil {
		// Nothing was included after this header was found to fit.
		b.includeRelay(newest)
		delete(optionalHeaders, newest.Message.Height)
	}
	return optionalHeaders
}

// addMessage includes a message with a proof, and its header, if both fit and the message applies.
func (b *ProposalBuilder) addMessage(relay *Relay, optionalHeaders map[uint64]*Relay) {
	header := optionalHeaders[relay.Message.Height]
	if !b.hasCapacityForRelay(relay) || (header != nil && !b.hasCapacityForRelay(header)) || !b.tryRelay(relay) {
		return
	}
	b.includeRelay(relay)
	if header != nil {
		b.includeRelay(header)
		delete(optionalHeaders, relay.Message.Height)
	}
}

func (b *ProposalBuilder) getRelayCost(relay *Relay) itemCost {
	return newItemCost(b.block.base.weighRelay(relay), len(relay.Envelope))
}

func (b *ProposalBuilder) hasCapacityForRelay(relay *Relay) bool {
	return b.budget.hasCapacity(b.getRelayCost(relay))
}

// tryRelay executes relay and reports whether it applied.
func (b *ProposalBuilder) tryRelay(relay *Relay) bool {
	return b.block.checkVersion1Declines(b.block.channels.View, relay, b.block.height) == nil && b.block.applyRelay(relay) == nil
}

func (b *ProposalBuilder) includeRelay(relay *Relay) {
	b.budget.reserveCapacity(b.getRelayCost(relay))
	b.relays = append(b.relays, relay)
}

package ledger

import (
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// addRelays fills the relay lanes from candidates, which are in block order.
//
// A block has a header only if it changes the trusted set, is the newest, or is needed by one of the
// block's messages. The last is known only after those messages have run, so they run against a
// client with every valid candidate, from which the unused heights are then removed.
func (b *proposalBuilder) addRelays(candidates []*Relay) {
	var evidence, headers, messages []*Relay
	for _, relay := range candidates {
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
		if b.hasRoomForRelay(relay) && b.tryRelay(relay) {
			b.includeRelay(relay)
		}
	}
	optionalHeaders := b.addHeaders(headers)
	for _, relay := range b.selectMessages(messages) {
		b.addMessage(relay, optionalHeaders)
	}
	slices.SortStableFunc(b.proposal.Block.Relays, CompareRelays)
	b.client = b.client.RemoveHeights(func(height uint64) bool { return optionalHeaders[height] != nil })
}

// addHeaders adds the valid candidates to the client. It includes the set changes and the newest
// header in the block, and returns the others by height.
func (b *proposalBuilder) addHeaders(candidates []*Relay) (optionalHeaders map[uint64]*Relay) {
	optionalHeaders = map[uint64]*Relay{}
	for _, relay := range candidates {
		trustedHash := b.client.ValidatorsHash()
		switch {
		case !b.hasRoomForRelay(relay) || !b.tryRelay(relay):
		case b.client.ValidatorsHash() != trustedHash:
			b.includeRelay(relay)
		default:
			optionalHeaders[relay.Message.Height] = relay
		}
	}
	if newest := optionalHeaders[b.client.LatestHeight()]; newest != nil {
		// Nothing was included after this header was found to fit.
		b.includeRelay(newest)
		delete(optionalHeaders, newest.Message.Height)
	}
	return optionalHeaders
}

// addMessage includes a message with a proof, and its header, if both fit and the message applies.
func (b *proposalBuilder) addMessage(relay *Relay, optionalHeaders map[uint64]*Relay) {
	header := optionalHeaders[relay.Message.Height]
	if !b.hasRoomForRelay(relay) || (header != nil && !b.hasRoomForRelay(header)) || !b.tryRelay(relay) {
		return
	}
	b.includeRelay(relay)
	if header != nil {
		b.includeRelay(header)
		delete(optionalHeaders, relay.Message.Height)
	}
}

func (b *proposalBuilder) getRelayCost(relay *Relay) itemCost {
	return newItemCost(b.base.weighRelay(relay), relay.BuildItem(b.budget.options.InlineBodies))
}

func (b *proposalBuilder) hasRoomForRelay(relay *Relay) bool {
	return b.budget.hasRoom(b.getRelayCost(relay))
}

// tryRelay executes relay and reports whether it applied.
func (b *proposalBuilder) tryRelay(relay *Relay) bool {
	err := b.applyRelay(relay)
	if err != nil {
		b.proposal.RejectedRelays = append(b.proposal.RejectedRelays, RejectedRelay{Relay: relay, Reason: err})
	}
	return err == nil
}

func (b *proposalBuilder) includeRelay(relay *Relay) {
	b.budget.reserveRoom(b.getRelayCost(relay))
	b.proposal.Block.Relays = append(b.proposal.Block.Relays, relay)
}

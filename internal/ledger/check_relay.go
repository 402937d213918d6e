package ledger

import (
	"cmp"

	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/protocol"
)

// CheckRelay reports whether relay would have an effect in the next block, assuming that its proof
// or signatures verify and that its proof height is available. It fails with an error of package
// channel or counterparty, of which only channel.ErrAwaitsPredecessor is worth waiting for.
//
// progress ranks the messages of one key: it is channel.Settlement.Progress for a settlement,
// the proven received_below of a RelayPruneReceipts, and otherwise 0.
func (s *State) CheckRelay(relay *Relay) (progress uint64, err error) {
	for _, header := range []*counterparty.Header{relay.header, relay.conflictingHeader} {
		if header == nil {
			break
		}
		if err := s.client.CheckHeaderVersion(header.Height(), header.Trailer.Version()); err != nil {
			return 0, err
		}
	}
	if relay.Message.Kind != protocol.RelayReceiveBatch {
		return s.CheckRelayMessage(&relay.Message)
	}
	if s.client.IsFrozen() {
		return 0, counterparty.ErrFrozen
	}
	if err := s.checkVersion1Delivery(&relay.Message.Batch); err != nil {
		return 0, err
	}
	if err := s.checkVersion1Declines(s.channels.View, relay, s.height+1); err != nil {
		return 0, err
	}
	return 0, s.channels.CheckDelivery(relay.getIncomingBatch(), s.height+1)
}

// CheckRelayMessage is CheckRelay for a message whose body is not parsed yet. It checks neither the
// timeouts nor the order of a RelayReceiveBatch.
func (s *State) CheckRelayMessage(message *protocol.RelayMessage) (progress uint64, err error) {
	switch message.Kind {
	case protocol.RelayAcknowledgeBatch, protocol.RelayTimeoutBatch:
		settlement, err := s.planSettlement(s.channels.View, message)
		if err != nil {
			return 0, err
		}
		progress = uint64(settlement.Progress)
	case protocol.RelayPruneReceipts:
		progress = message.SendState.GetReceivedBelow(message.Batch.StreamID)
		_, err = s.channels.PlanPruning(message.Batch.StreamID, message.SendState, s.active.Version)
	}
	return progress, cmp.Or(s.CheckRelayKey(message.Key(), progress), err)
}

// CheckRelayKey fails if no message with this key and progress, as defined by CheckRelay, can have
// an effect in the next block.
func (s *State) CheckRelayKey(key protocol.RelayKey, progress uint64) error {
	if s.client.IsFrozen() {
		return counterparty.ErrFrozen
	}
	switch key.Kind {
	case protocol.RelayHeader:
		return s.client.CheckHeaderHeight(key.Index)
	case protocol.RelayEvidence:
		return s.client.CheckEvidenceHeight(key.Index)
	case protocol.RelayReceiveBatch:
		return s.channels.CheckUnreceived(getBatchID(key))
	case protocol.RelayAcknowledgeBatch, protocol.RelayTimeoutBatch:
		batch, found := s.channels.GetStoredBatch(getBatchID(key))
		if !found {
			return channel.ErrNotInFlight
		}
		provesReceipt := key.Kind == protocol.RelayAcknowledgeBatch && batch.AcceptsBareReceipt(s.active.Version)
		if progress <= uint64(batch.Settled.Count()) && !provesReceipt {
			return channel.ErrNothingToSettle
		}
		return nil
	case protocol.RelayPruneReceipts:
		_, err := s.channels.PlanPruning(key.StreamID, protocol.SendState{SettledBelow: progress}, s.active.Version)
		return err
	default:
		return protocol.Rejectf(protocol.CodeMalformed, "kind", uint8(key.Kind), "unknown relay message kind")
	}
}

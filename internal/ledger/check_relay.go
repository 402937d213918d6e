package ledger

import (
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// CheckRelay reports whether relay would have an effect in the next block, assuming that its proof
// or signatures verify and that its proof height is available. It fails with an error of package
// channel or counterparty, of which only channel.ErrAwaitsPredecessor is worth waiting for.
//
// progress ranks the messages of one key: it is the number of a batch's packets that are settled
// afterwards, the new pruned_below of a RelayPruneReceipts, and otherwise 0.
func (s *State) CheckRelay(relay *Relay) (progress uint64, err error) {
	if relay.Message.Kind != protocol.RelayReceiveBatch {
		return s.CheckRelayMessage(&relay.Message)
	}
	if s.client.IsFrozen() {
		return 0, counterparty.ErrFrozen
	}
	_, err = s.channels.PlanDelivery(&relay.Message.Batch, relay.Body.timeoutHeights, s.height+1)
	return 0, err
}

// CheckRelayMessage is CheckRelay for a message whose body is not parsed yet. It checks neither the
// timeouts nor the order of a RelayReceiveBatch.
func (s *State) CheckRelayMessage(message *protocol.RelayMessage) (progress uint64, err error) {
	switch message.Kind {
	case protocol.RelayAcknowledgeBatch, protocol.RelayTimeoutBatch:
		settlement, err := s.channels.PlanSettlement(message.Batch.BatchID, message.Receipt, message.Height)
		if err != nil {
			return 0, err
		}
		progress = uint64(settlement.CountSettled())
	case protocol.RelayPruneReceipts:
		progress = message.SendState.SettledBelow
	}
	return progress, s.CheckRelayKey(message.Key(), progress)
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
		batch, found := s.channels.GetBatch(getBatchID(key))
		if !found {
			return channel.ErrNotInFlight
		}
		if progress <= uint64(batch.Settled.Count()) {
			return channel.ErrNothingToSettle
		}
		return nil
	case protocol.RelayPruneReceipts:
		_, err := s.channels.PlanPruning(key.StreamID, protocol.SendState{SettledBelow: progress})
		return err
	default:
		return protocol.Rejectf(protocol.CodeMalformed, "kind", uint8(key.Kind), "unknown relay message kind")
	}
}

var relayReasons = []struct {
	err    error
	reason string
}{
	{channel.ErrAlreadyReceived, "already_received"},
	{channel.ErrPruned, "pruned"},
	{channel.ErrExpired, "expired"},
	{channel.ErrAwaitsPredecessor, "awaits_predecessor"},
	{channel.ErrChannelStopped, "channel_stopped"},
	{channel.ErrNotInFlight, "not_in_flight"},
	{channel.ErrNothingToSettle, "nothing_to_settle"},
	{counterparty.ErrFrozen, "client_frozen"},
	{counterparty.ErrKnownHeight, "known_height"},
	{counterparty.ErrUnknownHeight, "unknown_height"},
	{counterparty.ErrStaleHeight, "stale_height"},
	{lightclient.ErrInvalidHeader, "invalid_header"},
	{lightclient.ErrUntrustedValidators, "untrusted_validators"},
	{lightclient.ErrInvalidEvidence, "invalid_evidence"},
	{lightclient.ErrInvalidProof, "invalid_proof"},
	{ErrBodyMismatch, "body_mismatch"},
}

// GetRelayReason returns a stable code, for metrics and the API, for an error from preparing,
// checking, verifying or executing a relay message.
func GetRelayReason(err error) string {
	for _, entry := range relayReasons {
		if errors.Is(err, entry.err) {
			return entry.reason
		}
	}
	return string(protocol.CodeMalformed)
}

func describeRelayError(key protocol.RelayKey, err error) error {
	switch key.Kind {
	case protocol.RelayHeader, protocol.RelayEvidence:
		return fmt.Errorf("%s at height %d: %w", key.Kind, key.Index, err)
	case protocol.RelayPruneReceipts:
		return fmt.Errorf("%s of channel_id %d: %w", key.Kind, key.StreamID, err)
	default:
		return fmt.Errorf("%s of channel_id %d, batch_index %d: %w", key.Kind, key.StreamID, key.Index, err)
	}
}

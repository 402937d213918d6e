package ledger

import (
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// ErrUpgradePending means that a batch needs a protocol version that this ledger has not activated.
var ErrUpgradePending = errors.New("a shared stream needs protocol version 2")

// ErrCreditBlocked means that a batch must wait until governance allows the credit of one of its packets.
var ErrCreditBlocked = errors.New("a pause or inflow limit would decline a version 1 packet whose timeout is over 30 days away")

// RelayReason is why a relay message has no effect. The values are stable, and appear in metrics and the API.
type RelayReason string

// Reasons that depend on the state. An honest relayer that loses a race can cause them.
const (
	ReasonAlreadyReceived     RelayReason = "already_received"
	ReasonPruned              RelayReason = "pruned"
	ReasonExpired             RelayReason = "expired"
	ReasonAwaitsPredecessor   RelayReason = "awaits_predecessor"
	ReasonChannelStopped      RelayReason = "channel_stopped"
	ReasonNotInFlight         RelayReason = "not_in_flight"
	ReasonNothingToSettle     RelayReason = "nothing_to_settle"
	ReasonUpgradePending      RelayReason = "upgrade_pending"
	ReasonCreditBlocked       RelayReason = "credit_blocked"
	ReasonClientFrozen        RelayReason = "client_frozen"
	ReasonKnownHeight         RelayReason = "known_height"
	ReasonUnknownHeight       RelayReason = "unknown_height"
	ReasonStaleHeight         RelayReason = "stale_height"
	ReasonUntrustedValidators RelayReason = "untrusted_validators"
)

// Reasons for which IsInvalid is true.
const (
	ReasonMalformed       RelayReason = "malformed"
	ReasonInvalidHeader   RelayReason = "invalid_header"
	ReasonInvalidEvidence RelayReason = "invalid_evidence"
	ReasonInvalidProof    RelayReason = "invalid_proof"
	ReasonBodyMismatch    RelayReason = "body_mismatch"
)

// IsInvalid reports whether the message is malformed or forged, which an honest relayer never causes.
func (r RelayReason) IsInvalid() bool {
	switch r {
	case ReasonMalformed, ReasonInvalidHeader, ReasonInvalidEvidence, ReasonInvalidProof, ReasonBodyMismatch:
		return true
	default:
		return false
	}
}

var relayReasons = []struct {
	err    error
	reason RelayReason
}{
	{channel.ErrAlreadyReceived, ReasonAlreadyReceived},
	{channel.ErrPruned, ReasonPruned},
	{channel.ErrExpired, ReasonExpired},
	{channel.ErrAwaitsPredecessor, ReasonAwaitsPredecessor},
	{channel.ErrChannelStopped, ReasonChannelStopped},
	{channel.ErrNotInFlight, ReasonNotInFlight},
	{channel.ErrNothingToSettle, ReasonNothingToSettle},
	{ErrUpgradePending, ReasonUpgradePending},
	{ErrCreditBlocked, ReasonCreditBlocked},
	{counterparty.ErrFrozen, ReasonClientFrozen},
	{counterparty.ErrKnownHeight, ReasonKnownHeight},
	{counterparty.ErrUnknownHeight, ReasonUnknownHeight},
	{counterparty.ErrStaleHeight, ReasonStaleHeight},
	{lightclient.ErrInvalidHeader, ReasonInvalidHeader},
	{lightclient.ErrUntrustedValidators, ReasonUntrustedValidators},
	{lightclient.ErrInvalidEvidence, ReasonInvalidEvidence},
	{lightclient.ErrInvalidProof, ReasonInvalidProof},
	{ErrBodyMismatch, ReasonBodyMismatch},
}

// GetRelayReason classifies an error from preparing, checking, verifying or executing a relay message.
func GetRelayReason(err error) RelayReason {
	for _, entry := range relayReasons {
		if errors.Is(err, entry.err) {
			return entry.reason
		}
	}
	return ReasonMalformed
}

func describeRelayError(key protocol.RelayKey, err error) error {
	switch key.Kind {
	case protocol.RelayHeader, protocol.RelayEvidence:
		return fmt.Errorf("%s at height %d: %w", key.Kind, key.Index, err)
	case protocol.RelayPruneReceipts:
		return fmt.Errorf("%s of stream_id %d: %w", key.Kind, key.StreamID, err)
	default:
		return fmt.Errorf("%s of stream_id %d, batch_index %d: %w", key.Kind, key.StreamID, key.Index, err)
	}
}

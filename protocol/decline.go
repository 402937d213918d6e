package protocol

import (
	"math"
	"slices"
	"time"
)

// DeclineCause says why a destination took a packet's batch before the timeout, but did not credit the packet.
// The values are stable and appear in the API.
type DeclineCause string

// Decline causes.
const (
	DeclineUnlisted  DeclineCause = "unlisted"
	DeclinePaused    DeclineCause = "paused"
	DeclineOverLimit DeclineCause = "over_limit"
	// DeclineOutOfOrder means that an earlier packet of the same ordered channel was not credited.
	DeclineOutOfOrder DeclineCause = "out_of_order"
	// DeclineUnknown means that the InboundHistory does not reach back to the delivery, or that it allows both
	// DeclineOverLimit and DeclineOutOfOrder.
	DeclineUnknown DeclineCause = "unknown"
)

// Decline describes a declined packet, which can no longer be credited.
type Decline struct {
	Cause DeclineCause `json:"cause"`
	// Height is the destination's block that declined the packet.
	Height uint64 `json:"height"`
	// RefundTime is when the destination reaches the packet's timeout height, unless it misses slots. A relayer then
	// proves the refund. It is zero if it is more than MaxTimeout ahead. On an ordered channel, the timeout of an earlier
	// packet can refund this one sooner.
	RefundTime time.Time `json:"refund_time,omitzero"`
}

// GetMaxDeclinedTimeoutHeight returns the height of this ledger at which a packet of streamID that it has declined times
// out at the latest, or math.MaxUint64 if only the packet's timeout_height applies. activationHeight is this ledger's first
// height of version 2, or 0. Version 1 did not bound timeouts, because it declined nothing. The source applies the result
// from version 3.
func (s Schedule) GetMaxDeclinedTimeoutHeight(streamID, activationHeight uint64) uint64 {
	if IsSharedStream(streamID) || activationHeight == 0 {
		return math.MaxUint64
	}
	return activationHeight + s.CountBlocks(MaxTimeout)
}

// InboundPolicy is what a ledger does with the packets of one denom.
type InboundPolicy uint8

// Inbound policies.
const (
	InboundUnlisted InboundPolicy = iota
	InboundOpen
	InboundLimited
	InboundPaused
)

// MaxInboundChanges is the number of changes that an InboundHistory keeps per denom.
const MaxInboundChanges = 16

// InboundChange is a policy and the first block that applies it.
type InboundChange struct {
	FirstHeight uint64
	Policy      InboundPolicy
}

// DenomHistory has the latest changes of one denom's InboundPolicy, by ascending height.
type DenomHistory struct {
	// Denom is the name on the other ledger, which is the name in a packet.
	Denom   string
	Changes []InboundChange
}

// InboundHistory is the value of BuildInboundHistoryKey on a version 3 ledger, in the order of
// LedgerParameters.Denoms. No event says why a packet was declined, and validators prove only their latest
// state, so this is what proves the cause after governance has removed it.
type InboundHistory []DenomHistory

// GetInboundPolicy returns the policy of a listed denom.
func (d *DenomParameters) GetInboundPolicy() InboundPolicy {
	switch {
	case d.Paused:
		return InboundPaused
	case d.FlowLimit.MaxInflow.IsZero():
		return InboundOpen
	default:
		return InboundLimited
	}
}

// FindDeclineCause returns why the block at height declined packet. h must be from that block or a later one.
func (h InboundHistory) FindDeclineCause(packet *Packet, isOrdered bool, height uint64) DeclineCause {
	index := slices.IndexFunc(h, func(history DenomHistory) bool { return history.Denom == packet.Denom })
	if index < 0 {
		return DeclineUnlisted // No denom is ever removed.
	}
	hasPredecessor := isOrdered && packet.Sequence > 0
	for _, change := range slices.Backward(h[index].Changes) {
		if change.FirstHeight <= height {
			return change.Policy.getDeclineCause(hasPredecessor)
		}
	}
	return DeclineUnknown
}

func (p InboundPolicy) getDeclineCause(hasPredecessor bool) DeclineCause {
	switch {
	case p == InboundUnlisted:
		return DeclineUnlisted
	case p == InboundPaused:
		return DeclinePaused
	case p == InboundLimited && !hasPredecessor:
		return DeclineOverLimit
	case p == InboundOpen && hasPredecessor:
		return DeclineOutOfOrder
	default:
		return DeclineUnknown
	}
}

// Encode returns the value stored in the protocol tree.
func (h InboundHistory) Encode() []byte {
	buffer := AppendUvarint(nil, uint64(len(h)))
	for _, history := range h {
		buffer = AppendUvarint(AppendBytes(buffer, history.Denom), uint64(len(history.Changes)))
		for _, change := range history.Changes {
			buffer = append(AppendUvarint(buffer, change.FirstHeight), byte(change.Policy))
		}
	}
	return buffer
}

// DecodeInboundHistory parses the encoding of InboundHistory.Encode.
func DecodeInboundHistory(encoded []byte) (InboundHistory, error) {
	reader := NewReader(encoded)
	histories := make(InboundHistory, reader.ReadCount("denoms", MaxDenoms))
	for index := range histories {
		history := &histories[index]
		history.Denom = reader.ReadString("denom", MaxDenomLength)
		for range reader.ReadCount("changes", MaxInboundChanges) {
			change := InboundChange{FirstHeight: reader.ReadUvarint("first_height"), Policy: InboundPolicy(reader.ReadUint8("policy"))}
			history.Changes = append(history.Changes, change)
		}
	}
	return histories, reader.Finish()
}

package wire

// The kinds of events.
const (
	EventIncluded = 1 + iota
	EventBatchSent
	EventBatchReceived
	EventBatchSettled
	EventReceiptsPruned
	EventSends
	EventSummary
	EventChannelsChanged
	EventValidatorFees
	EventDenomListed
	EventPaymentsRecorded
	EventSettlementsPaid
	EventRootsVerified
)

// The kinds of channel changes.
const (
	ChannelOpened = 1 + iota
	ChannelClosed
	ChannelDeleted
	ChannelEndDeleted
)

// The streams of epoch 0.
const (
	UnorderedStreamID = 1<<34 + iota
	OrderedStreamID
)

// MaxBatchPackets is the size of a full batch.
const MaxBatchPackets = 1024

// BatchID identifies a batch among those that one ledger sent.
type BatchID struct{ StreamID, Index uint64 }

// BatchHeader is what a commitment binds.
type BatchHeader struct {
	BatchID
	Ordered                                  bool
	SourceHeight, FirstSequence, PacketCount uint64
	PacketsRoot                              Hash
}

// Packet is a transfer in flight. Its Fee is the delivery share.
type Packet struct {
	Sender Address
	Payment
	TimeoutHeight, ChannelID, Sequence uint64
}

// IsCloseMarker reports whether the packet ends an ordered channel instead of paying.
func (p *Packet) IsCloseMarker() bool { return p.Amount == "" }

// Bitmap has one bit per packet of a batch.
type Bitmap []byte

// HasBit reports whether the bit of a packet is set.
func (b Bitmap) HasBit(index int) bool { return index/8 < len(b) && b[index/8]>>(index%8)&1 == 1 }

// Inclusion is one executed transaction.
type Inclusion struct {
	ID          Hash
	Kind        uint8
	Batch       BatchID
	PacketIndex uint64
	// Fee is set for a transfer, and ChannelID for OpenChannel and CloseChannel.
	Fee       Amount
	ChannelID uint64
}

// ChannelChange is what the checker uses of an entry of a channels_changed event.
type ChannelChange struct {
	Kind      uint8
	ChannelID uint64
	Opener    Address
	Denom     string
	Deposit   Amount
}

// ValidatorFee is an entry of a validator_fees_paid event.
type ValidatorFee struct {
	Receiver Address
	Denom    string
	Amount   Amount
}

// Batch is a batch_sent event.
type Batch struct {
	BatchHeader
	Packets []Packet
}

// Relay is the common part of a delivery and a settlement.
type Relay struct {
	BatchHeader
	ProofHeight uint64
	FeeReceiver Address
}

// Delivery is a batch_received event.
type Delivery struct {
	Relay
	Credited Bitmap
	Packets  []Packet
}

// Settlement is a batch_settled event.
type Settlement struct {
	Relay
	Acknowledged, Refunded Bitmap
}

// SettlementPayment is an entry of a settlements_paid event: the refund of a packet, or else a relayer's income.
type SettlementPayment struct {
	Batch       BatchID
	IsRefund    bool
	PacketIndex uint64
	Account     Address
	Denom       string
	Amount, Fee Amount
}

// VerifiedRoot is an entry of a roots_verified event.
type VerifiedRoot struct {
	Height       uint64
	ProtocolRoot Hash
}

// Supply is a ledger's own account of one denom.
type Supply struct{ Total, Escrowed, HeldFees Amount }

// Block is a header with its decoded events.
type Block struct {
	Header
	Inclusions         []Inclusion
	Batches            []Batch
	Deliveries         []Delivery
	Settlements        []Settlement
	ChannelChanges     []ChannelChange
	ValidatorFees      []ValidatorFee
	Payments           []RecordedPayment
	SettlementPayments []SettlementPayment
	VerifiedRoots      []VerifiedRoot
	ClientHeight       uint64
	ClientFrozen       bool
	GovernanceSequence uint64
	Supplies           map[string]Supply
}

// Event is the JSON form of one leaf under events_root.
type Event struct {
	Kind           uint8
	Body, BodyHash []byte
}

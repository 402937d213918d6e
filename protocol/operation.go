package protocol

import (
	"strings"
	"unicode/utf8"
)

// MaxMemoSize is the longest memo, in bytes.
const MaxMemoSize = 256

// OperationKind is the type byte of an Operation.
type OperationKind uint8

// Operation kinds.
const (
	OperationTransfer OperationKind = iota + 1
	OperationSend
	OperationOpenChannel
	OperationGovernance
	OperationCloseChannel
	OperationCancelPayment
)

func (k OperationKind) String() string {
	return formatKind(k, "transfer", "send", "open_channel", "governance", "close_channel", "cancel_payment")
}

// formatKind returns the name of a kind whose values start at 1.
func formatKind[K ~uint8](kind K, names ...string) string {
	if kind == 0 || int(kind) > len(names) {
		return "unknown"
	}
	return names[kind-1]
}

// Operation is the effect that a Transaction requests.
type Operation interface {
	Kind() OperationKind
	// Validate checks the rules that depend on neither genesis nor state.
	Validate() error
	appendFields(buffer []byte) []byte
}

func (d *TransactionDecoder) readOperation(reader *Reader, networkID Hash) Operation {
	switch kind := OperationKind(reader.ReadUint8("operation")); kind {
	case OperationTransfer:
		if d.transfer == nil {
			d.transfer = new(Transfer)
		}
		d.transfer.readFields(reader)
		d.transfer.ChannelID = reader.ReadUvarint("channel_id")
		d.transfer.TimeoutHeight = reader.ReadUvarint("timeout_height")
		return d.transfer
	case OperationSend:
		return &Send{Payment: readPayment(reader)}
	case OperationOpenChannel:
		return &OpenChannel{
			Ordered:  reader.ReadBool("ordered"),
			Shared:   reader.ReadBool("shared"),
			FeeDenom: reader.ReadString("fee_denom", MaxDenomLength),
			Fee:      reader.ReadAmount("fee"),
		}
	case OperationGovernance:
		return readGovernance(reader, networkID)
	case OperationCloseChannel:
		return &CloseChannel{
			ChannelID: reader.ReadUvarint("channel_id"),
			FeeDenom:  reader.ReadString("fee_denom", MaxDenomLength),
			Fee:       reader.ReadAmount("fee"),
		}
	case OperationCancelPayment:
		return new(reader.readCancelPayment())
	default:
		reader.Failf("operation", "unknown kind %d", kind)
		return nil
	}
}

// Payment holds the fields that Transfer, Send and Packet share.
type Payment struct {
	Receiver Address
	// Denom is the token's name on the ledger of the sender.
	Denom  string
	Amount Amount
	// Fee is paid in Denom, on top of Amount.
	Fee  Amount
	Memo string
}

// Validate checks the amount, the fee and the memo.
func (p *Payment) Validate() error {
	if p.Amount.IsZero() {
		return Rejectf(CodeInvalidField, "amount", p.Amount, "must be positive")
	}
	if _, ok := p.Amount.Add(p.Fee); !ok {
		return Rejectf(CodeInvalidField, "amount", p.Amount, "overflows 256 bits together with fee %s", p.Fee)
	}
	if len(p.Memo) > MaxMemoSize {
		return Rejectf(CodeInvalidField, "memo", p.Memo, "%d bytes exceed the limit of %d", len(p.Memo), MaxMemoSize)
	}
	if !utf8.ValidString(p.Memo) {
		return Rejectf(CodeInvalidField, "memo", p.Memo, "not valid UTF-8")
	}
	return nil
}

// ValidateMemoCharacters checks the rule that version 2 adds to Validate: the memo has no U+0000, which
// PostgreSQL cannot store. Version 1 blocks may hold such memos.
func (p *Payment) ValidateMemoCharacters() error {
	if strings.IndexByte(p.Memo, 0) >= 0 {
		return Rejectf(CodeInvalidField, "memo", p.Memo, "contains U+0000")
	}
	return nil
}

func (p *Payment) appendFields(buffer []byte) []byte {
	buffer = append(buffer, p.Receiver[:]...)
	buffer = AppendBytes(buffer, p.Denom)
	buffer = AppendAmount(buffer, p.Amount)
	buffer = AppendAmount(buffer, p.Fee)
	return AppendBytes(buffer, p.Memo)
}

func readPayment(reader *Reader) (payment Payment) {
	payment.readFields(reader)
	return payment
}

func (p *Payment) readFields(reader *Reader) {
	p.Receiver = reader.ReadAddress("receiver")
	reader.updateString(&p.Denom, "denom", MaxDenomLength)
	p.Amount = reader.ReadAmount("amount")
	p.Fee = reader.ReadAmount("fee")
	p.Memo = reader.ReadString("memo", MaxMemoSize)
}

// Transfer pays an account of the other ledger.
type Transfer struct {
	Payment
	ChannelID uint64
	// TimeoutHeight is the first destination height that cannot credit the packet.
	TimeoutHeight uint64
}

// Kind implements Operation.
func (*Transfer) Kind() OperationKind { return OperationTransfer }

func (t *Transfer) appendFields(buffer []byte) []byte {
	buffer = t.Payment.appendFields(buffer)
	buffer = AppendUvarint(buffer, t.ChannelID)
	return AppendUvarint(buffer, t.TimeoutHeight)
}

// BuildPacket returns the packet that the transfer appends when sender signs it, without its
// position in a stream.
func (t *Transfer) BuildPacket(sender Address) Packet {
	packet := Packet{Sender: sender, Payment: t.Payment, TimeoutHeight: t.TimeoutHeight}
	packet.Fee, _ = SplitFee(t.Fee)
	return packet
}

// Send pays an account of the same ledger. The validators receive the whole fee.
type Send struct {
	Payment
}

// Kind implements Operation.
func (*Send) Kind() OperationKind { return OperationSend }

// OpenChannel opens a channel to the other ledger. The validators receive the whole fee.
type OpenChannel struct {
	Ordered bool
	// Shared lets any account send on an ordered channel. Anyone may send on an unordered one.
	Shared   bool
	FeeDenom string
	Fee      Amount
}

// Kind implements Operation.
func (*OpenChannel) Kind() OperationKind { return OperationOpenChannel }

// Validate implements Operation. Every combination of the fields is well formed.
func (*OpenChannel) Validate() error { return nil }

func (o *OpenChannel) appendFields(buffer []byte) []byte {
	buffer = AppendBool(buffer, o.Ordered)
	buffer = AppendBool(buffer, o.Shared)
	buffer = AppendBytes(buffer, o.FeeDenom)
	return AppendAmount(buffer, o.Fee)
}

// CloseChannel closes a channel of the sender to new transfers. The deposit returns once all its packets
// are settled. It requires version 2.
type CloseChannel struct {
	ChannelID uint64
	FeeDenom  string
	Fee       Amount
}

// Kind implements Operation.
func (*CloseChannel) Kind() OperationKind { return OperationCloseChannel }

// Validate implements Operation.
func (c *CloseChannel) Validate() error {
	if c.ChannelID == 0 {
		return Rejectf(CodeInvalidField, "channel_id", c.ChannelID, "channel 0 never closes")
	}
	return nil
}

func (c *CloseChannel) appendFields(buffer []byte) []byte {
	return AppendAmount(AppendBytes(AppendUvarint(buffer, c.ChannelID), c.FeeDenom), c.Fee)
}

// Package statement derives every balance change of a ledger from its events. It does no I/O. A gateway's index
// and the SDK share it, so that their rows are equal.
package statement

import (
	"github.com/proofrelay/proofrelay/protocol"
)

// Kind is the cause of a balance change. The values are part of the index's stored format.
type Kind uint8

// Kinds of balance changes.
const (
	KindWithdrawal Kind = iota + 1
	KindFee
	KindDeposit
	KindRefund
	KindDeliveryFeeIncome
	KindSettlementFeeIncome
	KindValidatorFeeIncome
	KindChannelDeposit
	KindChannelDepositReturn
	KindListedSupply
)

var kindNames = map[Kind]string{
	KindWithdrawal:           "withdrawal",
	KindFee:                  "fee",
	KindDeposit:              "deposit",
	KindRefund:               "refund",
	KindDeliveryFeeIncome:    "delivery_fee_income",
	KindSettlementFeeIncome:  "settlement_fee_income",
	KindValidatorFeeIncome:   "validator_fee_income",
	KindChannelDeposit:       "channel_deposit",
	KindChannelDepositReturn: "channel_deposit_return",
	KindListedSupply:         "listed_supply",
}

func (k Kind) String() string { return kindNames[k] }

// IsDebit reports whether a change of this kind lowers the balance.
func (k Kind) IsDebit() bool { return k == KindWithdrawal || k == KindFee || k == KindChannelDeposit }

// BatchDigest identifies a batch by its whole header, because after a fork two batches can have one ID.
type BatchDigest [20]byte

// ComputeBatchDigest returns the digest of batch.
func ComputeBatchDigest(batch *protocol.BatchHeader) BatchDigest {
	digest := protocol.HashBytes(protocol.AppendBatchHeader(make([]byte, 0, 96), batch))
	return BatchDigest(digest[:])
}

// PacketOrigin locates a packet on the ledger that sent it.
type PacketOrigin struct {
	SourceHeight uint64
	Batch        BatchDigest
	PacketIndex  int
}

// Change is one change of one balance, with the fee that the same account paid for it.
type Change struct {
	// Address, EntryIndex and Kind identify a change within its event.
	Address    protocol.Address
	EntryIndex int
	Kind       Kind

	Denom  string
	Amount protocol.Amount
	Fee    protocol.Amount
	// TransactionID is zero for fee income, and for a cross-ledger deposit, which has an Origin instead.
	TransactionID protocol.Hash
	Origin        PacketOrigin
	// Counterparty and Memo apply if IsPayment. IsCrossLedger puts Counterparty on the other ledger.
	Counterparty  protocol.Address
	IsCrossLedger bool
	Memo          string
}

// IsPayment reports whether c has a counterparty and a memo.
func (c *Change) IsPayment() bool {
	return c.Kind == KindWithdrawal || c.Kind == KindDeposit || c.Kind == KindRefund
}

// LacksTransfer reports whether c is a refund whose batch is not stored, so that its counterparty and memo are unknown.
func (c *Change) LacksTransfer() bool { return c.Kind == KindRefund && !c.IsCrossLedger }

// HasOrigin reports whether a transaction of the other ledger caused c.
func (c *Change) HasOrigin() bool { return c.Kind == KindDeposit && c.IsCrossLedger }

// FormatSignedAmount returns Amount in decimal, negative for a debit.
func (c *Change) FormatSignedAmount() string {
	if c.Kind.IsDebit() {
		return "-" + c.Amount.String()
	}
	return c.Amount.String()
}

// FormatCounterparty returns the other party of a payment on ledgerID as an address of its own ledger, or "".
func (c *Change) FormatCounterparty(ledgerID, otherLedgerID string) string {
	switch {
	case c.IsCrossLedger:
		return protocol.FormatAddress(otherLedgerID, c.Counterparty)
	case c.IsPayment() && !c.LacksTransfer():
		return protocol.FormatAddress(ledgerID, c.Counterparty)
	default:
		return ""
	}
}

// AppendDetails appends the fields of c other than those that identify it.
func (c *Change) AppendDetails(buffer []byte) []byte {
	buffer = protocol.AppendAmount(protocol.AppendAmount(protocol.AppendBytes(buffer, c.Denom), c.Amount), c.Fee)
	if c.IsPayment() {
		buffer = protocol.AppendBool(append(buffer, c.Counterparty[:]...), c.IsCrossLedger)
		buffer = protocol.AppendBytes(buffer, c.Memo)
	}
	if !c.HasOrigin() {
		return append(buffer, c.TransactionID[:]...)
	}
	buffer = append(protocol.AppendUvarint(buffer, c.Origin.SourceHeight), c.Origin.Batch[:]...)
	return protocol.AppendUvarint(buffer, uint64(c.Origin.PacketIndex))
}

// DecodeDetails parses the encoding of AppendDetails into c, whose Kind must be set.
func (c *Change) DecodeDetails(encoded []byte) error {
	reader := protocol.NewReader(encoded)
	c.Denom = reader.ReadString("denom", protocol.MaxDenomLength)
	c.Amount = reader.ReadAmount("amount")
	c.Fee = reader.ReadAmount("fee")
	if c.IsPayment() {
		c.Counterparty = reader.ReadAddress("counterparty")
		c.IsCrossLedger = reader.ReadBool("is_cross_ledger")
		c.Memo = reader.ReadString("memo", protocol.MaxMemoSize)
	}
	if c.HasOrigin() {
		c.Origin.SourceHeight = reader.ReadUvarint("source_height")
		copy(c.Origin.Batch[:], reader.ReadFixed("batch", len(c.Origin.Batch)))
		c.Origin.PacketIndex = int(min(reader.ReadUvarint("packet_index"), protocol.MaxBatchPackets))
	} else {
		c.TransactionID = reader.ReadHash("transaction_id")
	}
	return reader.Finish()
}

// SplitFee returns c without its fee, followed by the fee as a change of its own. It omits zero amounts.
func (c *Change) SplitFee() (changes []Change) {
	if !c.Amount.IsZero() {
		principal := *c
		principal.Fee = protocol.Amount{}
		changes = append(changes, principal)
	}
	if !c.Fee.IsZero() {
		changes = append(changes, Change{
			Address: c.Address, EntryIndex: c.EntryIndex, Kind: KindFee,
			Denom: c.Denom, Amount: c.Fee, TransactionID: c.TransactionID, Memo: c.Memo,
		})
	}
	return changes
}

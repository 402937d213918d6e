package externalsigner

import (
	"bytes"
	"errors"
	"unicode/utf8"

	"github.com/proofrelay/proofrelay/protocol"
)

// Message is one byte string to sign, with its decoded form. The decoded form depends only on Bytes, and determines
// Bytes. It therefore has addresses in hexadecimal: a transfer's bytes do not name the ledger of its receiver.
type Message struct {
	Bytes HexBytes `json:"bytes"`
	// NetworkID is zero at protocol version 1.
	NetworkID protocol.Hash `json:"network_id,omitzero"`
	LedgerID  string        `json:"ledger_id"`
	// Either Transaction or Proposal is set. A signature of a proposal is a validator's approval.
	Transaction *Transaction `json:"transaction,omitempty"`
	Proposal    *Proposal    `json:"proposal,omitempty"`
}

// Transaction has the fields of a protocol.Transaction and of its operation.
type Transaction struct {
	// Either PublicKey or Multisig is the sender.
	PublicKey        protocol.PublicKey        `json:"public_key,omitzero"`
	Multisig         *protocol.MultisigAccount `json:"multisig,omitempty"`
	Sequence         *uint64                   `json:"sequence,omitempty"`
	ValidFromHeight  *uint64                   `json:"valid_from_height,omitempty"`
	PaymentID        protocol.PaymentID        `json:"payment_id,omitzero"`
	Nonce            HexBytes                  `json:"nonce"`
	ValidUntilHeight uint64                    `json:"valid_until_height"`
	// Operation is the name of a protocol.OperationKind, and selects which of the following fields are set.
	Operation string   `json:"operation"`
	Receiver  HexBytes `json:"receiver,omitempty"`
	// Denom is that of Amount and Fee.
	Denom         string          `json:"denom"`
	Amount        protocol.Amount `json:"amount,omitzero"`
	Fee           protocol.Amount `json:"fee"`
	Memo          *string         `json:"memo,omitempty"`
	ChannelID     *uint64         `json:"channel_id,omitempty"`
	TimeoutHeight *uint64         `json:"timeout_height,omitempty"`
	Ordered       *bool           `json:"ordered,omitempty"`
	Shared        *bool           `json:"shared,omitempty"`
}

// Proposal has the fields of a protocol.Governance. Action selects which of the optional ones are set.
type Proposal struct {
	Sequence         uint64                   `json:"sequence"`
	Action           string                   `json:"action"`
	ValidUntilHeight uint64                   `json:"valid_until_height,omitempty"`
	Validators       protocol.ValidatorSet    `json:"validators,omitempty"`
	Height           uint64                   `json:"height,omitempty"`
	Version          protocol.Version         `json:"version,omitempty"`
	UpgradeNetworkID protocol.Hash            `json:"upgrade_network_id,omitzero"`
	Denom            protocol.DenomParameters `json:"denom,omitzero"`
	Supply           protocol.Amount          `json:"supply,omitzero"`
	SupplyReceiver   HexBytes                 `json:"supply_receiver,omitempty"`
	Limits           protocol.LedgerLimits    `json:"limits,omitzero"`
	Seal             protocol.HistorySeal     `json:"seal,omitzero"`
}

// DecodeMessage decodes the signed bytes of a transaction or of a governance approval. It refuses all other bytes, so
// that a validator's key in a signer cannot be made to sign a vote.
func DecodeMessage(signedBytes []byte) (*Message, error) {
	if bytes.HasPrefix(signedBytes, []byte("PRG")) {
		return decodeProposal(signedBytes)
	}
	return decodeTransaction(signedBytes)
}

func decodeTransaction(signedBytes []byte) (*Message, error) {
	source, err := protocol.DecodeUnsignedTransaction(signedBytes)
	if err != nil {
		return nil, err
	}
	decoded := &Transaction{
		PublicKey: source.Signer, Multisig: source.Multisig, PaymentID: source.PaymentID, Nonce: source.Nonce[:],
		ValidUntilHeight: source.ValidUntilHeight, Operation: source.Operation.Kind().String(),
	}
	if sequence := source.Sequence; sequence != nil {
		decoded.Sequence, decoded.ValidFromHeight = &sequence.Number, &sequence.ValidFromHeight
	}
	switch operation := source.Operation.(type) {
	case *protocol.Transfer:
		decoded.setPayment(&operation.Payment)
		decoded.ChannelID, decoded.TimeoutHeight = &operation.ChannelID, &operation.TimeoutHeight
	case *protocol.Send:
		decoded.setPayment(&operation.Payment)
	case *protocol.OpenChannel:
		decoded.Denom, decoded.Fee = operation.FeeDenom, operation.Fee
		decoded.Ordered, decoded.Shared = &operation.Ordered, &operation.Shared
	case *protocol.CloseChannel:
		decoded.Denom, decoded.Fee, decoded.ChannelID = operation.FeeDenom, operation.Fee, &operation.ChannelID
	case *protocol.CancelPayment:
		decoded.Denom, decoded.Fee = operation.FeeDenom, operation.Fee
	default:
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "operation", decoded.Operation, "any key can carry it, so it needs no external signer")
	}
	if !utf8.ValidString(decoded.Denom) {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "denom", decoded.Denom, "not valid UTF-8")
	}
	if err := errors.Join(protocol.ValidateLedgerID(source.LedgerID), source.Operation.Validate()); err != nil {
		return nil, err
	}
	return &Message{Bytes: signedBytes, NetworkID: source.NetworkID, LedgerID: source.LedgerID, Transaction: decoded}, nil
}

func (t *Transaction) setPayment(payment *protocol.Payment) {
	t.Receiver, t.Denom, t.Amount, t.Fee, t.Memo = payment.Receiver[:], payment.Denom, payment.Amount, payment.Fee, &payment.Memo
}

func decodeProposal(signedBytes []byte) (*Message, error) {
	reader := protocol.NewReader(signedBytes)
	isVersion1 := string(reader.ReadFixed("format", len("PRG1"))) == "PRG1"
	message := &Message{Bytes: signedBytes, LedgerID: reader.ReadString("ledger_id", protocol.MaxLedgerIDLength)}
	if !isVersion1 {
		message.NetworkID = reader.ReadHash("network_id")
	}
	source := reader.ReadProposal()
	source.NetworkID = message.NetworkID
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if err := errors.Join(protocol.ValidateLedgerID(message.LedgerID), source.Validate()); err != nil {
		return nil, err
	}
	if !bytes.Equal(source.GetApprovalBytes(message.LedgerID), signedBytes) {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "format", "", "is not the canonical encoding of a proposal")
	}
	message.Proposal = &Proposal{
		Sequence: source.Sequence, Action: source.Action.String(), ValidUntilHeight: source.ValidUntilHeight,
		Validators: source.Validators, Height: source.Height, Version: source.Version, UpgradeNetworkID: source.UpgradeNetworkID,
		Denom: source.Denom, Supply: source.Supply, Limits: source.Limits, Seal: source.Seal,
	}
	if !source.Supply.IsZero() {
		message.Proposal.SupplyReceiver = source.SupplyReceiver[:]
	}
	return message, nil
}

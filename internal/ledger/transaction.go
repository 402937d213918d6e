package ledger

import (
	"sync/atomic"
	"unique"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// Transaction is a user transaction that passed every check that needs no state, except that of its
// signatures. It may be copied, but not modified.
//
// A pool holds up to millions of payments, so one with a single signature refers to no heap object but Encoded.
type Transaction struct {
	ID               protocol.Hash
	Encoded          protocol.SignedTransaction
	ValidUntilHeight uint64
	Sender           protocol.Address
	Kind             protocol.OperationKind
	version          uint8 // a protocol.Version, in the padding after Kind
	isAnnouncement   bool  // see protocol.Send.IsAnnouncement
	// Cost is the amount plus the fee, and zero for a governance operation. See also State.GetCost.
	Cost protocol.Amount

	fee           protocol.Amount
	denom         denomName
	channelID     uint64 // of a Transfer or a CloseChannel
	timeoutHeight uint64
	details       *transactionDetails
}

// transactionDetails is kept for an OpenChannel, a Governance, a k-of-n account, an account sequence and a payment ID.
type transactionDetails struct {
	// operation is nil for a Transfer, whose memory the decoder reuses.
	operation        protocol.Operation
	sequence         *protocol.AccountSequence
	firstValidHeight uint64
	// senderSignatureCount does not include approvals.
	senderSignatureCount int
	// paymentKey is zero if paymentID is.
	paymentID     protocol.PaymentID
	paymentKey    paymentlog.Key
	approvalCheck atomic.Pointer[approvalCheck]
}

// PrepareTransaction parses and validates a signed transaction. The result aliases encoded. A
// failure is a *protocol.Rejection, and means that no state of this ledger could execute it.
func (p *Parameters) PrepareTransaction(encoded []byte) (Transaction, error) {
	transaction, err := p.prepareTransaction(new(transactionParser), encoded)
	if err == nil {
		transaction.ID = transaction.Encoded.ID()
	}
	return transaction, err
}

// transactionParser holds what the consecutive transactions of a bundle usually share.
type transactionParser struct {
	decoder protocol.TransactionDecoder
	// denom is that of the previous transaction, or zero.
	denom denomName
}

func (p *transactionParser) internDenom(denom string) denomName {
	if p.denom == (denomName{}) || p.denom.Value() != denom {
		p.denom = unique.Make(denom)
	}
	return p.denom
}

// prepareTransaction leaves the ID to its caller, which can hash those of a bundle in one batch.
func (p *Parameters) prepareTransaction(parser *transactionParser, encoded []byte) (Transaction, error) {
	decoded, err := parser.decoder.Decode(encoded)
	if err == nil {
		err = p.validateTransaction(&decoded)
	}
	if err != nil {
		return Transaction{}, err
	}
	transaction := Transaction{
		Encoded:          encoded,
		ValidUntilHeight: decoded.ValidUntilHeight,
		Sender:           decoded.Sender(),
		Kind:             decoded.Operation.Kind(),
		version:          uint8(decoded.Version()),
	}
	needsDetails := decoded.Multisig != nil || decoded.Sequence != nil || !decoded.PaymentID.IsZero()
	switch operation := decoded.Operation.(type) {
	case *protocol.Transfer:
		transaction.setCost(parser.internDenom(operation.Denom), operation.Amount, operation.Fee)
		transaction.channelID = operation.ChannelID
		transaction.timeoutHeight = operation.TimeoutHeight
	case *protocol.Send:
		transaction.setCost(parser.internDenom(operation.Denom), operation.Amount, operation.Fee)
		transaction.isAnnouncement = operation.IsAnnouncement(transaction.Sender)
	case *protocol.CancelPayment:
		transaction.setCost(parser.internDenom(operation.FeeDenom), protocol.Amount{}, operation.Fee)
	case *protocol.CloseChannel:
		transaction.setCost(parser.internDenom(operation.FeeDenom), protocol.Amount{}, operation.Fee)
		transaction.channelID = operation.ChannelID
	case *protocol.OpenChannel:
		transaction.setCost(parser.internDenom(operation.FeeDenom), protocol.Amount{}, operation.Fee)
		needsDetails = true
	default:
		needsDetails = true
	}
	if needsDetails {
		transaction.details = &transactionDetails{
			sequence:             decoded.Sequence,
			firstValidHeight:     decoded.GetFirstValidHeight(p.view.Schedule.BlockInterval),
			senderSignatureCount: transaction.Encoded.SignatureCount(),
			paymentID:            decoded.PaymentID,
		}
		if !decoded.PaymentID.IsZero() {
			transaction.details.paymentKey = paymentlog.ComputeKey(transaction.Sender, decoded.PaymentID)
		}
		if transaction.Kind != protocol.OperationTransfer {
			transaction.details.operation = decoded.Operation
		}
	}
	return transaction, nil
}

func (p *Parameters) validateTransaction(transaction *protocol.Transaction) error {
	if transaction.LedgerID != p.LedgerID {
		return protocol.Rejectf(protocol.CodeWrongLedger, "ledger_id", transaction.LedgerID, "this is ledger %q", p.LedgerID)
	}
	if err := transaction.Operation.Validate(); err != nil {
		return err
	}
	governance, isGovernance := transaction.Operation.(*protocol.Governance)
	if isGovernance && transaction.Sequence != nil {
		// It pays no fee for the state of an account sequence, and has a sequence of its own.
		return protocol.Rejectf(protocol.CodeInvalidField, "sequence", transaction.Sequence.Number,
			"a governance operation cannot have an account sequence")
	}
	if isGovernance && governance.Action == protocol.ActionUpgrade {
		if err := p.checkNetwork(governance.UpgradeNetworkID); err != nil {
			return err
		}
	}
	if transaction.Version() == protocol.Version1 {
		return checkVersion1Operation(transaction.Operation)
	}
	if payment, ok := transaction.Operation.(interface{ ValidateMemoCharacters() error }); ok {
		if err := payment.ValidateMemoCharacters(); err != nil {
			return err
		}
	}
	return p.checkNetwork(transaction.NetworkID)
}

func (p *Parameters) checkNetwork(networkID protocol.Hash) error {
	if networkID != p.NetworkID {
		return protocol.Rejectf(protocol.CodeWrongNetwork, "network_id", networkID, "this is network %s", p.NetworkID)
	}
	return nil
}

func (t *Transaction) setCost(denom denomName, amount, fee protocol.Amount) {
	t.denom = denom
	t.fee = fee
	t.Cost, _ = amount.Add(fee) // Payment.Validate excludes an overflow.
}

// SignatureCount returns the signatures that accepting t can make a validator verify, approvals included.
func (t *Transaction) SignatureCount() int {
	if t.details == nil {
		return 1
	}
	if governance := t.getGovernance(); governance != nil {
		return t.details.senderSignatureCount + len(governance.Approvals)
	}
	return t.details.senderSignatureCount
}

// AccountSequence returns the transaction's account sequence, or nil. The caller must not modify it.
func (t *Transaction) AccountSequence() *protocol.AccountSequence {
	if t.details == nil {
		return nil
	}
	return t.details.sequence
}

func (t *Transaction) getVersion() protocol.Version { return protocol.Version(t.version) }

func (t *Transaction) usesChannel() bool {
	return t.Kind == protocol.OperationTransfer || t.Kind == protocol.OperationCloseChannel
}

// getGovernance returns nil for another kind of operation.
func (t *Transaction) getGovernance() *protocol.Governance {
	if t.Kind != protocol.OperationGovernance {
		return nil
	}
	return t.details.operation.(*protocol.Governance)
}

// getAmount returns Cost without the fee.
func (t *Transaction) getAmount() protocol.Amount {
	amount, _ := t.Cost.Sub(t.fee)
	return amount
}

// getOutflow returns what a transfer takes off the ledger: its amount and the delivery share.
func (t *Transaction) getOutflow() protocol.Amount {
	outflow, _ := protocol.SplitFee(t.fee)
	addTo(&outflow, t.getAmount())
	return outflow
}

// getPayment returns the payment of a Transfer or a Send.
func (t *Transaction) getPayment() protocol.Payment {
	receiver, memo := t.Encoded.GetReceiverAndMemo()
	return protocol.Payment{Receiver: receiver, Denom: t.denom.Value(), Amount: t.getAmount(), Fee: t.fee, Memo: string(memo)}
}

// BuildPacket implements channel.Transfer.
func (t *Transaction) BuildPacket() protocol.Packet {
	transfer := protocol.Transfer{Payment: t.getPayment(), TimeoutHeight: t.timeoutHeight}
	return transfer.BuildPacket(t.Sender)
}

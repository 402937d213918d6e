package statement

import (
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// Visitor receives a change, which is valid only during the call.
type Visitor func(change *Change)

// NewWithdrawal returns the debit by the transaction that sent packet.
func NewWithdrawal(packet *protocol.Packet, transaction *protocol.IncludedTransaction) Change {
	return Change{
		Address: packet.Sender, Kind: KindWithdrawal,
		Denom: packet.Denom, Amount: packet.Amount, Fee: transaction.Fee, TransactionID: transaction.ID,
		Counterparty: packet.Receiver, IsCrossLedger: true, Memo: packet.Memo,
	}
}

// NewDeposit returns the credit of a packet that arrived over the route inbound.
func NewDeposit(packet *protocol.Packet, inbound protocol.Route) Change {
	return Change{
		Address: packet.Receiver, Kind: KindDeposit, Denom: inbound.ConvertDenom(packet.Denom), Amount: packet.Amount,
		Counterparty: packet.Sender, IsCrossLedger: true, Memo: packet.Memo,
	}
}

// NewRefund returns the refund of packet.
func NewRefund(packet *protocol.Packet, transactionID protocol.Hash) Change {
	// Nobody earned the delivery share, so it returns with the amount. The sender once held their sum.
	amount, _ := packet.Amount.Add(packet.Fee)
	return Change{
		Address: packet.Sender, Kind: KindRefund, Denom: packet.Denom, Amount: amount, TransactionID: transactionID,
		Counterparty: packet.Receiver, IsCrossLedger: true, Memo: packet.Memo,
	}
}

// VisitSent visits the withdrawals of a batch.
func VisitSent(sent *protocol.BatchSent, transactions Transfers, visit Visitor) error {
	var change Change
	return sent.Batch.ScanPackets(sent.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if transaction := transactions[index]; transaction != nil {
			change = NewWithdrawal(&packet, transaction)
			change.EntryIndex = index
			visit(&change)
		}
	})
}

// VisitReceived visits the deposits of a batch that arrived over the route inbound, and the relayer's income.
func VisitReceived(received *protocol.BatchReceived, inbound protocol.Route, visit Visitor) error {
	origin := PacketOrigin{SourceHeight: received.Batch.SourceHeight, Batch: ComputeBatchDigest(&received.Batch)}
	var fees feeSums
	var change Change
	err := received.Batch.ScanPackets(received.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if !received.Credited.IsSet(index) {
			return
		}
		origin.PacketIndex = index
		change = NewDeposit(&packet, inbound)
		change.EntryIndex = index
		change.Origin = origin
		fees.addFee(change.Denom, packet.Fee)
		visit(&change)
	})
	fees.visitIncome(received.FeeReceiver, KindDeliveryFeeIncome, visit)
	return err
}

// VisitLocal visits the changes of an event that is not about a batch.
func VisitLocal(event protocol.Event, visit Visitor) {
	switch event := event.(type) {
	case *protocol.SendsExecuted:
		for index := range event.Sends {
			visitSend(index, &event.Sends[index], visit)
		}
	case *protocol.ChannelsChanged:
		for index := range event.Changes {
			visitChannelChange(index, &event.Changes[index], visit)
		}
	case *protocol.DenomListed:
		if !event.Supply.IsZero() {
			visit(&Change{
				Address: event.Receiver, Kind: KindListedSupply,
				Denom: event.Denom, Amount: event.Supply, TransactionID: event.TransactionID,
			})
		}
	case *protocol.PaymentsRecorded:
		for index, payment := range event.Payments {
			if cancel := payment.Cancel; !cancel.Fee.IsZero() {
				visit(&Change{
					Address: payment.Sender, EntryIndex: index, Kind: KindFee,
					Denom: cancel.FeeDenom, Amount: cancel.Fee, TransactionID: payment.TransactionID,
				})
			}
		}
	case *protocol.ValidatorFeesPaid:
		for index, payment := range event.Payments {
			visit(&Change{
				Address: payment.Receiver, EntryIndex: index, Kind: KindValidatorFeeIncome,
				Denom: payment.Denom, Amount: payment.Amount,
			})
		}
	}
}

func visitSend(index int, send *protocol.ExecutedSend, visit Visitor) {
	change := Change{
		Address: send.Sender, EntryIndex: index, Kind: KindWithdrawal,
		Denom: send.Denom, Amount: send.Amount, Fee: send.Fee, TransactionID: send.ID,
		Counterparty: send.Receiver, Memo: send.Memo,
	}
	visit(&change)
	change.Address = send.Receiver
	change.Kind = KindDeposit
	change.Fee = protocol.Amount{}
	change.Counterparty = send.Sender
	visit(&change)
}

func visitChannelChange(index int, channel *protocol.ChannelChange, visit Visitor) {
	if channel.Deposit.IsZero() && channel.Fee.IsZero() {
		return
	}
	kind := KindChannelDeposit
	if channel.Kind == protocol.ChannelDeleted {
		kind = KindChannelDepositReturn
	}
	visit(&Change{
		Address: channel.Opener, EntryIndex: index, Kind: kind,
		Denom: channel.Denom, Amount: channel.Deposit, Fee: channel.Fee, TransactionID: channel.TransactionID,
	})
}

// feeSums holds one sum for each of the few denoms of a batch.
type feeSums []protocol.Coin

func (s *feeSums) addFee(denom string, fee protocol.Amount) {
	index := slices.IndexFunc(*s, func(sum protocol.Coin) bool { return sum.Denom == denom })
	if index < 0 {
		*s = append(*s, protocol.Coin{Denom: denom, Amount: fee})
		return
	}
	// The ledger credited this sum to one balance, so it fits.
	(*s)[index].Amount, _ = (*s)[index].Amount.Add(fee)
}

func (s feeSums) visitIncome(receiver protocol.Address, kind Kind, visit Visitor) {
	for index, sum := range s {
		if !sum.Amount.IsZero() {
			visit(&Change{Address: receiver, EntryIndex: index, Kind: kind, Denom: sum.Denom, Amount: sum.Amount})
		}
	}
}

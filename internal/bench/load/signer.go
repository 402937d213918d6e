package load

import (
	"cmp"
	"crypto/rand"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/bench/wallet"
	"github.com/proofrelay/proofrelay/internal/bench/workload"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	typicalTransactionSize = 226
	// unreachableAfter is how long after its block interval a ledger's tip counts as stale.
	unreachableAfter = 5 * time.Second
)

// signer builds the transactions of one source ledger. It is safe for concurrent use.
type signer struct {
	options     *Options
	sourceIndex int
	// denomNames holds the source's name of each workload.Denom, by HomeIndex and Index.
	denomNames [2][]string
	vouchers   *voucherBalances
}

func newSigner(options *Options, sourceIndex int) *signer {
	counterparty := &scenario.Ledgers[1-sourceIndex]
	s := &signer{
		options: options, sourceIndex: sourceIndex,
		vouchers: newVoucherBalances(options.Accounts.Count(), len(counterparty.Denoms)),
	}
	s.denomNames[sourceIndex] = scenario.Ledgers[sourceIndex].Denoms
	for _, denom := range counterparty.Denoms {
		s.denomNames[1-sourceIndex] = append(s.denomNames[1-sourceIndex], protocol.FormatVoucherDenom(counterparty.ID, denom))
	}
	return s
}

func (s *signer) getTip() follower.Tip { return s.options.Follower.GetTip(s.sourceIndex) }

func (s *signer) getDestinationTip() follower.Tip {
	return s.options.Follower.GetTip(1 - s.sourceIndex)
}

func (s *signer) hasConsumed(height uint64) bool {
	return s.options.Follower.HasConsumed(s.sourceIndex, height)
}

// estimateHeight returns the height of tip or, while its ledger is unreachable, the height that the
// slot schedule implies.
func estimateHeight(tip follower.Tip, blockInterval time.Duration, now time.Time) uint64 {
	if age := now.Sub(tip.SeenAt); age > blockInterval+unreachableAfter {
		return tip.Height + uint64(age/blockInterval)
	}
	return tip.Height
}

// computeValidUntilHeight stays inside the validity window even if the source has stalled at its
// last known tip.
func (s *signer) computeValidUntilHeight(now time.Time) uint64 {
	tip := s.getTip()
	schedule := s.options.Ledgers[s.sourceIndex].Schedule()
	return min(
		estimateHeight(tip, schedule.BlockInterval, now)+schedule.CountBlocks(client.DefaultValidity),
		tip.Height+protocol.GetMaxValidityBlocks(schedule.BlockInterval))
}

// newTransaction returns an unsigned transaction of the source.
func (s *signer) newTransaction(operation protocol.Operation, now time.Time) protocol.Transaction {
	return protocol.Transaction{
		NetworkID:        s.getTip().Trailer.NetworkID,
		LedgerID:         scenario.Ledgers[s.sourceIndex].ID,
		Nonce:            protocol.GenerateNonce(),
		ValidUntilHeight: s.computeValidUntilHeight(now),
		Operation:        operation,
	}
}

// signTransfer completes transaction, which has the operation of transfer, and appends each signed encoding to buffer.
func (s *signer) signTransfer(buffer *[]byte, transaction *protocol.Transaction, transfer *workload.Transfer) tracker.Transfer {
	sign := func() protocol.SignedTransaction {
		transaction.Nonce = protocol.GenerateNonce()
		start := len(*buffer)
		*buffer = s.options.Accounts.AppendSigned(*buffer, transaction, transfer.Sender)
		return (*buffer)[start:]
	}
	transaction.PaymentID = protocol.PaymentID{}
	if transfer.HasPaymentID {
		transaction.PaymentID = protocol.DerivePaymentID(rand.Text())
	}
	tracked := tracker.Transfer{Signed: sign(), Sender: transfer.Sender, Record: s.buildRecord(transfer)}
	tracked.ID = tracked.Signed.ID()
	tracked.Record.PacketDigest = tracker.DigestPacket(buildPacket(transaction.Operation.(*protocol.Transfer), transaction.Sender()))
	if transfer.IsRepeated {
		repeated := sign()
		tracked.Repeats = []tracker.Repeat{{ID: repeated.ID(), Signed: repeated, PacketDigest: tracked.Record.PacketDigest}}
	}
	return tracked
}

func buildPacket(operation *protocol.Transfer, sender protocol.Address) protocol.Packet {
	packet := operation.BuildPacket(sender)
	packet.ChannelID = operation.ChannelID
	return packet
}

func (s *signer) signTransfers(transfers []assignedTransfer) *tracker.Submission {
	now := time.Now()
	schedule := s.options.Ledgers[1-s.sourceIndex].Schedule()
	destinationHeight := estimateHeight(s.getDestinationTip(), schedule.BlockInterval, now)
	operation := new(protocol.Transfer)
	transaction := s.newTransaction(operation, now)
	buffer := make([]byte, 0, typicalTransactionSize*len(transfers))
	tracked := make([]tracker.Transfer, len(transfers))
	for index := range transfers {
		transfer := &transfers[index]
		*operation = s.buildOperation(transfer)
		operation.TimeoutHeight = destinationHeight + 1 + schedule.CountBlocks(cmp.Or(transfer.Timeout, client.DefaultTimeout))
		tracked[index] = s.signTransfer(&buffer, &transaction, &transfer.Transfer)
	}
	return &tracker.Submission{
		SourceIndex: s.sourceIndex, ValidUntilHeight: transaction.ValidUntilHeight, Transfers: tracked, EndpointIndex: noEndpoint,
	}
}

func (s *signer) buildRecord(transfer *workload.Transfer) tracker.Record {
	return tracker.Record{
		Offset: transfer.Offset, PhaseIndex: transfer.PhaseIndex, Voucher: s.describeMint(transfer),
		Fee: transfer.ComputeFee(s.options.MinimumFee),
	}
}

// addWallet tracks transfer, and returns the job of the wallet that signs it.
func (s *signer) addWallet(transfer *assignedTransfer) *wallet.Job {
	operation := s.buildOperation(transfer)
	packet := buildPacket(&operation, s.options.Accounts.GetAddress(transfer.Sender))
	return &wallet.Job{
		WalletID:            s.options.Tracker.AddWallet(s.sourceIndex, packet, s.buildRecord(&transfer.Transfer)),
		SourceIndex:         s.sourceIndex,
		OnlineCount:         transfer.OnlineCount,
		Sender:              transfer.Sender,
		Receiver:            operation.Receiver,
		Denom:               operation.Denom,
		Amount:              operation.Amount.String(),
		Fee:                 operation.Fee.String(),
		ChannelID:           operation.ChannelID,
		Timeout:             transfer.Timeout,
		HasPaymentID:        transfer.HasPaymentID,
		IsRepeated:          transfer.IsRepeated,
		IsFirstTimeReceiver: s.options.IsNewNetwork && transfer.FirstTimeReceiver != protocol.Address{},
	}
}

func (s *signer) buildOperation(transfer *assignedTransfer) protocol.Transfer {
	operation := protocol.Transfer{ChannelID: transfer.channelID, Payment: protocol.Payment{
		Receiver: transfer.FirstTimeReceiver,
		Denom:    s.denomNames[transfer.Denom.HomeIndex][transfer.Denom.Index],
		Amount:   transfer.Amount,
		Fee:      transfer.ComputeFee(s.options.MinimumFee),
	}}
	if operation.Receiver == (protocol.Address{}) {
		operation.Receiver = s.options.Accounts.GetAddress(transfer.Receiver)
	}

	return operation
}

// describeMint returns the vouchers that the credit of transfer makes available to a later sender.
func (s *signer) describeMint(transfer *workload.Transfer) tracker.VoucherCredit {
	amount, ok := transfer.Amount.Uint64()
	isFundedReceiver := transfer.FirstTimeReceiver == (protocol.Address{}) && transfer.Receiver < s.options.Accounts.Count()
	if !ok || !isFundedReceiver || int(transfer.Denom.HomeIndex) != s.sourceIndex {
		return tracker.VoucherCredit{}
	}
	return tracker.VoucherCredit{Amount: amount, AccountIndex: uint32(transfer.Receiver), DenomIndex: transfer.Denom.Index}
}

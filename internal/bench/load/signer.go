package load

import (
	"cmp"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/bench/workload"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	typicalTransactionSize = 176
	// unreachableAfter is how long after its block interval a ledger's tip counts as stale.
	unreachableAfter = 5 * time.Second
)

// signer builds the transactions of one source ledger. It is safe for concurrent use.
type signer struct {
	options     *Options
	sourceIndex int
	// denomNames holds the source's name of each workload.Denom, by HomeIndex and Index.
	denomNames     [2][]string
	vouchers       *voucherBalances
	orderedChannel *orderedChannel
}

func newSigner(options *Options, sourceIndex int) *signer {
	counterparty := &scenario.Ledgers[1-sourceIndex]
	s := &signer{
		options: options, sourceIndex: sourceIndex,
		vouchers:       newVoucherBalances(options.Accounts.Count(), len(counterparty.Denoms)),
		orderedChannel: newOrderedChannel(options.Ledgers[sourceIndex]),
	}
	s.denomNames[sourceIndex] = scenario.Ledgers[sourceIndex].Denoms
	for _, denom := range counterparty.Denoms {
		s.denomNames[1-sourceIndex] = append(s.denomNames[1-sourceIndex], protocol.FormatVoucherDenom(counterparty.ID, denom))
	}
	return s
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
	tip, schedule := s.options.Follower.GetTip(s.sourceIndex), s.options.Ledgers[s.sourceIndex].Schedule()
	return min(
		estimateHeight(tip, schedule.BlockInterval, now)+schedule.CountBlocks(client.DefaultValidity),
		tip.Height+protocol.GetMaxValidityBlocks(schedule.BlockInterval))
}

func (s *signer) signTransfers(transfers []workload.Transfer, now time.Time) *tracker.Submission {
	submission := &tracker.Submission{
		SourceIndex: s.sourceIndex, ValidUntilHeight: s.computeValidUntilHeight(now),
		Transfers: make([]tracker.Transfer, len(transfers)), EndpointIndex: noEndpoint,
	}
	destinationSchedule := s.options.Ledgers[1-s.sourceIndex].Schedule()
	destinationHeight := estimateHeight(s.options.Follower.GetTip(1-s.sourceIndex), destinationSchedule.BlockInterval, now)
	operation := new(protocol.Transfer)
	transaction := &protocol.Transaction{LedgerID: scenario.Ledgers[s.sourceIndex].ID, ValidUntilHeight: submission.ValidUntilHeight, Operation: operation}
	buffer := make([]byte, 0, typicalTransactionSize*len(transfers))
	var encodedPacket []byte
	for index, transfer := range transfers {
		if transfer.PrefersVoucher {
			s.vouchers.substituteVoucher(&transfer, s.options.Fee)
		}
		*operation = s.buildOperation(&transfer)
		operation.TimeoutHeight = destinationHeight + 1 + destinationSchedule.CountBlocks(cmp.Or(transfer.Timeout, client.DefaultTimeout))
		transaction.Nonce = protocol.GenerateNonce()
		start := len(buffer)
		buffer = s.options.Accounts.AppendSigned(buffer, transaction, transfer.Sender)
		signed := protocol.SignedTransaction(buffer[start:])
		packet := operation.BuildPacket(transaction.Signer.Address())
		encodedPacket = protocol.AppendPacket(encodedPacket[:0], &packet)
		submission.Transfers[index] = tracker.Transfer{ID: signed.ID(), Signed: signed, Record: tracker.Record{
			PacketDigest: tracker.DigestPacket(encodedPacket), Offset: transfer.Offset, PhaseIndex: transfer.PhaseIndex,
			Voucher: s.describeMint(&transfer),
		}}
	}
	return submission
}

func (s *signer) buildOperation(transfer *workload.Transfer) protocol.Transfer {
	operation := protocol.Transfer{Payment: protocol.Payment{
		Receiver: transfer.FirstTimeReceiver,
		Denom:    s.denomNames[transfer.Denom.HomeIndex][transfer.Denom.Index],
		Amount:   transfer.Amount,
		Fee:      s.options.Fee,
	}}
	if operation.Receiver == (protocol.Address{}) {
		operation.Receiver = s.options.Accounts.GetAddress(transfer.Receiver)
	}
	if transfer.IsOrdered {
		operation.ChannelID = s.orderedChannel.currentID.Load()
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

// Package workload produces the transfers of a run, from a scenario's load phases or from a trace
// file. It uses no clock and no network: a workload is a function of its input and seed, and it is
// streamed in constant memory.
package workload

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// Workload is a finite sequence of transfers.
type Workload struct {
	// Transfers yields transfers in ascending order of Offset. An error ends the sequence.
	Transfers iter.Seq2[Transfer, error]
	// Duration is at least the last Offset.
	Duration time.Duration
	// UsesOrdered tells, by source ledger index, whether a transfer can be ordered.
	UsesOrdered [2]bool
	// ChannelOwners holds, by source ledger index, the senders that need an ordered channel of their own.
	ChannelOwners [2]map[uint64]bool
	// UsesWallets tells whether a transfer can be sent by a wallet.
	UsesWallets bool
	// OnlineCount is the highest Transfer.OnlineCount.
	OnlineCount int
	// PhaseNames is indexed by Transfer.PhaseIndex. A phase without a name has "".
	PhaseNames []string
}

func newWorkload() *Workload { return &Workload{ChannelOwners: [2]map[uint64]bool{{}, {}}} }

// Channel selects the channel of a transfer.
type Channel uint8

// Channels.
const (
	ChannelUnordered Channel = iota
	// ChannelOrdered is the direction's shared ordered channel.
	ChannelOrdered
	// ChannelOwn is the sender's own ordered channel.
	ChannelOwn
)

// Denom identifies a native denom: scenario.Ledgers[HomeIndex].Denoms[Index].
type Denom struct {
	HomeIndex, Index uint8
}

// Transfer is one transfer before it is signed.
type Transfer struct {
	// Offset is the scheduled submit time, from the start of the load.
	Offset      time.Duration
	SourceIndex int
	PhaseIndex  int
	Channel     Channel
	// TransfersPerChannel, unless it is 0, is the number of transfers after which ChannelOwn is replaced.
	TransfersPerChannel int
	// IsWallet selects a wallet instead of the batching client: a new one or, if OnlineCount is set, the next of that
	// many online wallets.
	IsWallet    bool
	OnlineCount int
	// Sender and Receiver are account indexes.
	Sender, Receiver uint64
	// FirstTimeReceiver, unless it is zero, replaces Receiver.
	FirstTimeReceiver protocol.Address
	// Denom means its voucher if the source is not its home ledger.
	Denom Denom
	// PrefersVoucher replaces Denom with a voucher, if the sender holds one at the time of signing.
	PrefersVoucher bool
	Amount         protocol.Amount
	// Timeout is 0 for the product's default.
	Timeout time.Duration
	// HasPaymentID asks for a new payment ID, and IsRepeated for a second transaction with that ID.
	HasPaymentID, IsRepeated bool
	// FeeMultiple, unless it is 0, is the fee as a multiple of the least that the transfer must pay.
	FeeMultiple float64
}

// ComputeFee returns the transfer's fee where its denom has minimumFee. It rounds up to a base unit.
func (t *Transfer) ComputeFee(minimumFee protocol.Amount) protocol.Amount {
	const scale = 1000
	factor := protocol.CountMinimumFees(1, t.HasPaymentID) * uint64(math.Round(cmp.Or(t.FeeMultiple, 1)*scale))
	scaled, ok := minimumFee.Mul(factor)
	if !ok {
		return minimumFee // No account can pay even this.
	}
	fee, remainder := scaled.DivMod(scale)
	fee, _ = fee.Add(protocol.NewAmount(min(remainder, 1))) // It is at most scaled.
	return fee
}

// Shard is the part of a workload that one of Count load generators sends.
type Shard struct {
	Index, Count int
	// LastFraction, if set, is the share of the rate that the last shard sends. A block wakes all wallets of a
	// machine at once, so only a lightly loaded one measures the median without its own queueing.
	LastFraction float64
}

// Unsharded is the only shard of a single load generator.
var Unsharded = Shard{Count: 1}

// ParseShard parses INDEX/COUNT.
func ParseShard(text string) (Shard, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return Shard{}, fmt.Errorf("shard is %q, expected INDEX/COUNT with 0 <= INDEX < COUNT", text)
	}
	return Shard{Index: index, Count: count}, nil
}

// hasSender reports whether the shard sends for sender, wherever the order of a sender's transfers matters.
func (s Shard) hasSender(sender uint64) bool { return sender%uint64(s.Count) == uint64(s.Index) }

// divideCount returns the shard's part of totalCount wallets, and at least one of any.
func (s Shard) divideCount(totalCount int) int {
	return max((totalCount-s.Index+s.Count-1)/s.Count, min(totalCount, 1))
}

func (s Shard) divideRate(totalRate float64) float64 {
	switch {
	case s.LastFraction == 0 || s.Count == 1:
		return totalRate / float64(s.Count)
	case s.Index == s.Count-1:
		return totalRate * s.LastFraction
	default:
		return totalRate * (1 - s.LastFraction) / float64(s.Count-1)
	}
}

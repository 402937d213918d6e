// Package workload produces the transfers of a run, from a scenario's load phases or from a trace
// file. It uses no clock and no network: a workload is a function of its input and seed, and it is
// streamed in constant memory.
package workload

import (
	"fmt"
	"iter"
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
	// PhaseNames is indexed by Transfer.PhaseIndex. A phase without a name has "".
	PhaseNames []string
}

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
	IsOrdered   bool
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
}

// Shard is the part of a workload that one of Count load generators sends.
type Shard struct {
	Index, Count int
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

package ledger

import (
	"runtime"
	"slices"

	"github.com/proofrelay/proofrelay/internal/hashindex"
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// Reading a balance or a replay ID is a cache miss, and a large block has millions of them. They
// are therefore queued by address and run on all cores. Each shard covers a range of first address
// bytes, for which bank.Editor allows concurrent use. No result depends on shardCount.
const (
	shardCount   = 32
	idPrefixSize = 16
)

// credit is a queued addition to a balance.
type credit struct {
	key    bank.Key
	amount *protocol.Amount
}

// shard holds the queued work and the per-block state of one range of addresses.
type shard struct {
	credits []credit
	charges []charge
	// packetCount is the number of packets of execution.deliveries and execution.refunds that belong to this shard.
	packetCount int

	// chargedIDs detects a transaction that is repeated within the block: it has the same sender.
	chargedIDs hashindex.Index[[idPrefixSize]byte]
	// paymentKeys has the payment IDs that the block has used.
	paymentKeys hashindex.Index[paymentlog.Key]
	// closedChannelIDs detects a second close of a channel, which only its opener can send.
	closedChannelIDs hashindex.Index[uint64]
	lastChannel      channel.Channel
	hasLastChannel   bool
	// accountSequences has the next number of each account that used one in this block.
	accountSequences map[protocol.Address]uint64
	// The sums of the charged transactions.
	transferAmounts, settlementShares, validatorShares denomSums
}

func getShardIndex(address *protocol.Address) uint8 { return address[0] / (256 / shardCount) }

// shardOrder sorts the packets of one batch by shard.
type shardOrder struct {
	// The indexes of shard i are from bounds[i] to bounds[i+1].
	indexes []uint16
	bounds  [shardCount + 1]uint16
}

func newShardOrder(packetCount int, getAddress func(index int) *protocol.Address) shardOrder {
	order := shardOrder{indexes: make([]uint16, packetCount)}
	for index := range packetCount {
		order.bounds[getShardIndex(getAddress(index))+1]++
	}
	for shardIndex := range shardCount {
		order.bounds[shardIndex+1] += order.bounds[shardIndex]
	}
	nextPositions := order.bounds
	for index := range packetCount {
		position := &nextPositions[getShardIndex(getAddress(index))]
		order.indexes[*position] = uint16(index)
		*position++
	}
	return order
}

func (o *shardOrder) listIndexes(shardIndex int) []uint16 {
	return o.indexes[o.bounds[shardIndex]:o.bounds[shardIndex+1]]
}

func (e *execution) countQueuedPackets(order *shardOrder) {
	for shardIndex := range e.shards {
		e.shards[shardIndex].packetCount += len(order.listIndexes(shardIndex))
	}
}

func (e *execution) queueCredit(key bank.Key, amount *protocol.Amount) {
	shard := &e.shards[getShardIndex(&key.Address)]
	if len(shard.credits) == cap(shard.credits) {
		shard.credits = slices.Grow(shard.credits, len(shard.credits)) // append alone would allocate five times as much.
	}
	shard.credits = append(shard.credits, credit{key: key, amount: amount})
}

// runShards runs and empties the queues of every shard: first the credits, then the charges.
func (e *execution) runShards() {
	var busyIndexes []int
	for index := range e.shards {
		if shard := &e.shards[index]; shard.packetCount+len(shard.credits)+len(shard.charges) > 0 {
			busyIndexes = append(busyIndexes, index)
		}
	}
	parallel.ForEach(len(busyIndexes), func(index int) {
		shard := &e.shards[busyIndexes[index]]
		for deliveryIndex := range e.deliveries {
			e.deliveries[deliveryIndex].creditShard(e.balances, busyIndexes[index])
		}
		for _, tally := range e.refunds {
			tally.creditShard(e.balances, busyIndexes[index])
		}
		for _, credit := range shard.credits {
			e.balances.Credit(credit.key, *credit.amount)
		}
		shard.chargedIDs.Reserve(len(shard.charges))
		for chargeIndex, charge := range shard.charges {
			e.base.PrefetchSenders(chargeIndex, len(shard.charges), func(index int) *Transaction {
				return shard.charges[index].transaction
			})
			if err := e.chargeTransaction(shard, charge.transaction); err != nil {
				*charge.failure = err
			}
		}
		shard.credits = nil
		shard.charges = nil
		shard.packetCount = 0
	})
	e.deliveries = nil
	e.refunds = nil
}

// PrefetchSenders speeds up a loop that reads the senders' balances of count transactions, and that calls it
// before each index. getTransaction may return nil for a balance that the loop does not read.
func (s *State) PrefetchSenders(index, count int, getTransaction func(index int) *Transaction) {
	if index%bank.PrefetchCount != 0 {
		return
	}
	senders := make([]*protocol.Address, 0, bank.PrefetchCount)
	var sum uint64
	for end := min(index+bank.PrefetchCount, count); index < end; index++ {
		if transaction := getTransaction(index); transaction != nil {
			senders = append(senders, &transaction.Sender)
			// A Transaction spans three cache lines, and those of one shard are not adjacent.
			sum += uint64(transaction.ID[0]) + uint64(transaction.Kind) + transaction.timeoutHeight
		}
	}
	runtime.KeepAlive(sum)
	s.balances.PrefetchBalances(senders)
}

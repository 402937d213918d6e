package bank

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/protocol"
)

// A shard is the set of addresses with the same first byte: the unit of parallel work.
const (
	shardDepth = 8
	shardCount = 1 << shardDepth
)

// minAccountsPerBuildWorker is the size from which the halves of a subtree are built concurrently, so that
// addresses that were chosen to share a shard use all cores too.
const minAccountsPerBuildWorker = 1 << 15

// Builder builds a State from accounts in ascending address order. It hashes
// each finished shard in the background, so it needs little more memory than
// the result. It is not safe for concurrent use.
type Builder struct {
	denomCount   int
	subtrees     [shardCount]node
	workers      errgroup.Group
	records      balanceleaf.Bucket // the unfinished shard; empty only before the first account
	accountCount int                // in records
	lastAddress  protocol.Address

	balanceBuffer []Balance
	recordBuffer  balanceleaf.Bucket
}

// NewBuilder returns a Builder for a ledger with denomCount denoms, at most 256.
func NewBuilder(denomCount int) *Builder {
	builder := &Builder{denomCount: denomCount}
	builder.workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range builder.subtrees {
		builder.subtrees[index] = emptyLeaf
	}
	return builder
}

// AddAccount adds an account whose amounts are listed by denom index. Missing amounts are zero.
func (b *Builder) AddAccount(address protocol.Address, amounts []protocol.Amount) error {
	if len(amounts) > b.denomCount {
		return fmt.Errorf("account %x has %d amounts, but the ledger has %d denoms", address[:], len(amounts), b.denomCount)
	}
	b.balanceBuffer = b.balanceBuffer[:0]
	for index, amount := range amounts {
		b.balanceBuffer = append(b.balanceBuffer, Balance{DenomIndex: DenomIndex(index), Amount: amount})
	}
	b.recordBuffer = balanceleaf.AppendRecord(b.recordBuffer[:0], &address, b.balanceBuffer)
	return b.addRecords(b.recordBuffer)
}

func (b *Builder) addRecords(records balanceleaf.Bucket) error {
	for record := range records.Records() {
		address := record.Address()
		if b.accountCount > 0 && address.Compare(b.lastAddress) <= 0 {
			return fmt.Errorf("account %x is repeated or out of order after %x", address[:], b.lastAddress[:])
		}
		if address[0] != b.lastAddress[0] {
			b.finishShard()
		}
		b.records = append(b.records, record...)
		b.accountCount++
		b.lastAddress = *address
	}
	return nil
}

func (b *Builder) finishShard() {
	records := b.records
	accountCount := b.accountCount
	subtree := &b.subtrees[b.lastAddress[0]]
	b.records = make(balanceleaf.Bucket, 0, len(records)+len(records)/16)
	b.accountCount = 0
	b.workers.Go(func() error {
		*subtree = buildHashedSubtree(records, accountCount, shardDepth)
		return nil
	})
}

// Build returns the State, whose totals are all zero. The Builder must not be used afterwards.
func (b *Builder) Build() State {
	b.finishShard()
	_ = b.workers.Wait() // the workers return no error
	root := joinLevel(b.subtrees[:], 0)
	hashNewNodes(&root, 0)
	return State{root: &root, directory: buildDirectory(&root, new(directory)), totals: make([]Totals, b.denomCount)}
}

// joinLevel returns the common ancestor, at depth, of all subtrees of one level.
func joinLevel(subtrees []node, depth int) node {
	if len(subtrees) == 1 {
		return subtrees[0]
	}
	half := len(subtrees) / 2
	return joinSubtrees(joinLevel(subtrees[:half], depth+1), joinLevel(subtrees[half:], depth+1), depth)
}

// buildSubtree returns the subtree at depth for a copy of records, which holds
// accountCount addresses that agree on their first depth bits.
func buildSubtree(records balanceleaf.Bucket, accountCount, depth int) node {
	if accountCount <= balanceleaf.MaxAccounts {
		return newLeaf(slices.Clone(records), accountCount)
	}
	leftSize := 0
	leftCount := 0
	for record := range records.Records() {
		if balanceleaf.SelectSide(record.Address(), depth) == 1 {
			break
		}
		leftSize += len(record)
		leftCount++
	}
	if depth >= directoryDepth && (leftCount == 0 || leftCount == accountCount) {
		var last balanceleaf.Record
		for record := range records.Records() {
			last = record
		}
		return buildSubtree(records, accountCount, countCommonBits(balanceleaf.Record(records).Address(), last.Address()))
	}
	if accountCount < minAccountsPerBuildWorker {
		return joinSubtrees(
			buildSubtree(records[:leftSize], leftCount, depth+1),
			buildSubtree(records[leftSize:], accountCount-leftCount, depth+1),
			depth,
		)
	}
	var left node
	var worker sync.WaitGroup
	worker.Go(func() { left = buildHashedSubtree(records[:leftSize], leftCount, depth+1) })
	right := buildHashedSubtree(records[leftSize:], accountCount-leftCount, depth+1)
	worker.Wait()
	return joinSubtrees(left, right, depth)
}

func buildHashedSubtree(records balanceleaf.Bucket, accountCount, depth int) node {
	subtree := buildSubtree(records, accountCount, depth)
	hashNewNodes(&subtree, depth)
	return subtree
}

package bank

import (
	"fmt"
	"runtime"
	"slices"
	"sort"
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
	records      balanceleaf.Bucket // the unfinished shard
	accountCount int                // in records
	shardIndex   byte               // of records

	// base, unless nil, is the root of a trie whose equal subtrees the result shares.
	base *node

	// spareBuffers has the memory of finished shards. Clearing new memory would be a large part of the serial work.
	spareBuffers chan balanceleaf.Bucket
}

// NewBuilder returns a Builder for a ledger with denomCount denoms, at most 256.
func NewBuilder(denomCount int) *Builder {
	builder := &Builder{denomCount: denomCount, spareBuffers: make(chan balanceleaf.Bucket, shardCount)}
	builder.workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range builder.subtrees {
		builder.subtrees[index] = emptyLeaf
	}
	return builder
}

// AppendAccount appends the record of an account, whose amounts are listed by denom index, to records. An account
// without a balance has no record.
func AppendAccount(records []byte, address *protocol.Address, amounts []protocol.Amount) []byte {
	balances := make([]Balance, 0, 8)
	for index := range amounts {
		balances = append(balances, Balance{DenomIndex: DenomIndex(index), Amount: amounts[index]})
	}
	return balanceleaf.AppendRecord(records, address, balances)
}

// AddRecords adds the next accounts. It only assigns their records to shards, so Build reports most invalid ones.
// The Builder must not be used after an error.
func (b *Builder) AddRecords(records balanceleaf.Bucket) error {
	for rest := records; len(rest) > 0; b.accountCount++ {
		if !rest.StartsWithRecord() {
			return rest.Validate()
		}
		if shardIndex := rest[0]; shardIndex != b.shardIndex {
			if shardIndex < b.shardIndex {
				return fmt.Errorf("address %x is out of order", balanceleaf.Record(rest).Address()[:])
			}
			b.records = append(b.records, records[:len(records)-len(rest)]...)
			records = rest
			b.finishShard()
			b.shardIndex = shardIndex
		}
		_, rest = rest.CutRecord()
	}
	b.records = append(b.records, records...)
	return nil
}

func (b *Builder) finishShard() {
	records, accountCount, shardIndex := b.records, b.accountCount, b.shardIndex
	b.workers.Go(func() error {
		defer func() { b.spareBuffers <- records[:0] }()
		if err := records.Validate(); err != nil {
			return err
		}
		b.subtrees[shardIndex] = buildSubtree(records, accountCount, shardDepth)
		hashNewNodes(&b.subtrees[shardIndex], shardDepth)
		shareSubtrees(&b.subtrees[shardIndex], findShard(b.base, shardIndex))
		return nil
	})
	b.accountCount = 0
	select {
	case b.records = <-b.spareBuffers:
	default:
		b.records = make(balanceleaf.Bucket, 0, len(records)+len(records)/16)
	}
}

// findShard returns the subtree of a shard, or nil if root is nil or has a leaf above it.
func findShard(root *node, shardIndex byte) *node {
	for range shardDepth {
		if root == nil || root.isLeaf() {
			return nil
		}
		root = root.selectChild(&protocol.Address{shardIndex})
	}
	return root
}

// shareSubtrees replaces each subtree of built, which no State uses yet, with that of base if they are equal. The two
// are at the same depth, and base may be nil.
func shareSubtrees(built, base *node) {
	switch {
	case base == nil:
	case built.hash == base.hash:
		*built = *base
	case !built.isLeaf() && !base.isLeaf() && built.branchDepth() == base.branchDepth():
		shareSubtrees(&built.children()[0], &base.children()[0])
		shareSubtrees(&built.children()[1], &base.children()[1])
	}
}

// Build returns the State, whose totals are all zero. The Builder must not be used afterwards.
func (b *Builder) Build() (State, error) {
	b.finishShard()
	if err := b.workers.Wait(); err != nil {
		return State{}, err
	}
	root := joinLevel(b.subtrees[:], 0)
	hashNewNodes(&root, 0)
	return State{root: &root, directory: buildDirectory(&root, new(directory)), totals: make([]Totals, b.denomCount)}, nil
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
	offsets := make([]int, accountCount+1)
	for index := range accountCount {
		offsets[index+1] = offsets[index] + records[offsets[index]:].GetFirstRecordSize()
	}
	return buildRange(records, offsets, depth)
}

// buildRange is buildSubtree for a part of records. offsets has the start of each of its records, and then its end.
func buildRange(records balanceleaf.Bucket, offsets []int, depth int) node {
	accountCount := len(offsets) - 1
	if accountCount <= balanceleaf.MaxAccounts {
		return newLeaf(slices.Clone(records[offsets[0]:offsets[accountCount]]), accountCount)
	}
	getAddress := func(index int) *protocol.Address { return balanceleaf.Record(records[offsets[index]:]).Address() }
	leftCount := sort.Search(accountCount, func(index int) bool { return balanceleaf.SelectSide(getAddress(index), depth) == 1 })
	if depth >= directoryDepth && (leftCount == 0 || leftCount == accountCount) {
		return buildRange(records, offsets, countCommonBits(getAddress(0), getAddress(accountCount-1)))
	}
	leftOffsets, rightOffsets := offsets[:leftCount+1], offsets[leftCount:]
	if accountCount < minAccountsPerBuildWorker {
		return joinSubtrees(buildRange(records, leftOffsets, depth+1), buildRange(records, rightOffsets, depth+1), depth)
	}
	var children [2]node
	buildChild := func(side int, offsets []int) {
		children[side] = buildRange(records, offsets, depth+1)
		hashNewNodes(&children[side], depth+1)
	}
	var worker sync.WaitGroup
	worker.Go(func() { buildChild(0, leftOffsets) })
	buildChild(1, rightOffsets)
	worker.Wait()
	return joinSubtrees(children[0], children[1], depth)
}

package layout

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/protocol"
)

// A balance snapshot holds every account after one block. It cuts the balance trie into subtrees, called chunks, so that a
// reader verifies one account from the index and one chunk. The accounts file has the chunks' records in address order.
// The index has each chunk's depth, size and hash. The depths determine the shape of the trie above the chunks, and so
// each chunk's address prefix and the root.

// The files of balance snapshots, and their limits.
const (
	// BalanceDirectory has the balance snapshots.
	BalanceDirectory = "balances"
	// AccountsSuffix and IndexSuffix end the names of a snapshot's two files.
	AccountsSuffix = ".accounts"
	IndexSuffix    = ".index"
	// MaxBalanceIndexSize allows about five billion accounts.
	MaxBalanceIndexSize = 64 << 20
	// balancePeriod is short enough that every calendar month has a snapshot, even if a tenth of the slots is missed.
	balancePeriod = 25 * 24 * time.Hour

	balanceIndexFormat = "PRB1"
	chunkEntrySize     = 1 + 4 + protocol.HashSize
	maxChunkAccounts   = 4096
	maxChunkSize       = maxChunkAccounts / balanceleaf.MaxAccounts * balanceleaf.MaxSize
)

// GetBalancePeriod returns the number of the period that has height. An archive has one snapshot of each period but the 0th.
func GetBalancePeriod(schedule protocol.Schedule, height uint64) uint64 {
	return height / max(schedule.CountBlocks(balancePeriod), 1)
}

// FormatBalancesName returns the name of a file of the snapshot at height.
func FormatBalancesName(height uint64, suffix string) string {
	return fmt.Sprintf("%s/%012d%s", BalanceDirectory, height, suffix)
}

// subtree is the addresses whose first depth bits are those of lowest.
type subtree struct {
	lowest protocol.Address
	depth  int
}

func (s *subtree) hasAddress(address *protocol.Address) bool {
	byteCount := s.depth / 8
	return bytes.Equal(s.lowest[:byteCount], address[:byteCount]) &&
		(s.depth%8 == 0 || (s.lowest[byteCount]^address[byteCount])>>(8-s.depth%8) == 0)
}

// advance makes s the largest subtree that follows it. After the last one, depth is 0.
func (s *subtree) advance() {
	for ; s.depth > 0; s.depth-- {
		level := s.depth - 1
		if s.lowest[level/8] ^= 0x80 >> (level % 8); balanceleaf.SelectSide(&s.lowest, level) == 1 {
			return
		}
	}
}

// hashSubtree returns the hash of the subtree at depth that has exactly records, which are canonical and in ascending order.
func hashSubtree(records []balanceleaf.Record, depth int) protocol.Hash {
	// Only the records of a forged chunk, which lack a common prefix, can reach the maximum depth undivided.
	if len(records) <= balanceleaf.MaxAccounts || depth == balanceleaf.MaxDepth {
		return balanceleaf.Bucket(slices.Concat(records...)).Hash()
	}
	leftCount := sort.Search(len(records), func(index int) bool { return balanceleaf.SelectSide(records[index].Address(), depth) == 1 })
	left, right := hashSubtree(records[:leftCount], depth+1), hashSubtree(records[leftCount:], depth+1)
	return balanceleaf.HashChildren(&left, &right)
}

// WriteBalances writes the accounts file to output, and returns the index. accounts must be in address order.
func WriteBalances(output io.Writer, accounts iter.Seq2[protocol.Address, []balanceleaf.Balance]) (index []byte, _ error) {
	index = []byte(balanceIndexFormat)
	var next subtree
	var pending balanceleaf.Bucket
	var records []balanceleaf.Record
	pendingCount := 0
	writeChunk := func() error {
		records = slices.AppendSeq(records[:0], pending.Records())
		for len(records) > maxChunkAccounts && next.hasAddress(records[maxChunkAccounts].Address()) {
			next.depth++
		}
		recordCount, size := 0, 0
		for ; recordCount < len(records) && next.hasAddress(records[recordCount].Address()); recordCount++ {
			size += len(records[recordCount])
		}
		hash := hashSubtree(records[:recordCount], next.depth)
		index = append(binary.BigEndian.AppendUint32(append(index, byte(next.depth)), uint32(size)), hash[:]...)
		next.advance()
		_, err := output.Write(pending[:size])
		pending, pendingCount = append(pending[:0], pending[size:]...), pendingCount-recordCount
		return err
	}
	for address, balances := range accounts {
		pending = balanceleaf.AppendRecord(pending, &address, balances)
		for pendingCount++; pendingCount > maxChunkAccounts; {
			if err := writeChunk(); err != nil {
				return nil, err
			}
		}
	}
	for {
		if err := writeChunk(); err != nil || next.depth == 0 {
			return index, err
		}
	}
}

// BalanceChunk is a verified entry of a snapshot's index.
type BalanceChunk struct {
	// Offset and Size locate its records in the accounts file.
	Offset, Size int64
	subtree
	hash protocol.Hash
}

// BalanceIndex has chunks in address order, which cover all addresses.
type BalanceIndex []BalanceChunk

// DecodeBalanceIndex verifies encoded against balancesRoot.
func DecodeBalanceIndex(encoded []byte, balancesRoot protocol.Hash) (chunks BalanceIndex, _ error) {
	entries, hasFormat := bytes.CutPrefix(encoded, []byte(balanceIndexFormat))
	if !hasFormat || len(entries)%chunkEntrySize != 0 {
		return nil, fmt.Errorf("%w: expected %q and whole entries", ErrMalformed, balanceIndexFormat)
	}
	var next subtree
	var offset int64
	var readSubtree func(depth int) (protocol.Hash, error)
	readSubtree = func(depth int) (protocol.Hash, error) {
		if len(entries) == 0 || int(entries[0]) < depth || entries[0] > balanceleaf.MaxDepth || binary.BigEndian.Uint32(entries[1:]) > maxChunkSize {
			return protocol.Hash{}, fmt.Errorf("%w: entry %d is missing or invalid", ErrMalformed, len(chunks))
		}
		if int(entries[0]) > depth {
			left, err := readSubtree(depth + 1)
			if err != nil {
				return left, err
			}
			right, err := readSubtree(depth + 1)
			return balanceleaf.HashChildren(&left, &right), err
		}
		next.depth = depth
		chunk := BalanceChunk{Offset: offset, Size: int64(binary.BigEndian.Uint32(entries[1:])), subtree: next, hash: protocol.Hash(entries[5:])}
		chunks, entries, offset = append(chunks, chunk), entries[chunkEntrySize:], offset+chunk.Size
		next.advance()
		return chunk.hash, nil
	}
	root, err := readSubtree(0)
	if err == nil && (root != balancesRoot || len(entries) > 0) {
		err = fmt.Errorf("%w: the entries do not match balances_root %s", ErrMalformed, balancesRoot)
	}
	if err != nil {
		return nil, err
	}
	return chunks, nil
}

// FindChunk returns the index of the only chunk that can have address.
func (x BalanceIndex) FindChunk(address protocol.Address) int {
	return sort.Search(len(x), func(index int) bool { return x[index].lowest.Compare(address) > 0 }) - 1
}

// VerifyRecords fails unless records are exactly the accounts of c.
func (c *BalanceChunk) VerifyRecords(records balanceleaf.Bucket) error {
	if int64(len(records)) != c.Size || records.Validate() != nil || hashSubtree(slices.Collect(records.Records()), c.depth) != c.hash {
		return fmt.Errorf("%w: the %d bytes at offset %d do not match the index", ErrMalformed, c.Size, c.Offset)
	}
	return nil
}

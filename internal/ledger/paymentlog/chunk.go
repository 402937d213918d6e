package paymentlog

import "github.com/proofrelay/proofrelay/protocol"

// ChunkRecordCount is the number of records in each chunk of a log but the last, in files and between peers.
const ChunkRecordCount = 1 << 17

// Range is Count consecutive records, of which the first has the position First. Positions start at 0.
type Range struct{ First, Count uint64 }

// Chunk is the running hash before some consecutive records, followed by those records. A reader that knows the hash
// after them verifies the whole chunk, and so learns the hash after the previous chunk.
type Chunk []byte

// NewChunk returns a chunk without records.
func NewChunk(startHash protocol.Hash) Chunk { return startHash[:] }

// ComputeChunkSize returns the length of a chunk of recordCount records.
func ComputeChunkSize(recordCount uint64) int { return protocol.HashSize + int(recordCount)*RecordSize }

// AppendRecord returns c with one more record, as append does.
func (c Chunk) AppendRecord(record Record) Chunk { return append(c, record[:]...) }

// CountRecords returns the number of records.
func (c Chunk) CountRecords() uint64 { return uint64(len(c)-protocol.HashSize) / RecordSize }

// GetRecord returns the record at index, which is below CountRecords.
func (c Chunk) GetRecord(index uint64) *Record { return (*Record)(c[ComputeChunkSize(index):]) }

// GetStartHash returns the running hash before the first record.
func (c Chunk) GetStartHash() protocol.Hash { return protocol.Hash(c) }

// ComputeEndHash returns the running hash after the last record.
func (c Chunk) ComputeEndHash() protocol.Hash {
	head := Head{Hash: c.GetStartHash()}
	for index := range c.CountRecords() {
		head = head.Extend([]Record{*c.GetRecord(index)})
	}
	return head.Hash
}

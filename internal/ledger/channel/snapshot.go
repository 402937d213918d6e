package channel

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/internal/ledger/statetree"
	"github.com/proofrelay/proofrelay/protocol"
)

// WriteSnapshot writes the protocol, channel and batch trees, then the body of each batch prefixed
// with its size as a big-endian uint32. The enclosing file carries the format version.
func (s *State) WriteSnapshot(writer io.Writer) error {
	for _, writeTree := range []func(io.Writer) error{s.provable.WriteSnapshot, s.records.WriteSnapshot, s.batches.WriteSnapshot} {
		if err := writeTree(writer); err != nil {
			return err
		}
	}
	for _, batch := range s.batches.All() {
		if err := binary.Write(writer, binary.BigEndian, uint32(len(batch.Body))); err != nil {
			return err
		}
		if _, err := writer.Write(batch.Body); err != nil {
			return err
		}
	}
	return nil
}

// batchOverheadBytes exceeds what a snapshot has for a batch besides its body: the header, the bitmap and the commitment.
const batchOverheadBytes = 384

// EstimateBatchBytes returns about the size of the unsettled outgoing batches in a snapshot. It takes time per batch.
func (s *State) EstimateBatchBytes() (byteCount uint64) {
	for _, batch := range s.batches.All() {
		byteCount += batchOverheadBytes + uint64(len(batch.Body))
	}
	return byteCount
}

// ReadSnapshot consumes exactly the bytes that WriteSnapshot wrote, and recomputes the root from
// them and hostDigest. The caller must compare that root with a trusted one before any other use.
func ReadSnapshot(reader io.Reader, hostDigest protocol.Hash) (*State, error) {
	var state State
	var err error
	if state.provable, err = statetree.ReadSnapshot(reader, statetree.DecodeBytes); err != nil {
		return nil, fmt.Errorf("protocol tree: %w", err)
	}
	if state.records, err = statetree.ReadSnapshot(reader, validateRecord); err != nil {
		return nil, fmt.Errorf("channels: %w", err)
	}
	if state.batches, err = statetree.ReadSnapshot(reader, decodeBatch); err != nil {
		return nil, fmt.Errorf("batches: %w", err)
	}
	for _, batch := range state.batches.All() {
		if err := batch.readBody(reader); err != nil {
			return nil, fmt.Errorf("body of stream %d, batch %d: %w", batch.StreamID, batch.BatchIndex, err)
		}
		state.counts.Commitments++
		state.counts.Packets += batch.PacketCount
	}
	for range state.provable.Prefix([]byte{protocol.KeyPrefixReceipt}) {
		state.counts.Receipts++
	}
	if err := state.loadCounters(); err != nil {
		return nil, err
	}
	// Commit writes this key, and would panic if the tree had an extension of it instead.
	if _, found := state.provable.Get(internalKey); !found {
		return nil, fmt.Errorf("protocol tree has no key %x", internalKey)
	}
	state.rebuildClosedIndex()
	recomputed := state.Edit().Commit(hostDigest)
	if recomputed.Root() != state.Root() {
		return nil, newDigestMismatchError(state.Root())
	}
	return recomputed, nil
}

func validateRecord(_, encoded []byte) (statetree.Bytes, error) {
	_, err := decodeRecord(encoded)
	return encoded, err
}

// decodeBatch returns a batch that lacks the fields that readBody sets.
func decodeBatch(_, encoded []byte) (*Batch, error) {
	reader := protocol.NewReader(encoded)
	batch := &Batch{BatchHeader: reader.ReadBatchHeader()}
	batch.Settled = reader.ReadBitmap("settled", batch.PacketCount)
	if reader.Len() > 0 {
		batch.compactedDigest = reader.ReadHash("compacted_digest")
	}
	return batch, reader.Finish()
}

func (b *Batch) readBody(reader io.Reader) error {
	var size uint32
	if err := binary.Read(reader, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > protocol.MaxBatchBodySize {
		return fmt.Errorf("size %d exceeds the limit of %d", size, protocol.MaxBatchBodySize)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(reader, body); err != nil {
		return err
	}
	if b.IsCompacted() {
		if digest := protocol.HashBytes(body); digest != b.compactedDigest {
			return fmt.Errorf("unsettled packets have digest %s, expected %s", digest, b.compactedDigest)
		}
		b.Body = body
		return nil
	}
	packets, err := b.DecodePackets(body)
	if err != nil {
		return err
	}
	rebuilt := newBatch(b.BatchHeader, func(index int) protocol.Packet { return packets[index] })
	if rebuilt.PacketsRoot != b.PacketsRoot {
		return fmt.Errorf("packets have root %s, but packets_root is %s", rebuilt.PacketsRoot, b.PacketsRoot)
	}
	b.Body = rebuilt.Body
	b.Layout = rebuilt.Layout
	b.Fees = rebuilt.Fees
	return nil
}

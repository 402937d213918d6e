package protocol

import (
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/batchhash"
)

// Trailer.EventsRoot proves that a list of events is complete, at the cost of all their hashes and of
// whole bodies. Trailer.EntriesRoot is a second tree over the same events that proves one payment:
//
//	entries_root = MerkleRoot(kind || MerkleRoot(entries of the event), for each event)
//
// The entries of a TransactionsIncluded, a SendsExecuted, a PaymentsRecorded, a SettlementsPaid or a RootsVerified
// are its list elements. A BatchSent or a BatchReceived has one entry, its body without the packets, which PacketsRoot
// binds. Any other event has one entry, its body.

// MaxEntrySize bounds the entries that an EntryProof can hold.
const MaxEntrySize = 1024

// entryScanner is implemented by the events whose only entry is not their body.
type entryScanner interface {
	// scanEntries may reuse entry between calls of visit.
	scanEntries(visit func(entry []byte))
}

func scanEntries(event Event, visit func(entry []byte)) {
	if scanner, ok := event.(entryScanner); ok {
		scanner.scanEntries(visit)
	} else {
		visit(event.encodeBody())
	}
}

// encodeList returns the count of elements, followed by each.
func encodeList[E any](elements []E, minElementSize int, appendElement func([]byte, *E) []byte) []byte {
	buffer := AppendUvarint(make([]byte, 0, 2+minElementSize*len(elements)), uint64(len(elements)))
	for index := range elements {
		buffer = appendElement(buffer, &elements[index])
	}
	return buffer
}

// scanList visits the encoding of each of elements.
func scanList[E any](elements []E, appendElement func([]byte, *E) []byte, visit func(entry []byte)) {
	var entry []byte
	for index := range elements {
		entry = appendElement(entry[:0], &elements[index])
		visit(entry)
	}
}

// HashEventEntries returns the leaf hash of event under Trailer.EntriesRoot. Events are independent,
// so a caller may hash them in parallel and pass the results to ComputeMerkleRoot.
func HashEventEntries(event Event) Hash {
	return hashEventLeaf(event.Kind(), ComputeLeavesRoot(func(visit func([]byte)) { scanEntries(event, visit) }))
}

// ComputeEntriesRoot returns Trailer.EntriesRoot for all events of a block.
func ComputeEntriesRoot(events []Event) Hash {
	leafHashes := make([]Hash, len(events))
	for index, event := range events {
		leafHashes[index] = HashEventEntries(event)
	}
	return ComputeMerkleRoot(leafHashes)
}

// LeafTree is a Merkle tree with its encoded leaves: the entries of an event, or the packets of a
// batch. It is immutable.
type LeafTree struct {
	encoded []byte
	// Leaf i is encoded[offsets[i]:offsets[i+1]].
	offsets []uint32
	tree    MerkleTree
}

// leafPool holds the working memory of buildLeafTree, which cannot know the size of the leaves in advance.
var leafPool = sync.Pool{New: func() any { return new(LeafTree) }}

func buildLeafTree(scanLeaves func(visit func(leaf []byte))) *LeafTree {
	scratch := leafPool.Get().(*LeafTree)
	defer leafPool.Put(scratch)
	scratch.encoded, scratch.offsets = scratch.encoded[:0], append(scratch.offsets[:0], 0)
	scanLeaves(func(leaf []byte) {
		scratch.encoded = append(scratch.encoded, leaf...)
		scratch.offsets = append(scratch.offsets, uint32(len(scratch.encoded)))
	})
	built := &LeafTree{encoded: slices.Clone(scratch.encoded), offsets: slices.Clone(scratch.offsets)}
	leafHashes := make([]Hash, built.Len())
	batch := batchhash.SHA256.StartBatch()
	for index := range leafHashes {
		batch.AddMessage(leafHashes[index][:], []byte{0}, built.encoded[built.offsets[index]:built.offsets[index+1]])
	}
	batch.Finish()
	built.tree = NewMerkleTree(leafHashes)
	return built
}

// BuildEntryTree returns the tree over the entries of event.
func BuildEntryTree(event Event) *LeafTree {
	return buildLeafTree(func(visit func([]byte)) { scanEntries(event, visit) })
}

// BuildPacketTree returns the tree over the packets that ScanPackets visits.
func (h *BatchHeader) BuildPacketTree(body []byte) (tree *LeafTree, err error) {
	tree = buildLeafTree(func(visit func([]byte)) {
		err = h.ScanPackets(body, func(_ int, _ Packet, encoded []byte) { visit(encoded) })
	})
	if err != nil {
		return nil, err
	}
	return tree, nil
}

// Len returns the number of leaves.
func (t *LeafTree) Len() int { return len(t.offsets) - 1 }

// Size returns the approximate bytes of memory that t occupies.
func (t *LeafTree) Size() int { return cap(t.encoded) + t.Len()*(4+2*HashSize) }

// ProveLeaf returns the leaf at index, which must be less than Len, with its path.
func (t *LeafTree) ProveLeaf(index int) LeafProof {
	end := t.offsets[index+1]
	return LeafProof{Leaf: t.encoded[t.offsets[index]:end:end], Path: t.tree.BuildPath(index)}
}

// LeafProof is one leaf of a LeafTree with its path.
type LeafProof struct {
	Leaf []byte
	Path MerklePath
}

// AppendLeafProof appends the encoding of proof.
func AppendLeafProof(buffer []byte, proof LeafProof) []byte {
	return appendMerklePath(AppendBytes(buffer, proof.Leaf), proof.Path)
}

// ReadLeafProof reads the encoding of AppendLeafProof.
func (r *Reader) ReadLeafProof(field string) LeafProof {
	return LeafProof{Leaf: r.ReadBytes(field, MaxEntrySize), Path: r.readMerklePath(field)}
}

// VerifyPacket returns the packet that proof shows at packetIndex of the batch.
func (h *BatchHeader) VerifyPacket(packetIndex int, proof LeafProof) (Packet, error) {
	root, ok := proof.Path.ComputeRoot(HashLeaf(proof.Leaf))
	if !ok || root != h.PacketsRoot || proof.Path.Index != uint64(packetIndex) || proof.Path.LeafCount != uint64(h.PacketCount) {
		return Packet{}, Rejectf(CodeInvalidField, "packet_index", packetIndex, "the path does not lead to packets_root")
	}
	reader := NewReader(proof.Leaf)
	packet := h.readPacket(reader, packetIndex)
	return packet, reader.Finish()
}

// EntryProof shows one entry of one event under Trailer.EntriesRoot.
type EntryProof struct {
	Kind  EventKind
	Entry LeafProof
	// EventPath is from the MerkleTree over HashEventEntries of the block's events.
	EventPath MerklePath
}

// AppendEntryProof appends the encoding of proof.
func AppendEntryProof(buffer []byte, proof EntryProof) []byte {
	return appendMerklePath(AppendLeafProof(append(buffer, byte(proof.Kind)), proof.Entry), proof.EventPath)
}

// ReadEntryProof reads the encoding of AppendEntryProof.
func (r *Reader) ReadEntryProof(field string) EntryProof {
	return EntryProof{Kind: EventKind(r.ReadUint8(field)), Entry: r.ReadLeafProof(field), EventPath: r.readMerklePath(field)}
}

// Verify checks p under entriesRoot, which must come from a verified header. It returns an event of
// p.Kind that holds only the proven entry: one list element, or a batch event without packets.
func (p EntryProof) Verify(entriesRoot Hash) (Event, error) {
	eventDigest, isEntryPathValid := p.Entry.Path.ComputeRoot(HashLeaf(p.Entry.Leaf))
	root, isEventPathValid := p.EventPath.ComputeRoot(hashEventLeaf(p.Kind, eventDigest))
	if !isEntryPathValid || !isEventPathValid || root != entriesRoot {
		return nil, Rejectf(CodeInvalidField, "event_kind", p.Kind, "the path does not lead to entries_root")
	}
	reader := NewReader(p.Entry.Leaf)
	var event Event
	switch p.Kind {
	case EventTransactionsIncluded:
		event = &TransactionsIncluded{Detailed: true, Transactions: []IncludedTransaction{reader.readDetailedInclusion()}}
	case EventSendsExecuted:
		event = &SendsExecuted{Sends: []ExecutedSend{reader.readExecutedSend()}}
	case EventPaymentsRecorded:
		event = &PaymentsRecorded{Payments: []RecordedPayment{reader.readRecordedPayment()}}
	case EventSettlementsPaid:
		event = &SettlementsPaid{Payments: []SettlementPayment{reader.readSettlementPayment()}}
	case EventRootsVerified:
		event = &RootsVerified{Roots: []VerifiedRoot{reader.readVerifiedRoot()}}
	case EventBatchSent:
		event = &BatchSent{Batch: reader.ReadBatchHeader()}
	case EventBatchReceived:
		received := new(BatchReceived)
		received.readEntry(reader)
		event = received
	default:
		return DecodeEvent(p.Kind, p.Entry.Leaf)
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return event, nil
}

package channel

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/statetree"
	"github.com/proofrelay/proofrelay/protocol"
)

// internalKey holds, in the protocol tree, the digest of all state that is not provable by itself.
// It also keeps that tree from being empty, where no absence could be proven.
var internalKey = protocol.BuildStateKey(protocol.KeyPrefixInternal)

// LiveCounts counts the entries that belong to batches in flight.
type LiveCounts struct {
	Commitments int
	Packets     int
	Receipts    int
}

type getter[V any] interface {
	Get(key []byte) (V, bool)
}

// View implements the read operations that State and Editor share.
type View struct {
	provableEntries getter[statetree.Bytes]
	settingsEntries getter[Settings]
	batchEntries    getter[*Batch]
}

// State is the immutable state of all channel ends of one ledger. It is safe for concurrent use.
type State struct {
	View
	provable statetree.Tree[statetree.Bytes] // the protocol tree
	settings statetree.Tree[Settings]        // by send state key
	batches  statetree.Tree[*Batch]          // by commitment key
	counts   LiveCounts
}

// Root returns the root of the protocol tree.
func (s *State) Root() protocol.Hash { return s.provable.Root() }

// LiveCounts returns the number of entries in flight.
func (s *State) LiveCounts() LiveCounts { return s.counts }

// ProveKey returns the value of key in the protocol tree, or nil if it is absent, and the encoded
// ICS-23 proof of either.
func (s *State) ProveKey(key []byte) (value, encodedProof []byte, err error) {
	proof, err := s.provable.Prove(key)
	if err != nil {
		return nil, nil, err
	}
	value, _ = s.provable.Get(key)
	encodedProof, err = proof.Marshal()
	return value, encodedProof, err
}

// Channels iterates over the outgoing channels, starting at firstChannelID.
func (s *State) Channels(firstChannelID uint64) iter.Seq[Channel] {
	return func(yield func(Channel) bool) {
		for channelID := firstChannelID; ; channelID++ {
			if channel, found := s.GetChannel(channelID); !found || !yield(channel) {
				return
			}
		}
	}
}

// Batches iterates over the outgoing batches in flight by channel and index, starting at start.
func (s *State) Batches(start protocol.BatchID) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		for _, batch := range s.batches.Range(protocol.BuildCommitmentKey(start), nil) {
			if !yield(batch) {
				return
			}
		}
	}
}

// Receipts iterates over the unpruned receipts by channel and index, starting at start.
func (s *State) Receipts(start protocol.BatchID) iter.Seq2[protocol.BatchID, protocol.Bitmap] {
	return func(yield func(protocol.BatchID, protocol.Bitmap) bool) {
		for key, credited := range s.provable.Range(protocol.BuildReceiptKey(start), []byte{protocol.KeyPrefixReceipt + 1}) {
			id := protocol.BatchID{StreamID: binary.BigEndian.Uint64(key[1:]), BatchIndex: binary.BigEndian.Uint64(key[9:])}
			if !yield(id, protocol.Bitmap(credited)) {
				return
			}
		}
	}
}

// Editor accumulates the changes of one block, and its reads see them. It is not safe for
// concurrent use. Dropping it leaves no trace in the State it came from.
type Editor struct {
	View
	provable *statetree.Editor[statetree.Bytes]
	settings *statetree.Editor[Settings]
	batches  *statetree.Editor[*Batch]
	counts   LiveCounts
	outboxes map[uint64]*outbox // by channel ID
}

// NewGenesisEditor returns an Editor with only the unordered channel 0.
func NewGenesisEditor() *Editor {
	editor := new(State).Edit()
	editor.OpenChannel(Settings{})
	return editor
}

// Edit returns an Editor whose contents start as those of s.
func (s *State) Edit() *Editor {
	editor := &Editor{
		provable: s.provable.Edit(),
		settings: s.settings.Edit(),
		batches:  s.batches.Edit(),
		counts:   s.counts,
		outboxes: map[uint64]*outbox{},
	}
	editor.View = View{provableEntries: editor.provable, settingsEntries: editor.settings, batchEntries: editor.batches}
	return editor
}

// Commit returns the resulting State. Its root also covers hostDigest, the digest of the rest of
// the ledger's state. Packets must have been sealed with SealBatches.
func (e *Editor) Commit(hostDigest protocol.Hash) *State {
	state := &State{settings: e.settings.Commit(), batches: e.batches.Commit(), counts: e.counts}
	settingsRoot, batchesRoot := state.settings.Root(), state.batches.Root()
	digest := protocol.HashBytes(slices.Concat([]byte("PRC1"), settingsRoot[:], batchesRoot[:], hostDigest[:]))
	e.provable.Set(internalKey, digest[:])
	state.provable = e.provable.Commit()
	state.View = View{provableEntries: &state.provable, settingsEntries: &state.settings, batchEntries: &state.batches}
	return state
}

package channel

import (
	"encoding/binary"
	"iter"
	"slices"
	"sync"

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
	Range(start, end []byte) iter.Seq2[[]byte, V]
}

// View implements the read operations that State and Editor share.
type View struct {
	provableEntries getter[statetree.Bytes]
	recordEntries   getter[statetree.Bytes]
	batchEntries    getter[*Batch]
	closedEntries   getter[statetree.Bytes]
	counters        *counters
	// changedChannels overrides the trees, by channel ID. It is nil in a State.
	changedChannels map[uint64]*Channel
	// changedEnds does the same for the destination's ends. A deleted one is zero.
	changedEnds map[uint64]protocol.ChannelEnd
}

// GetEntry returns the value of key in the protocol tree, or nil.
func (v View) GetEntry(key []byte) []byte {
	value, _ := v.provableEntries.Get(key)
	return value
}

// State is the immutable state of all channel ends of one ledger. It is safe for concurrent use.
type State struct {
	View
	provable statetree.Tree[statetree.Bytes] // the protocol tree
	records  statetree.Tree[statetree.Bytes] // by buildRecordKey
	batches  statetree.Tree[*Batch]          // by commitment key
	closed   statetree.Tree[statetree.Bytes] // by channel key; see GetClosedAt
	counts   LiveCounts
	// defaultChannel is the decoded channel 0, which admission reads for most transfers. It may be nil.
	defaultChannel *Channel
}

// GetChannel is View.GetChannel without a search for channel 0.
func (s *State) GetChannel(channelID uint64) (channel Channel, found bool) {
	if channelID == 0 && s.defaultChannel != nil {
		return *s.defaultChannel, true
	}
	return s.View.GetChannel(channelID)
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
		for key := range s.records.Range(buildRecordKey(firstChannelID), nil) {
			if channel, _ := s.GetChannel(binary.BigEndian.Uint64(key[1:])); !yield(channel) {
				return
			}
		}
	}
}

// Streams iterates over the send states of the outgoing streams, starting at firstStreamID.
func (s *State) Streams(firstStreamID uint64) iter.Seq2[uint64, protocol.SendState] {
	return func(yield func(uint64, protocol.SendState) bool) {
		for key := range s.provable.Range(protocol.BuildSendStateKey(firstStreamID), []byte{protocol.KeyPrefixSendState + 1}) {
			streamID := binary.BigEndian.Uint64(key[1:])
			if state, _ := s.GetSendState(streamID); !yield(streamID, state) {
				return
			}
		}
	}
}

// Batches iterates over the outgoing batches in flight by stream and index, starting at start.
func (s *State) Batches(start protocol.BatchID) iter.Seq[*Batch] { return s.BatchesSince(start, 0) }

// BatchesSince is Batches without those below minSourceHeight, whose packets it does not parse.
func (s *State) BatchesSince(start protocol.BatchID, minSourceHeight uint64) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		for _, batch := range s.batches.Range(protocol.BuildCommitmentKey(start), nil) {
			if batch.SourceHeight >= minSourceHeight && !yield(restoreLayout(batch)) {
				return
			}
		}
	}
}

// Receipts iterates over the unpruned receipts by stream and index, starting at start.
func (s *State) Receipts(start protocol.BatchID) iter.Seq2[protocol.BatchID, protocol.Receipt] {
	return func(yield func(protocol.BatchID, protocol.Receipt) bool) {
		for key := range s.provable.Range(protocol.BuildReceiptKey(start), []byte{protocol.KeyPrefixReceipt + 1}) {
			id := protocol.BatchID{StreamID: binary.BigEndian.Uint64(key[1:]), BatchIndex: binary.BigEndian.Uint64(key[9:])}
			if receipt, _ := s.GetReceipt(id); !yield(id, receipt) {
				return
			}
		}
	}
}

// Editor accumulates the changes of one block, and its reads see them. It is not safe for
// concurrent use. Dropping it leaves no trace in the State it came from.
type Editor struct {
	View
	// Version is that of the block. The caller sets it before it changes a batch or a receipt.
	Version protocol.Version

	provable *statetree.Editor[statetree.Bytes]
	records  *statetree.Editor[statetree.Bytes]
	batches  *statetree.Editor[*Batch]
	closed   *statetree.Editor[statetree.Bytes]
	counts   LiveCounts
	unsealed map[uint64][]*unsealedBatch // by stream ID
	changes  []protocol.ChannelChange
}

// NewGenesisEditor returns an Editor of version 1 with only the unordered channel 0.
func NewGenesisEditor() *Editor {
	editor := (&State{View: View{counters: new(counters)}}).Edit()
	editor.OpenChannel(Settings{}, Cause{})
	return editor
}

// Edit returns an Editor whose contents start as those of s.
func (s *State) Edit() *Editor {
	editor := &Editor{
		provable: s.provable.Edit(),
		records:  s.records.Edit(),
		batches:  s.batches.Edit(),
		closed:   s.closed.Edit(),
		counts:   s.counts,
		unsealed: map[uint64][]*unsealedBatch{},
	}
	editor.View = View{
		provableEntries: editor.provable,
		recordEntries:   editor.records,
		batchEntries:    editor.batches,
		closedEntries:   editor.closed,
		counters:        new(*s.counters),
		changedChannels: map[uint64]*Channel{},
		changedEnds:     map[uint64]protocol.ChannelEnd{},
	}
	return editor
}

// SetEntry writes to the protocol tree under a key that belongs to the caller and not to this package.
func (e *Editor) SetEntry(key, value []byte) { e.provable.Set(key, value) }

// Commit returns the resulting State. Its root also covers hostDigest, the digest of the rest of
// the ledger's state. Packets must have been sealed with SealBatches.
func (e *Editor) Commit(hostDigest protocol.Hash) *State {
	// The protocol tree needs the roots of the other two, but all its other paths can be hashed meanwhile.
	var hashing sync.WaitGroup
	hashing.Go(func() { e.provable.Commit() })
	state := &State{records: e.records.Commit(), batches: e.batches.Commit(), closed: e.closed.Commit(), counts: e.counts}
	hashing.Wait()
	if e.counters.isVersion2 {
		e.provable.Set(countersKey, e.counters.encode())
	}
	digest := computeInternalDigest(state.records.Root(), state.batches.Root(), hostDigest)
	e.provable.Set(internalKey, digest[:])
	state.provable = e.provable.Commit()
	state.View = View{
		provableEntries: &state.provable,
		recordEntries:   &state.records,
		batchEntries:    &state.batches,
		closedEntries:   &state.closed,
		counters:        new(*e.counters),
	}
	if channel, found := state.View.GetChannel(0); found {
		state.defaultChannel = &channel
	}
	return state
}

// computeInternalDigest returns the value of internalKey, through which the protocol root covers all other state.
func computeInternalDigest(recordsRoot, batchesRoot, hostDigest protocol.Hash) protocol.Hash {
	return protocol.HashBytes(slices.Concat([]byte("PRC1"), recordsRoot[:], batchesRoot[:], hostDigest[:]))
}

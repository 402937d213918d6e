package peersync

import (
	"context"
	"errors"
	"io"
	"math"

	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// chunkBytes is the size of every chunk of a block or a snapshot except the last, which is shorter.
const chunkBytes = 4 << 20

// Server answers peers from what is on disk. It needs no ledger state, so it answers while the
// validator is still replaying its log or catching up.
type Server struct {
	Chain         *consensus.Chain
	Store         *store.Store
	Clock         *ledgerclock.Clock
	PeerStates    *signer.PeerStateRegistry
	IsProgressing func() bool
	// IsHeightKnown is false while the chain is empty because of a possible loss of data. Tip queries then fail.
	IsHeightKnown func() bool
}

// errNoBlocks answers a tip query while Server.IsHeightKnown is false. Peers recognize its text, so that must not change.
var errNoBlocks = errors.New("validator has no block, and may have lost its data")

// RegisterHandlers serves the protocol on mesh.
func (s *Server) RegisterHandlers(mesh *peer.Mesh) {
	mesh.HandleRequest(peer.TypeTipQuery, s.serveStatus)
	mesh.HandleRequest(peer.TypeBlockChunk, s.serveBlockChunk)
	mesh.HandleRequest(peer.TypeSnapshotChunk, s.serveSnapshotChunk)
	mesh.HandleRequest(peer.TypePaymentChunk, s.servePaymentChunk)
	mesh.HandleRequest(peer.TypeEventList, s.serveEventList)
	mesh.HandleRequest(peer.TypeEventBodies, s.serveEventBodies)
	mesh.HandleRequest(peer.TypeHistoryRanges, s.serveHistoryRanges)
	mesh.HandleRequest(peer.TypeHeaderFetch, s.serveValidatorSetChange)
}

// serveStatus answers a tip query, whose payload is the ID of the requester's signing state, or zero.
func (s *Server) serveStatus(_ context.Context, from peer.ID, payload []byte) ([]byte, error) {
	if !s.IsHeightKnown() {
		return nil, errNoBlocks
	}
	reader := protocol.NewReader(payload)
	announcedID := reader.ReadHash("state_id")
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	firstID, err := s.PeerStates.RecordFirstStateID(protocol.PublicKey(from), announcedID)
	if err != nil {
		return nil, err
	}
	status := Status{
		Height:           s.Chain.LatestHeight(),
		FirstHeight:      max(s.Chain.EarliestHeight(), s.Store.EarliestHeight()),
		IsProgressing:    s.IsProgressing(),
		LocalTime:        s.Clock.LocalTime(),
		RequesterVote:    s.Chain.FindLatestVote(from[:]),
		RequesterStateID: firstID,
	}
	if status.FirstHeight > 1 {
		status.FirstHeight++ // The block of a restored snapshot has no bodies.
	}
	if heights := s.Store.ListCheckpoints(); len(heights) > 0 {
		if checkpoint, err := s.Store.OpenCheckpoint(heights[0]); err == nil {
			defer checkpoint.Close()
			status.SnapshotHeight, status.SnapshotBytes = heights[0], uint64(checkpoint.Size())
		}
	}
	return encodeStatus(status)
}

func (s *Server) serveBlockChunk(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
	request, err := decodeChunkRequest(payload)
	if err != nil {
		return nil, err
	}
	block, err := s.Chain.OpenCommittedBlock(request.height)
	if err != nil {
		return nil, err
	}
	return readChunk(block, request.index)
}

func (s *Server) serveSnapshotChunk(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
	request, err := decodeChunkRequest(payload)
	if err != nil {
		return nil, err
	}
	checkpoint, err := s.Store.OpenCheckpoint(request.height)
	if err != nil {
		return nil, err
	}
	defer checkpoint.Close()
	return readChunk(checkpoint.SectionReader, request.index)
}

// serveValidatorSetChange returns the header of the first change at or above the requested height,
// or nothing if there is none.
func (s *Server) serveValidatorSetChange(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
	request, err := decodeChunkRequest(payload)
	if err != nil {
		return nil, err
	}
	changes, err := s.Store.ListValidatorSetChanges(request.height, 1)
	if err != nil || len(changes) == 0 {
		return nil, err
	}
	return changes[0].SignedHeader, nil
}

func readChunk(source *io.SectionReader, index uint64) ([]byte, error) {
	offset := min(int64(index)*chunkBytes, source.Size())
	chunk := make([]byte, min(source.Size()-offset, chunkBytes))
	_, err := io.ReadFull(io.NewSectionReader(source, offset, chunkBytes), chunk)
	return chunk, err
}

// chunkRequest names one chunk of the block, snapshot or header at height.
type chunkRequest struct{ height, index uint64 }

func (r chunkRequest) encode() []byte {
	return protocol.AppendUvarint(protocol.AppendUvarint(nil, r.height), r.index)
}

func decodeChunkRequest(encoded []byte) (chunkRequest, error) {
	reader := protocol.NewReader(encoded)
	request := chunkRequest{height: reader.ReadUvarint("height"), index: reader.ReadUvarint("chunk_index")}
	if request.index > math.MaxInt32 {
		reader.Failf("chunk_index", "is %d, expected at most %d", request.index, math.MaxInt32)
	}
	return request, reader.Finish()
}

package peersync

import (
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/proofrelay/proofrelay/protocol"
)

const maxVoteBytes = 1024

// Status is a validator's answer to a tip query.
type Status struct {
	// Height is the latest height whose commit the validator has stored.
	Height uint64
	// FirstHeight is the lowest height whose block and bodies it serves.
	FirstHeight uint64
	// SnapshotHeight and SnapshotBytes describe its newest snapshot. Both are 0 if it has none.
	SnapshotHeight uint64
	SnapshotBytes  uint64
	// IsProgressing is set if it takes part in consensus and no block is overdue.
	IsProgressing bool
	// LocalTime is its uncorrected clock.
	LocalTime time.Time
	// RequesterVote is the latest vote of the requester's key that it has seen, or nil.
	RequesterVote *cmtproto.Vote
	// RequesterStateID identifies the first signing state that the requester's key announced to it, or is zero.
	RequesterStateID protocol.Hash
}

func encodeStatus(status Status) ([]byte, error) {
	var buffer []byte
	for _, value := range []uint64{status.Height, status.FirstHeight, status.SnapshotHeight, status.SnapshotBytes, uint64(status.LocalTime.UnixMicro())} {
		buffer = protocol.AppendUvarint(buffer, value)
	}
	buffer = protocol.AppendBool(buffer, status.IsProgressing)
	buffer = append(buffer, status.RequesterStateID[:]...)
	if status.RequesterVote == nil {
		return protocol.AppendBytes(buffer, ""), nil
	}
	vote, err := status.RequesterVote.Marshal()
	return protocol.AppendBytes(buffer, vote), err
}

func decodeStatus(encoded []byte) (Status, error) {
	reader := protocol.NewReader(encoded)
	status := Status{
		Height:           reader.ReadUvarint("height"),
		FirstHeight:      reader.ReadUvarint("first_height"),
		SnapshotHeight:   reader.ReadUvarint("snapshot_height"),
		SnapshotBytes:    reader.ReadUvarint("snapshot_bytes"),
		LocalTime:        time.UnixMicro(int64(reader.ReadUvarint("local_time"))),
		IsProgressing:    reader.ReadBool("is_progressing"),
		RequesterStateID: reader.ReadHash("requester_state_id"),
	}
	vote := reader.ReadBytes("requester_vote", maxVoteBytes)
	if err := reader.Finish(); err != nil || vote == nil {
		return status, err
	}
	status.RequesterVote = new(cmtproto.Vote)
	err := status.RequesterVote.Unmarshal(vote)
	return status, err
}

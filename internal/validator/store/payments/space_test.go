package payments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/fileio/disk/disktest"
)

func TestMergeWaitsForRoomWhileSmallerOnesContinue(t *testing.T) {
	filesystem := disktest.NewLimitedFS()
	l := openLog(t, filesystem)
	const firstSegmentCount, addedSegmentCount = 60, 12
	require.NoError(t, l.appendTo(firstSegmentCount*testSegmentSize))
	oldest := l.runs[0].segmentRange

	// Each segment finds room for half of the oldest run.
	for count := uint64(1); count <= addedSegmentCount; count++ {
		filesystem.SetAvailableBytes(int64(oldest.countSegments()) * testSegmentSize * entrySize / 2)
		require.NoError(t, l.appendTo((firstSegmentCount+count)*testSegmentSize))
	}
	require.Equal(t, oldest, l.runs[0].segmentRange)
	require.LessOrEqual(t, len(l.runs), 4)
	l.requireRecords((firstSegmentCount + addedSegmentCount) * testSegmentSize)

	filesystem.SetAvailableBytes(1 << 30)
	require.NoError(t, l.appendTo((firstSegmentCount+addedSegmentCount+1)*testSegmentSize))
	require.Greater(t, l.runs[0].end, oldest.end)
	l.requireRecords((firstSegmentCount + addedSegmentCount + 1) * testSegmentSize)
}

func TestSaltSpreadsTheLargeMergesOfValidators(t *testing.T) {
	countNewerSegments := func(saltByte byte) (count uint64) {
		oldest := &run{segmentRange: segmentRange{0, 1280}}
		m := maintainer{Log: &Log{salt: newSalt([16]byte{saltByte}), runs: []*run{oldest}}}
		for ; !m.violatesRatio(oldest); m.runs = []*run{oldest, {segmentRange: segmentRange{1280, 1280 + count}}} {
			count++
		}
		return count
	}
	require.Equal(t, []uint64{161, 156, 151}, []uint64{countNewerSegments(0), countNewerSegments(128), countNewerSegments(255)})
}

package tracker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotIsMissedOnlyByATransferScheduledASecondBeforeIt(t *testing.T) {
	for saveSeconds, expected := range map[int64]uint64{2: 0, 4: 1, 6: 2} {
		f := newFixture(t)
		f.submission.Transfers[1].Record.Offset = time.Second + time.Millisecond
		f.saveBatch(saveSeconds)
		require.Equal(t, expected, f.Finish(getTime(60)).Groups[Group{}].MissedSlots, "saved at %d s", saveSeconds)
	}
}

func TestSlowestCreditsHaveTheirStatesInDescendingOrderOfLatency(t *testing.T) {
	f := newFixture(t)
	f.submission.Transfers[1].Record.Offset = 0
	f.saveBatch(2)
	f.creditBatch(0b11)
	f.settleBatch(0b11, 0)
	history := &History{
		Saved:        Step{Height: 1, SlotOffset: 2 * time.Second, CommitOffset: 2 * time.Second},
		Credited:     Step{Height: 1, SlotOffset: 12 * time.Second, CommitOffset: 12 * time.Second},
		Acknowledged: Step{Height: 2, SlotOffset: 14 * time.Second, CommitOffset: 14 * time.Second},
	}
	require.Equal(t, []Credit{
		{ID: f.submission.Transfers[1].ID, VerifiedOffset: 12 * time.Second, History: history},
		{ID: f.submission.Transfers[0].ID, ScheduledOffset: time.Second, VerifiedOffset: 12 * time.Second, History: history},
	}, f.Finish(getTime(60)).Slowest)
}

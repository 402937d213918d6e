package ledgerclock

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// SleepUntilBeforeSlot returns lead before the next slot, or when ctx ends. Before the genesis it calls readClock once
// per block interval, because that clock may be corrected.
func SleepUntilBeforeSlot(ctx context.Context, schedule protocol.Schedule, readClock func() time.Time, lead time.Duration) error {
	for {
		earliestSlot := readClock().Add(lead)
		delay := schedule.GetNextSlotTime(earliestSlot).Sub(earliestSlot)
		if err := poll.Sleep(ctx, min(delay, schedule.BlockInterval)); err != nil || delay <= schedule.BlockInterval {
			return err
		}
	}
}

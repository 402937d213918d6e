package watch

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestBlockRunsEachRemainingSubscriberOnceOldestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(1)
		isReleased := make(chan struct{})
		queue.NewTask(func() { <-isReleased }).Schedule()
		var hub Hub
		var order, expected []int
		for index := range 1000 {
			task := queue.NewTask(func() { order = append(order, index) })
			unsubscribe := hub.Deliveries.Subscribe(protocol.BatchID{BatchIndex: uint64(index % 3)}, task)
			if index%5 == 0 {
				unsubscribe()
			} else if index%3 != 2 {
				expected = append(expected, index)
			}
		}
		for _, batchIndex := range []uint64{1, 0, 1} {
			batch := protocol.BatchHeader{BatchID: protocol.BatchID{BatchIndex: batchIndex}}
			hub.NotifyOutcomes([]protocol.Event{&protocol.BatchReceived{Batch: batch}})
		}
		close(isReleased)
		synctest.Wait()
		require.Equal(t, expected, order)
	})
}

func TestTaskThatIsScheduledWhileItRunsRunsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runCount := 0
		var task *Task
		task = NewQueue(1).NewTask(func() {
			if runCount++; runCount == 1 {
				task.Schedule()
			}
		})
		task.Schedule()
		synctest.Wait()
		require.Equal(t, 2, runCount)
	})
}

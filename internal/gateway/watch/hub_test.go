package watch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestCreditsArePacedOldestFirstWithinTheDeadline(t *testing.T) {
	for subscriberCount, expectedDelay := range map[int]time.Duration{
		0:                  0,
		minCreditRate / 10: 100 * time.Millisecond,
		minCreditRate * 5:  time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			var hub Hub
			oldest := NewSignal()
			for range subscriberCount {
				hub.Deliveries.Subscribe(protocol.BatchID{}, oldest)
			}
			second := protocol.BatchHeader{BatchID: protocol.BatchID{BatchIndex: 1}}
			youngest := NewSignal()
			hub.Deliveries.Subscribe(second.BatchID, youngest)
			start := time.Now()
			go hub.NotifyOutcomes([]protocol.Event{new(protocol.BatchReceived), &protocol.BatchReceived{Batch: second}}, 2*time.Second)
			synctest.Wait()
			require.Len(t, oldest, min(subscriberCount, 1))
			<-youngest
			require.Equal(t, expectedDelay, time.Since(start))
		})
	}
}

func TestNotificationReachesExactlyTheCurrentSubscribersOfItsKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var topics Topics[bool]
		subscribers := []int{0, 1, 2, 3, 4, 5}
		var signals []Signal
		unsubscribers := make(map[int]func())
		for subscriber := range subscribers {
			signals = append(signals, NewSignal())
			unsubscribers[subscriber] = topics.Subscribe(subscriber > 0, signals[subscriber])
		}
		for _, removed := range rapid.Permutation(subscribers).Draw(t, "order") {
			unsubscribers[removed]()
			delete(unsubscribers, removed)
			topics.notifySubscribers(true)
			topics.notifySubscribers(true)
			for subscriber, signal := range signals {
				require.Equal(t, subscriber > 0 && unsubscribers[subscriber] != nil, len(signal) == 1)
				for range len(signal) {
					<-signal
				}
			}
		}
		require.Empty(t, topics.heads)
	})
}

package watch

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/gateway/saturation"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestCreditsArePacedOldestFirstWithinTheDeadline(t *testing.T) {
	for olderCount, expectedDelay := range map[int]time.Duration{
		0:                  0,
		minCreditRate / 10: 100 * time.Millisecond,
		minCreditRate * 5:  2 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			var hub Hub
			start := time.Now()
			youngest := NewSignal()
			hub.Deliveries.SubscribeSince(protocol.BatchID{}, youngest, WaitTimes{Start: start})
			// The block lists the longer waits last.
			second := protocol.BatchHeader{BatchID: protocol.BatchID{BatchIndex: 1}}
			var oldest Signal
			for index := range olderCount {
				oldest = NewSignal()
				hub.Deliveries.SubscribeSince(second.BatchID, oldest, WaitTimes{Start: start.Add(-time.Duration(index + 1))})
			}
			events := []protocol.Event{new(protocol.BatchReceived), &protocol.BatchReceived{Batch: second}}
			go hub.NotifyOutcomes(events, 2*time.Second, &Pacer{Saturation: new(saturation.Monitor), ProcessorCount: 32})
			synctest.Wait()
			require.Len(t, oldest, min(olderCount, 1))
			<-youngest
			require.LessOrEqual(t, time.Since(start), expectedDelay)
			require.GreaterOrEqual(t, time.Since(start), expectedDelay*99/100)
		})
	}
}

func TestConcurrentBlocksShareOneCreditRateThatFallsWhileBusy(t *testing.T) {
	for queueLength, expectedDuration := range map[int]time.Duration{0: 10 * time.Second, math.MaxInt: 50 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			pacer := &Pacer{Saturation: new(saturation.Monitor), ProcessorCount: 10}
			pacer.Saturation.RecordSample(queueLength, start.Add(-time.Second))
			pacer.Saturation.RecordSample(queueLength, start)
			var group sync.WaitGroup
			for range 10 {
				var hub Hub
				for range 1000 {
					hub.Deliveries.SubscribeSince(protocol.BatchID{}, NewSignal(), WaitTimes{Saved: start.Add(-time.Minute)})
				}
				group.Go(func() { hub.NotifyOutcomes([]protocol.Event{new(protocol.BatchReceived)}, time.Second, pacer) })
			}
			group.Wait()
			require.InEpsilon(t, expectedDuration, time.Since(start), 0.01)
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

func TestOnlyLateWalletsArePacedWhenTheyReconnect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := &Pacer{Saturation: new(saturation.Monitor), ProcessorCount: 8}
		startTime := time.Now().Add(-time.Minute)
		allowedCount := 0
		for range 100_000 {
			if pacer.AllowCredit(startTime) {
				allowedCount++
			}
			require.True(t, pacer.AllowCredit(time.Now().Add(-15*time.Second)))
			time.Sleep(500 * time.Microsecond)
		}
		require.InEpsilon(t, 800*50, allowedCount, 0.02)
	})
}

package watch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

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

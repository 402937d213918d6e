package senders

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// queueFixture records the order in which a queue with one slot runs tasks.
type queueFixture struct {
	queue   *Queue
	release chan struct{}
	order   strings.Builder
}

func newBlockedQueue(ctx context.Context) *queueFixture {
	fixture := &queueFixture{queue: NewQueue(1), release: make(chan struct{})}
	go func() { _ = fixture.queue.RunTask(ctx, NewSender(ID{}), PriorityNew, func() { <-fixture.release }) }()
	synctest.Wait()
	return fixture
}

func (f *queueFixture) addTasks(ctx context.Context, sender *Sender, label string, count int) {
	for range count {
		go func() { _ = f.queue.RunTask(ctx, sender, sender.GetPriority(), func() { f.order.WriteString(label) }) }()
		synctest.Wait()
	}
}

func (f *queueFixture) drainTasks() string {
	close(f.release)
	synctest.Wait()
	return f.order.String()
}

func TestAddressWithManyConnectionsGetsOneShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newBlockedQueue(t.Context())
		fixture.addTasks(t.Context(), newTestSender(1, 1, PriorityNew), "a", 3)
		fixture.addTasks(t.Context(), newTestSender(1, 2, PriorityNew), "b", 3)
		fixture.addTasks(t.Context(), newTestSender(2, 3, PriorityNew), "H", 3)
		require.Equal(t, "aHbHaHbab", fixture.drainTasks())
	})
}

func TestReconnectingSendersDoNotStarveEstablishedOneAtSameAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newBlockedQueue(t.Context())
		for connectionID := range uint64(6) {
			fixture.addTasks(t.Context(), newTestSender(1, connectionID, PriorityNew), "n", 1)
		}
		fixture.addTasks(t.Context(), newTestSender(1, 100, PriorityEstablished), "H", 3)
		require.Equal(t, "nHnHnHnnn", fixture.drainTasks())
	})
}

func TestCanceledTaskDoesNotRunOrKeepSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newBlockedQueue(t.Context())
		ctx, cancel := context.WithCancel(t.Context())
		fixture.addTasks(ctx, newTestSender(1, 1, PriorityLow), "c", 2)
		fixture.addTasks(t.Context(), newTestSender(1, 2, PriorityLow), "H", 1)
		cancel()
		synctest.Wait()
		require.Equal(t, "H", fixture.drainTasks())
		require.Equal(t, 1, fixture.queue.freeSlots)
	})
}

func TestLowPriorityHoldsOneSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(4)
		started := make(chan struct{}, 4)
		for connectionID := range uint64(4) {
			go func() {
				_ = queue.RunTask(t.Context(), newTestSender(1, connectionID, PriorityLow), PriorityLow, func() {
					started <- struct{}{}
					<-t.Context().Done()
				})
			}()
		}
		synctest.Wait()
		require.Len(t, started, 1)
	})
}

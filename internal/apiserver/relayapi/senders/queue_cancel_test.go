package senders

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestCanceledTaskLeavesTheQueueAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(1)
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		results := make(chan error)
		require.NoError(t, queue.RunTask(t.Context(), NewSender(ID{}), PriorityNew, func() {
			require.Error(t, queue.RunTask(canceled, NewSender(ID{}), PriorityNew, t.Fail))
			require.True(t, queue.waiters.isEmpty())

			go func() { results <- queue.RunTask(t.Context(), NewSender(ID{}), PriorityNew, func() {}) }()
			synctest.Wait()
			for connectionID := range uint64(2) {
				require.Error(t, queue.RunTask(canceled, NewSender(ID{ConnectionID: connectionID}), PriorityNew, t.Fail))
			}
		}))
		require.NoError(t, <-results)
	})
}

package chain

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bootclock"
)

func TestTipRetainsOnlyRecentIncreasingHeights(t *testing.T) {
	tip := NewTip()
	tip.SetReady(true)
	require.False(t, tip.IsReady(), "a tip without a block cannot answer")
	for _, height := range []uint64{0, 1, 2, 3, 2, 4} {
		tip.Publish(&PublishedBlock{Height: height})
	}
	require.True(t, tip.IsReady())
	require.Equal(t, uint64(4), tip.Latest().Height)
	require.NotNil(t, tip.FindBlock(5-RecentBlockCount))
	require.Nil(t, tip.FindBlock(4-RecentBlockCount))
}

func TestWaitForHeightEndsOnPublishOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tip := NewTip()
		time.AfterFunc(time.Second, func() { tip.Publish(&PublishedBlock{Height: 1}) })
		time.AfterFunc(2*time.Second, func() { tip.Publish(&PublishedBlock{Height: 3}) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		block, err := tip.WaitForHeight(ctx, 2)
		require.NoError(t, err)
		require.Equal(t, uint64(3), block.Height)
		_, err = tip.WaitForHeight(ctx, 4)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestHealthyResultExpiresWithoutAnUpdate(t *testing.T) {
	tip := NewTip()
	tip.Publish(&PublishedBlock{Height: 1})
	tip.SetReady(true)
	tip.SetHealth(nil, bootclock.Now().Add(time.Hour))
	require.NoError(t, tip.CheckHealth())
	tip.SetHealth(nil, bootclock.Now().Add(-time.Millisecond))
	require.ErrorContains(t, tip.CheckHealth(), "its disk hangs")
}

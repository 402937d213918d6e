package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefillDelayEndsWhenTheDebtIsRepaid(t *testing.T) {
	now := time.Unix(1_000_000, 0)
	var bucket Bucket
	bucket.SetRate(now, 20_000, 20_000)
	bucket.TakeTokens(now, 25_000)
	require.Equal(t, 250*time.Millisecond, bucket.GetRefillDelay(now))
	require.Zero(t, bucket.GetRefillDelay(now.Add(250*time.Millisecond)))
}

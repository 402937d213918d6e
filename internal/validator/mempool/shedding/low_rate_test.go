package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneTransactionIsNotDominantAtALowRate(t *testing.T) {
	limiter := NewLimiter()
	limiter.SetRates(time.Now(), Rates{Maximum: 5, Current: 5, Burst: 5, ValidatorCount: 4})
	meter := limiter.MeterBundle(time.Now())
	require.False(t, meter.GetLevel(1, 0).isDominant)
	require.True(t, meter.GetLevel(2, 0).isDominant)
}

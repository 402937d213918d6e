package client

import (
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
)

func TestSilenceTimeoutFollowsTheAnnouncedIntervalWithinBounds(t *testing.T) {
	for intervalMs, expected := range map[uint32]time.Duration{
		0:              1800 * time.Millisecond,
		1:              1800 * time.Millisecond,
		5000:           9 * time.Second,
		math.MaxUint32: 27 * time.Second,
	} {
		require.Equal(t, expected, computeSilenceTimeout(intervalMs, 0))
	}
}

func TestOverdueWalletsSpreadTheirLaterReconnections(t *testing.T) {
	require.Equal(t, time.Second, computeRelayOverdueDelay(0))
	for overdueCount, meanSeconds := range map[int]float64{1: 4, 2: 16, 3: 32, 100: 32} {
		delays := make([]float64, 10_000)
		for index := range delays {
			delays[index] = computeRelayOverdueDelay(overdueCount).Seconds()
		}
		require.InEpsilon(t, 0.5*meanSeconds, slices.Min(delays), 0.05)
		require.InEpsilon(t, 1.5*meanSeconds, slices.Max(delays), 0.05)
	}
}

func TestOnlyRepeatedOverloadDelaysTheNextStream(t *testing.T) {
	var w waiter
	refusal := admission.NewRetryError(io.EOF, time.Hour)
	require.Zero(t, w.recordStreamFailure(refusal), "one gateway must not be able to delay a wallet")
	for _, meanSeconds := range []float64{1, 2, 4, 8, 16, 32, 32} {
		require.InEpsilon(t, meanSeconds, w.recordStreamFailure(refusal).Seconds(), 0.5)
		require.Zero(t, w.recordStreamFailure(io.EOF))
	}
	require.InEpsilon(t, 8, w.recordStreamFailure(errNoHeartbeat).Seconds(), 0.5)
}

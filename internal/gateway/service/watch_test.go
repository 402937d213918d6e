package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchThatCannotFinishEnds(t *testing.T) {
	require.NoError(t, checkWatchAge(stateUnknown, time.Minute))
	require.ErrorContains(t, checkWatchAge(stateUnknown, 3*time.Minute), "still unknown")
	require.NoError(t, checkWatchAge(stateSaved, 30*time.Minute), "a relayer outage must not end watches")
	require.ErrorContains(t, checkWatchAge(stateSaved, 2*time.Hour), "has not finished")
}

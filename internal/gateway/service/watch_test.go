package service

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHaltDoesNotCountTowardTheAgeOfAWatch(t *testing.T) {
	w := &Watch{ageStartTime: time.Now().Add(-5 * time.Hour), tracker: tracker{state: stateSaved}}
	lagErr := errors.New("the ledger is halted")
	require.ErrorContains(t, w.checkLagAndAge(nil, true), "has not finished")
	require.ErrorIs(t, w.checkLagAndAge(lagErr, false), lagErr)
	require.NoError(t, w.checkLagAndAge(lagErr, true))
	require.NoError(t, w.checkLagAndAge(nil, true), "the first block after the halt must not end the watch")
}

func TestWatchThatCannotFinishEnds(t *testing.T) {
	require.NoError(t, checkWatchAge(stateUnknown, time.Minute))
	require.ErrorContains(t, checkWatchAge(stateUnknown, 3*time.Minute), "still unknown")
	require.NoError(t, checkWatchAge(stateSaved, 30*time.Minute), "a relayer outage must not end watches")
	require.ErrorContains(t, checkWatchAge(stateSaved, 2*time.Hour), "has not finished")
}

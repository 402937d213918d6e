package ledgerclock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
)

func TestNetworkDelayIsNotAnOffset(t *testing.T) {
	sentAt := time.Unix(1000, 0)
	receivedAt := sentAt.Add(2 * time.Second)
	for remoteSecond, expected := range map[int64]time.Duration{990: -10 * time.Second, 1000: 0, 1001: 0, 1002: 0, 1010: 8 * time.Second} {
		require.Equal(t, expected, ledgerclock.EstimateOffset(sentAt, time.Unix(remoteSecond, 0), receivedAt))
	}
}

func TestMinorityOfVotingPowerCannotMoveTheClock(t *testing.T) {
	local := time.Unix(1000, 0)
	clock := ledgerclock.New(func() time.Time { return local })
	for _, falseOffset := range []time.Duration{-time.Hour, time.Hour} {
		clock.ApplySamples([]ledgerclock.Sample{
			{Offset: falseOffset, VotingPower: 1}, {Offset: time.Second, VotingPower: 3}, {Offset: falseOffset, VotingPower: 1},
		})
		require.Equal(t, local.Add(time.Second), clock.Now())
		require.Equal(t, local, clock.LocalTime())
	}
}

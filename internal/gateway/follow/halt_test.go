package follow

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/sdk/remote"
)

func TestOnlyRecentResponsesOfOverAThirdShowAHalt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const validatorCount = 6
		var detector haltDetector
		notReady := connect.NewWireError(connect.CodeUnavailable, errors.New("not ready"))
		repeated := new(remote.Endpoint)
		for range validatorCount {
			detector.recordFailure(new(remote.Endpoint), connect.NewError(connect.CodeUnavailable, errors.New("connection refused")))
			detector.recordFailure(repeated, notReady)
		}
		detector.recordFailure(new(remote.Endpoint), notReady)
		require.False(t, detector.isHalted(validatorCount))
		detector.recordFailure(new(remote.Endpoint), notReady)
		require.True(t, detector.isHalted(validatorCount))
		time.Sleep(refusalLifetime)
		require.False(t, detector.isHalted(validatorCount))
	})
}

package upstream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEndpointIsBehindOnlyWhileARecentProofShowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := new(Pool)
		pool.RecordProvenHeight(10)
		require.Error(t, pool.CheckHeight(8))
		require.NoError(t, pool.CheckHeight(9))
		time.Sleep(finalizationSkew)
		require.Error(t, pool.CheckHeight(9))
		require.NoError(t, pool.CheckHeight(10))
		time.Sleep(provenHeightLifetime)
		require.NoError(t, pool.CheckHeight(1))
	})
}

//go:build knownbugs

package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Only the holders of a retired quorum's keys reach the validator. See journal/resumed-validator-trusts-retired-set.md.
func TestKnownBugIsolatedValidatorAcceptsRetiredKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		syncer, gate, quorum := buildResumedSyncer(t, leaseDuration)
		syncer.UpdateGate(gate, quorum, false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.True(t, syncer.MustCatchUp(quorum) || gate.WaitUntilOpen(ctx) != nil,
			"BUG: votes pass although only a third of the peers confirm the validator set")
	})
}

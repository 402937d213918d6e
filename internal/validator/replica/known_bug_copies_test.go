//go:build knownbugs

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The follower derives no copies, as a validator of release 0.4.0 does.
func TestKnownBugVoterWithoutTheCancelRejectsItsCopies(t *testing.T) {
	const noCancelIndex = 2
	f := newDraftFixture(t)
	copies := f.proposeCancelledChain(t, noCancelIndex, 2)
	require.True(t, f.isAccepted(copies), "BUG: a voter rejected an honest proposal for its copies of a cancelled chain")
}

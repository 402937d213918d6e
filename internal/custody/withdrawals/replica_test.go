package withdrawals

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSessionSettlesOnlyWithACompleteListOfWritingReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		hasSettled, isPeerSettled, hasIdlePeer, hasLostPeer, expected bool
	}{
		"after a failover":                    {hasSettled: true, expected: true},
		"a replica's row was lost":            {hasSettled: true, hasLostPeer: true},
		"a replica has not restored its rows": {hasSettled: true, hasIdlePeer: true},
		"two replicas start together":         {},
		"a start beside a settled replica":    {isPeerSettled: true, expected: true},
		"a replica has not seen the new one":  {isPeerSettled: true, hasIdlePeer: true},
	} {
		n := &session{service: &Service{knownPeers: map[string]bool{"writing": true}}}
		n.service.hasSettled.Store(test.hasSettled)
		if test.hasLostPeer {
			n.service.knownPeers["lost"] = true
		}
		for sequence := range int64(minPeerChangeCount + 1) {
			require.False(t, n.isSettled.Load(), name)
			observed := map[string]*peer{"writing": {sequence: sequence, isSettled: test.isPeerSettled}}
			if test.hasIdlePeer {
				observed["idle"] = new(peer)
			}
			n.recordPeers(observed)
		}
		require.Equal(t, test.expected, n.isSettled.Load(), name)
	}
}

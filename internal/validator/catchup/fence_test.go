package catchup

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

func TestFenceRisesUntilPeersInConsensusConfirmTheTip(t *testing.T) {
	for name, test := range map[string]struct {
		localPower uint64
		// progressingCounts has, for each height from 1 on, how many of five peers at that height are progressing.
		progressingCounts []int
		expectedFence     int64
	}{
		"running ledger":               {1, []int{5, 5, 5}, 3},
		"one peer denies its progress": {1, []int{4, 4, 4}, 3},
		"stall after the confirmation": {1, []int{4, 0, 0}, 3},
		"peers download too":           {1, []int{0, 0, 0, 0}, 6},
		"lagging minority has resumed": {1, []int{3, 3, 3, 3}, 6},
		"ledger resumes":               {1, []int{0, 5, 5, 5}, 4},
		"local key exceeds a third":    {4, []int{3, 3, 3, 3}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			wiped, err := signer.Open(filepath.Join(t.TempDir(), "signing-state"), nil, func(error) {})
			require.NoError(t, err)
			defer wiped.Close()
			policy := signer.NewSigningPolicy(wiped, 0)
			for index, progressingCount := range test.progressingCounts {
				height := uint64(index + 1)
				statuses := []peersync.Status{farAhead}
				for peerIndex := range 5 {
					statuses = append(statuses, peersync.Status{Height: height, IsProgressing: peerIndex < progressingCount})
				}
				quorum := buildQuorumStatus(statuses...)
				quorum.Height = height
				quorum.responses[0].Height = height
				quorum.Validators[0].Power = test.localPower // All three sets share this array.
				require.True(t, quorum.IsAtTip())
				decision, err := policy.EvaluateObservation(quorum.BuildObservation())
				require.NoError(t, err)
				require.Equal(t, int64(height) >= test.expectedFence, decision.AllowsSigning(), "height %d", height)
			}
			require.Equal(t, test.expectedFence, policy.FenceHeight())
		})
	}
}

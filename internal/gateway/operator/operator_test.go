package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnlyAMatchingConfirmationSupportsEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listTips := func() []*proofrelayv1.LedgerTip {
			return []*proofrelayv1.LedgerTip{{LedgerId: "kestrel", Height: 9, ParametersHash: []byte{1}}}
		}
		for name, mutate := range map[string]func(*trust.Confirmation){
			"":                 func(*trust.Confirmation) {},
			"slow clock":       func(signed *trust.Confirmation) { signed.TimeMs -= 1000 },
			"fast clock":       func(signed *trust.Confirmation) { signed.TimeMs += 1000 },
			"no tip":           func(signed *trust.Confirmation) { signed.Tips = nil },
			"later block":      func(signed *trust.Confirmation) { signed.Tips[0].Height++ },
			"other parameters": func(signed *trust.Confirmation) { signed.Tips[0].ParametersHash = nil },
		} {
			confirmation := &trust.Confirmation{TimeMs: uint64(time.Now().UnixMilli()), Tips: listTips()}
			mutate(confirmation)
			require.Equal(t, name == "", supportsEvidence(confirmation, listTips(), time.Now()), name)
		}
	})
}

func TestChallengesShareOneBoundedBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := challengeQueue{opened: make(chan struct{}, 1)}
		first, _ := q.addChallenge(protocol.Hash{})
		for range maxChallenges - 1 {
			batch, _ := q.addChallenge(protocol.Hash{})
			require.Same(t, first, batch)
		}
		excess, _ := q.addChallenge(protocol.Hash{})
		require.Nil(t, excess)
		require.Same(t, first, q.waitForBatch(t.Context()))
		_, index := q.addChallenge(protocol.Hash{})
		require.Zero(t, index)
	})
}

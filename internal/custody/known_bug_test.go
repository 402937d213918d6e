//go:build knownbugs

package custody

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
)

// A standby is promoted while its primary runs, and a replica on each accepts a withdrawal of 100. The signer fails until both
// have, so that neither payment is in a block before the other is accepted. See journal/custody-two-primaries.md.
func TestKnownBugTwoPrimariesPayTwice(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	for name, test := range map[string]struct{ settings, secondID, secondLedgerID string }{
		"one ID on both ledgers": {"", "1", "osprey"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTestWallet(t, network, 1000)
			signer := &failingSigner{Signer: w.signer}
			w.signer = signer
			primary := custodytest.StartPostgres(t)
			standby := primary.StartStandby()
			first := w.startReplica(primary.URL, test.settings)
			standby.AwaitReplication(primary)
			standby.Promote()
			first.startWithdrawal("1", w.buildBody("kestrel", "kestrel", 100))
			second := w.startReplica(standby.URL, test.settings)
			second.repeatRequest(http.MethodPut, "/v1/withdrawals/"+test.secondID, w.buildBody(test.secondLedgerID, test.secondLedgerID, 100))
			signer.isRepaired.Store(true)
			for deadline := time.Now().Add(testTimeout / 4); time.Now().Before(deadline); time.Sleep(testPollInterval) {
				require.LessOrEqual(t, w.sumReceived(), 100, "BUG: both replicas have paid")
			}
			w.requireReceived(100)
		})
	}
}

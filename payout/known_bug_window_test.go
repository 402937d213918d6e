//go:build knownbugs

package payout

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestKnownBugShorterWindowPaysTwiceOnVersion2(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version2 })
	p := newPayoutTest(t, network, network.Kestrel)
	p.IsMemoID = true
	p.withdrawals[0].Memo = p.withdrawals[0].ID
	// The first store has no history, and so need not wait for a new window.
	p.SkipHistory = true
	withheld := p.signWithoutSubmitting()
	require.NoError(t, os.Remove(p.storePath))

	p.SkipHistory = false
	p.Window.Validity = shortValidity
	p.runToState(StatePaid)
	require.False(t, p.executeTransaction(withheld), "BUG: a transaction of the lost store executed after its replacement")
}

func TestKnownBugEmptyWalletDelaysOtherDenoms(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Key = protocol.GeneratePrivateKey()
	funded := p.withdrawals[0]
	p.withdrawals[0].ID, p.withdrawals[0].Denom = "0", "ukes"
	p.signRound()
	p.fundSender(network, initialBalance)
	p.withdrawals = []Withdrawal{funded, p.withdrawals[0]}
	entry, _ := p.runRound()
	require.NotEqual(t, StateUnsigned, entry.State, "BUG: a funded withdrawal waits for an announcement that cannot execute")
}

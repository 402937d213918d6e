package command

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestFeeCheckFollowsAChangeOfVotingPower(t *testing.T) {
	w := newWorkspace(t, `"load": [{"source": "kestrel", "rate": 200, "duration_s": 8}]`)
	run := w.startCommand(runCommandLine + " --dir devnet")
	require.Eventually(t, func() bool { return len(w.listRunningPIDs()) == 6 }, time.Minute, 50*time.Millisecond)
	network, err := devnet.Open(w.resolvePath("devnet"))
	require.NoError(t, err)
	sdk, err := client.Open(network.NetworkPath())
	require.NoError(t, err)
	defer sdk.Close()
	ledger := sdk.Ledgers()[0]

	// The change follows the first block that pays fees by the genesis powers.
	operation := &protocol.Governance{NetworkID: ledger.Identity().NetworkID, Action: protocol.ActionUpdateValidators}
	for block, err := range ledger.FollowEvents(t.Context(), 1, protocol.EventValidatorFeesPaid) {
		require.NoError(t, err)
		if len(block.Events) > 0 {
			operation.Validators = append(operation.Validators, ledger.GetValidators(block.Header)...)
			break
		}
	}
	operation.Validators[0].Power *= 2
	operation.ValidUntilHeight, err = ledger.GetProposalExpiry(t.Context(), time.Minute)
	require.NoError(t, err)
	for _, validator := range network.ListValidators(ledger.ID()) {
		key, err := keyfile.Read(validator.KeyPath(), keyfile.NewPassphraseSource("").Get)
		require.NoError(t, err)
		operation.Approvals = append(operation.Approvals, operation.SignApproval(ledger.ID(), key))
	}
	signed, err := ledger.SignOperation(t.Context(), protocol.GeneratePrivateKey(), operation, 0)
	require.NoError(t, err)
	_, err = ledger.SubmitAndWait(t.Context(), signed, client.WaitOptions{})
	require.NoError(t, err)

	run.requireExit(exitPassed)
}

func TestWalletsUseOneConnectionAfterSetChanges(t *testing.T) {
	w := newWorkspace(t, `"gateways": 3, "validator_set_changes": 11, "validators": {"osprey": 2},
		"load": [{"source": "kestrel", "rate": 20, "duration_s": 2, "client": "wallet"}]`)
	w.startCommand(runCommandLine).requireExit(exitPassed)
	wallets := w.loadReport("report.json").Wallet
	require.Positive(t, wallets.Completed)
	require.Zero(t, wallets.Failed)
	// A second connection for the changes would give 2, and the 22 changes since the genesis over 30 kB.
	require.Less(t, wallets.ConnectionsPerTransfer, 2.0)
	require.Less(t, wallets.BytesPerTransfer/wallets.ConnectionsPerTransfer, 25_000.0)
}

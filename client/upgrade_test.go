package client_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

func startVersion1Network(t *testing.T) *testNetwork {
	t.Parallel()
	return startNetworkWith(t, ledgertest.Options{Version: protocol.Version1})
}

func TestVersion1NetworkFileWorksUntilItNeedsTheID(t *testing.T) {
	n := startVersion1Network(t)
	other := n.forkFirstValidator(ledgertest.Options{Version: protocol.Version1, GenesisDelay: time.Second})
	other.Upgrade()
	n.publishFirstBlocks()
	expectedID := n.config.NetworkID
	n.config = &client.Network{Version: 1, GenesisTime: n.config.GenesisTime, Ledgers: n.config.Ledgers}
	path := filepath.Join(t.TempDir(), "network.toml")
	require.NoError(t, n.config.Save(path))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotRegexp(t, "network_id|genesis_version|gateways", string(text))
	n.config, err = client.LoadNetwork(path)
	require.NoError(t, err)
	n.openClient()
	transaction, _ := signDefaultTransfer(n)
	require.Equal(t, protocol.Version1, transaction.Version())
	require.ErrorContains(t, client.UpgradeNetwork(n.ctx, n.config), "has not activated")

	n.Upgrade()
	n.publishBlocks()
	_, err = collectDeposits(n.ctx, n.kestrel, client.Cursor{})
	require.ErrorIs(t, err, client.ErrNetworkFileOutdated)
	require.ErrorContains(t, err, "proofrelay network upgrade")

	require.NoError(t, client.UpgradeNetwork(n.ctx, n.config))
	require.Equal(t, expectedID, n.config.NetworkID)
	n.openClient()
	transaction, _ = signDefaultTransfer(n)
	require.Equal(t, expectedID, transaction.NetworkID)
}

func TestVersion1ReferencesAndCursorsWorkAfterActivation(t *testing.T) {
	n := startVersion1Network(t)
	expectedDeposits := n.commitDeposits()
	unsubmitted := n.signTransfer(9)
	references := []client.Reference{n.commitTransfer(7), n.commitTransfer(8, setTimeoutHeight(4)), n.newReference(unsubmitted)}
	n.Upgrade()
	require.True(t, n.requireStates(references, client.StateSaved, client.StateSaved, client.StateUnknown)[1].Refundable)
	_, err := n.kestrel.sdk.SubmitAndWait(n.ctx, unsubmitted, client.WaitOptions{})
	require.Equal(t, protocol.CodeObsoleteVersion, protocol.GetRejectionCode(err))

	n.RelayUntilIdle()
	n.Kestrel.CommitEmptyBlocks(int(n.Kestrel.Parameters.MaxValidityBlocks))
	n.requireStates(references, client.StateAcknowledged, client.StateRefunded, client.StateNotIncluded)
	deposits, err := collectDeposits(n.ctx, n.kestrel, expectedDeposits[0].Cursor)
	require.NoError(t, err)
	require.Equal(t, expectedDeposits[1:], deposits)
	_, err = n.kestrel.sdk.GetProof(n.ctx, references[0])
	require.ErrorIs(t, err, client.ErrNoProof)
}

func TestSubmitAndWaitOutlastsThePendingUpgrade(t *testing.T) {
	n := startVersion1Network(t)
	n.Kestrel.Upgrade()
	n.publishFirstBlocks()
	signed, err := n.kestrel.sdk.SignTransfer(n.ctx, senderKey, newTransferRequest())
	require.NoError(t, err)
	rejections, err := n.kestrel.sdk.Submit(n.ctx, signed)
	require.NoError(t, err)
	require.ErrorIs(t, rejections[0], client.ErrUnavailable)
	require.Equal(t, protocol.CodeUpgradePending, protocol.GetRejectionCode(rejections[0]))

	wasRefused := make(chan struct{})
	reportRefusal := sync.OnceFunc(func() { close(wasRefused) })
	injectFault(n.kestrel.validators, editResponses(func(*proofrelayv1.GetTransactionResponse) { reportRefusal() }))
	var wallet sync.WaitGroup
	defer wallet.Wait()
	wallet.Go(func() {
		defer reportRefusal()
		status, err := n.kestrel.sdk.SubmitAndWait(n.ctx, signed, client.WaitOptions{Until: client.StateSaved})
		assert.NoError(t, err)
		assert.Equal(t, client.StateSaved, status.State)
	})
	<-wasRefused
	n.Osprey.Upgrade()
	n.Kestrel.CommitLatestHeader()
	n.publishBlocks()
	require.NoError(t, poll.WaitUntil(n.ctx, time.Millisecond, func() bool { return len(listPooled(n.kestrel.validators...)) > 0 }))
	n.commitTogether(signed)
	n.publishBlocks()
}

func TestVersion1HeaderIsRefusedFromTheActivationOn(t *testing.T) {
	n := startVersion1Network(t)
	other := n.forkFirstValidator(ledgertest.Options{Version: protocol.Version1, GenesisDelay: time.Second})
	other.CommitEmptyBlocks(3)
	n.Kestrel.Upgrade()
	n.publishBlocks()

	_, err := n.kestrel.sdk.VerifyHeader(n.ctx, n.kestrel.sdk.Endpoints()[0], other.GetBlock(3).Header.Encode())
	require.ErrorContains(t, err, "activated version 2 at height 3")
	requireGenuineHeader(n, 3)
}

package client_test

import (
	"encoding/json"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// recordListedChanges returns a function that returns and resets the heights of the set changes that Kestrel has listed.
func (n *testNetwork) recordListedChanges() func() map[uint64]bool {
	var mutex sync.Mutex
	heights := make(map[uint64]bool)
	injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.ListValidatorSetChangesResponse) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, encoded := range response.GetHeaders() {
			if change, err := lightclient.DecodeHeader(encoded); err == nil {
				heights[change.Height()] = true
			}
		}
	}))
	return func() (listed map[uint64]bool) {
		mutex.Lock()
		defer mutex.Unlock()
		listed, heights = heights, make(map[uint64]bool)
		return listed
	}
}

// startRefreshedNetwork returns a network whose file has a checkpoint at height 6, after two set changes.
func startRefreshedNetwork(t *testing.T) *testNetwork {
	n := startNetwork(t)
	n.Osprey.CommitEmptyBlocks(1)
	n.replaceValidators(4)
	n.replaceValidators(8)
	n.publishBlocks()
	require.NoError(t, client.RefreshNetwork(n.ctx, n.config))
	return n
}

func TestClientDownloadsOnlyTheChangesAfterItsCheckpoint(t *testing.T) {
	n := startRefreshedNetwork(t)
	path := filepath.Join(t.TempDir(), "network.toml")
	require.NoError(t, n.config.Save(path))
	var err error
	n.config, err = client.LoadNetwork(path)
	require.NoError(t, err)
	takeListed := n.recordListedChanges()
	n.openClient()
	requireGenuineHeader(n, 6)
	require.Empty(t, takeListed())

	n.replaceValidators(12)
	n.publishBlocks()
	n.openClient()
	requireGenuineHeader(n, 9)
	require.Equal(t, map[uint64]bool{8: true}, takeListed())

	n.replaceValidators(16)
	n.publishBlocks()
	requireGenuineHeader(n, 12)
	require.Equal(t, map[uint64]bool{11: true}, takeListed(), "a running client continues after its latest change")

	requireGenuineHeader(n, 4) // Its set is between the genesis and the checkpoint.
}

func TestChangeAfterACheckpointNeedsTwoThirdsOfItsSet(t *testing.T) {
	n := startRefreshedNetwork(t)
	n.replaceValidators(12)
	n.publishBlocks()
	change := n.Kestrel.GetHeaderTemplate(8)
	change.SignerCount = 2
	injectFault(n.kestrel.validators, serveFork(n, n.Kestrel.GetHeaderTemplate(9), change))
	n.openClient()
	_, err := n.kestrel.sdk.GetHeader(n.ctx, 9)
	require.Error(t, err)
	require.Nil(t, n.kestrel.sdk.GetValidators(n.Kestrel.GetBlock(9).Header))
}

func TestRetiredKeysOfACheckpointDoNotDeceiveAClient(t *testing.T) {
	n := startRefreshedNetwork(t)
	n.replaceValidators(12)
	n.publishBlocks()
	signedByRetired := n.Kestrel.GetHeaderTemplate(6)
	signedByRetired.Height = 9
	injectFault(n.kestrel.validators[:1], serveFork(n, signedByRetired))
	n.openClient()
	n.kestrel.sdk.UseFileOrder()
	requireGenuineHeader(n, 9)
}

func TestImportCheckpoint(t *testing.T) {
	n := startRefreshedNetwork(t)
	stored := n.config.Ledgers[0].Checkpoint
	n.Kestrel.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: n.Kestrel.DeriveValidators(12, 4)})
	n.Kestrel.CommitEmptyBlocks(1) // The tip announces the next set.
	n.publishBlocks()
	sdk, err := client.New(n.config)
	require.NoError(t, err)
	defer sdk.Close()
	exported, err := sdk.ExportCheckpoint(n.ctx)
	require.NoError(t, err)
	text, err := json.Marshal(exported)
	require.NoError(t, err)
	importEdited := func(edit func(*client.Checkpoint)) error {
		var checkpoint client.Checkpoint
		require.NoError(t, json.Unmarshal(text, &checkpoint))
		edit(&checkpoint)
		return n.config.ImportCheckpoint(&checkpoint)
	}

	for expectedError, edit := range map[string]func(*client.Checkpoint){
		"version is 2":                     func(checkpoint *client.Checkpoint) { checkpoint.Version++ },
		"the network file has":             func(checkpoint *client.Checkpoint) { checkpoint.NetworkID[0]++ },
		"ledger osprey: checkpoint.height": func(checkpoint *client.Checkpoint) { delete(checkpoint.Ledgers, "osprey") },
		"ledger kestrel: checkpoint:":      func(checkpoint *client.Checkpoint) { checkpoint.Ledgers["kestrel"].Validators[0].Power = 0 },
	} {
		require.ErrorContains(t, importEdited(edit), expectedError)
		require.Same(t, stored, n.config.Ledgers[0].Checkpoint)
	}
	require.NoError(t, importEdited(func(*client.Checkpoint) {}))
	require.Equal(t, n.Kestrel.State().Validators(), n.config.Ledgers[0].Checkpoint.Validators)
	require.NoError(t, importEdited(func(checkpoint *client.Checkpoint) { checkpoint.Ledgers["kestrel"] = *stored }))
	require.EqualValues(t, 8, n.config.Ledgers[0].Checkpoint.Height, "an older checkpoint changes nothing")
}

package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// listCurrentFiles returns network files that name Kestrel's current set: as the validators, and as a checkpoint.
func (n *testNetwork) listCurrentFiles() []*client.Network {
	n.publishFirstBlocks()
	pinned, refreshed := *n.config, *n.config
	pinned.Ledgers = slices.Clone(pinned.Ledgers)
	pinned.Ledgers[0].Validators = n.Kestrel.State().Validators()
	checkpoint, err := n.client.ExportCheckpoint(n.ctx)
	require.NoError(n.t, err)
	require.NoError(n.t, refreshed.ImportCheckpoint(checkpoint))
	return []*client.Network{&pinned, &refreshed}
}

func TestOfflineProofRefusesRetiredKeys(t *testing.T) {
	genuine := startNetwork(t)
	reference := genuine.commitTransfer(8)
	genuine.replaceValidators(4)
	// The fork has the same genesis, whose validators continue to sign after the genuine ledger has retired them.
	fork := startNetworkWith(t, ledgertest.Options{})
	early := fork.getProof(fork.commitTransfer(7))
	fork.Kestrel.CommitEmptyBlocks(10)
	late := fork.getProof(fork.commitTransfer(7))
	fork.replaceValidators(8)
	anchored := fork.getProof(fork.commitTransfer(7))

	for _, network := range genuine.listCurrentFiles() {
		for _, forged := range []*client.Proof{early, late, anchored} {
			_, err := forged.Verify(network)
			require.ErrorIs(t, err, lightclient.ErrUntrustedValidators)
		}
		// The forger borrows a genuine anchor, with its own link and with the genuine one.
		borrowed := genuine.getProof(reference)
		header, err := lightclient.DecodeHeader(early.Transfer.Header)
		require.NoError(t, err)
		transfer := *early.Transfer
		transfer.Header = header.RemoveVotes().Encode()
		borrowed.Transfer = &transfer
		_, err = borrowed.Verify(network)
		require.ErrorContains(t, err, "neither votes nor a link")
		borrowed.SourceAnchor.Links[0].Successor = fork.Kestrel.GetBlock(2).Header.RemoveVotes().Encode()
		_, err = borrowed.Verify(network)
		require.ErrorContains(t, err, "does not lead to root")
	}
}

func TestCurrentNetworkFileVerifiesAnOldPayment(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.RelayUntilIdle()
	unanchored := n.getProof(reference).Encode()
	require.Equal(t, "PRF1", string(unanchored[:4]))
	expected := verifyProofFile(t, n.config, unanchored).Status
	genesisFile := *n.config
	genesisFile.Ledgers = slices.Clone(genesisFile.Ledgers)
	n.replaceValidators(4)
	currentFiles := n.listCurrentFiles()
	n.config = currentFiles[0]
	n.openClient()

	contents := n.getProof(reference).Encode()
	require.Equal(t, "PRF3", string(contents[:4]))
	require.Less(t, len(contents), 6000)
	expected.Included.Time = n.Kestrel.GetBlock(expected.Included.Height + 1).Header.Time()
	expected.Settled.Time = n.Kestrel.GetBlock(expected.Settled.Height + 1).Header.Time()
	for _, network := range append(currentFiles, &genesisFile) {
		verified := verifyProofFile(t, network, contents)
		require.Equal(t, expected, verified.Status)
		require.Equal(t, n.Kestrel.State().Validators(), verified.Signers[0].Validators)
	}

	// A proof that is anchored after a further change still verifies with the earlier checkpoint.
	n.replaceValidators(8)
	n.publishBlocks()
	n.openClient()
	require.Equal(t, expected, verifyProofFile(t, currentFiles[1], n.getProof(reference).Encode()).Status)
}

func TestProofOfAMirroredPaymentVerifiesOffline(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.RelayUntilIdle()
	n.pruneKestrel()
	n.addMirror(n.Kestrel)
	require.Equal(t, client.StateAcknowledged, verifyProofFile(t, n.config, n.getProof(reference).Encode()).Status.State)
}

func TestOldFileVerifiesWhileAThirdOfItsSignersIsCurrent(t *testing.T) {
	n := startNetwork(t)
	contents := n.getProof(n.commitTransfer(7)).Encode()
	n.commitValidatorSet(n.Kestrel.DeriveValidators(0, 5))
	require.Equal(t, client.StateSaved, verifyProofFile(t, n.listCurrentFiles()[1], contents).Status.State)
}

func TestSealAnchorsAPaymentFromBeforeTheAccumulator(t *testing.T) {
	n := startVersion3Network(t)
	reference := n.commitTransfer(7)
	n.Kestrel.CommitEmptyBlocks(2)
	n.Kestrel.Upgrade()
	n.Kestrel.CommitEmptyBlocks(1)
	var builder archive.SealBuilder
	for height := uint64(1); height < n.Kestrel.State().GetAccumulatorFirstHeight(); height++ {
		builder.AddLeaf(protocol.BlockLeaf{Height: height, BlockHash: n.Kestrel.GetBlock(height).Header.Hash()})
	}
	n.Kestrel.CommitGovernance(protocol.Governance{Action: protocol.ActionSealHistory, Seal: builder.GetSeal()})
	n.replaceValidators(4)
	current := n.listCurrentFiles()[0]
	anchor, err := chain.Unwrap(n.kestrel.sdk).GetArchiveAnchor(n.ctx)
	require.NoError(t, err)
	require.NoError(t, n.kestrel.validators[0].store.GetArchive().StoreSeal(n.ctx, archive.NewReader(chain.Unwrap(n.kestrel.sdk).BuildArchiveOptions()), anchor))
	n.config = current
	n.openClient()

	proof := n.getProof(reference)
	require.Equal(t, client.StateSaved, verifyProofFile(t, current, proof.Encode()).Status.State)
	proof.SourceAnchor.Seal = nil
	_, err = proof.Verify(current)
	require.ErrorIs(t, err, protocol.ErrInvalidBlockProof)
}

// BenchmarkProofSize reports the file of an acknowledged transfer in a full batch, with 21 validators on each ledger, before and
// after the source's set has retired.
func BenchmarkProofSize(b *testing.B) {
	n := startNetworkOfSize(b, 21)
	transfers := make([]protocol.SignedTransaction, protocol.MaxBatchPackets)
	for index := range transfers {
		transfers[index] = n.signTransfer(uint64(index) + 1)
	}
	n.commitTogether(transfers...)
	n.RelayUntilIdle()
	reference := n.newReference(transfers[0])
	signedSize := len(n.getProof(reference).Encode())
	update := n.Kestrel.BuildGovernance(protocol.ActionUpdateValidators, n.Kestrel.DeriveValidators(21, 21), 0)
	require.Empty(b, n.Kestrel.CommitTransactions(n.Kestrel.SignOperation(0, update)).Skipped)
	n.Kestrel.CommitEmptyBlocks(1024)
	n.publishBlocks()
	n.openClient()
	var anchored *client.Proof
	for b.Loop() {
		anchored = n.getProof(reference)
	}
	b.ReportMetric(float64(signedSize), "signed-B")
	b.ReportMetric(float64(len(anchored.Encode())), "anchored-B")
	b.ReportMetric(float64(len(slices.Concat(anchored.SourceChanges...))), "set-changes-B")
}

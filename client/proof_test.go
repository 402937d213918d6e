package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func (n *testNetwork) getProof(reference client.Reference) *client.Proof {
	n.publishBlocks()
	proof, err := n.kestrel.sdk.GetProof(n.ctx, reference)
	require.NoError(n.t, err)
	return proof
}

func verifyProofFile(t testing.TB, network *client.Network, contents []byte) *client.VerifiedProof {
	proof, err := client.DecodeProof(contents)
	require.NoError(t, err)
	verified, err := proof.Verify(network)
	require.NoError(t, err)
	return verified
}

func TestProofOfEachStateIsSmallAndVerifiesOffline(t *testing.T) {
	t.Parallel()
	n := startNetworkOfSize(t, 21)
	send := &protocol.Send{Payment: n.Kestrel.BuildTransfer(4).Payment}
	references := n.commitTogether(n.signTransfer(8, setTimeoutHeight(1)),
		n.Kestrel.SignOperation(0, send), n.Kestrel.SignOperation(0, &protocol.OpenChannel{FeeDenom: "ukes", Fee: send.Fee}))
	references = append(references, n.commitTransfers(3000)[1500])
	n.Osprey.CommitEmptyBlocks(1)
	provenStates := make(map[client.State]bool)
	for range 3 {
		for _, reference := range references {
			contents := n.getProof(reference).Encode()
			require.Less(t, len(contents), 10_000)
			expected := n.getStatus(reference)
			if expected.State == client.StateAcknowledged {
				expected.Credited = client.Milestone{}
			}
			expected.DestinationHeight = 0
			expected.Declined = false
			expected.Refundable = false
			require.Equal(t, expected, verifyProofFile(t, n.config, contents).Status)
			provenStates[expected.State] = true
		}
		n.RelayOnce()
	}
	require.Len(t, provenStates, 5)
	_, err := n.kestrel.sdk.GetProof(n.ctx, n.newReference(n.signTransfer(1)))
	require.ErrorIs(t, err, client.ErrNoProof)
}

func TestProofCarriesEverySetChangeAndNamesItsSigners(t *testing.T) {
	n := startNetwork(t)
	for _, firstIndex := range []int{4, 0, 8} {
		n.replaceValidators(firstIndex)
		n.Osprey.CommitRelays(n.Osprey.FetchHeader(n.Kestrel.Height() - 1))
	}
	reference := n.commitTransfer(7)
	n.RelayOnce()
	n.replaceValidators(12)
	proof := n.getProof(reference)
	signers := verifyProofFile(t, n.config, proof.Encode()).Signers
	require.Equal(t, n.Kestrel.DeriveValidators(12, 4), signers[0].Validators)
	require.Equal(t, []string{"kestrel", "osprey"}, []string{signers[0].LedgerID, signers[1].LedgerID})

	n.config.Ledgers[0].Validators = signers[0].Validators
	require.Equal(t, signers, verifyProofFile(t, n.config, proof.Encode()).Signers)
	n.config.Ledgers[0].Validators = n.Kestrel.DeriveValidators(0, 4)
	otherNetwork := *n.config
	otherNetwork.NetworkID[0]++
	_, err := proof.Verify(&otherNetwork)
	require.ErrorIs(t, err, lightclient.ErrWrongNetwork)
	proof.SourceChanges = proof.SourceChanges[2:]
	_, err = proof.Verify(n.config)
	require.ErrorContains(t, err, "set_chain_hash")
}

func FuzzProofFile(f *testing.F) {
	n := startNetworkOfSize(f, 4)
	n.replaceValidators(4)
	n.Osprey.CommitRelays(n.Osprey.FetchHeader(2))
	reference := n.commitTransfer(7)
	n.RelayOnce()
	f.Add(n.getProof(reference).Encode())
	n.replaceValidators(8)
	n.publishBlocks()
	n.openClient()
	seed := n.getProof(reference).Encode()
	expected := verifyProofFile(f, n.config, seed).Status
	f.Add(seed)
	f.Fuzz(func(t *testing.T, contents []byte) {
		alloctest.RequireBounded(t, len(contents), func() { _, _ = client.DecodeProof(contents) })
		proof, err := client.DecodeProof(contents)
		if err != nil {
			return
		}
		require.Equal(t, contents, proof.Encode())
		if verified, err := proof.Verify(n.config); err == nil {
			require.Equal(t, expected.Packet, verified.Status.Packet)
			require.True(t, expected.State.HasReached(verified.Status.State))
		}
	})
}

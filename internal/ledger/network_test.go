package ledger_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// newTestNetwork returns another network with the ledger IDs, the accounts and the validator keys of a fixture.
func newTestNetwork(t testing.TB, version protocol.Version) fixture {
	return fixture{Pair: ledgertest.NewPair(t, ledgertest.Options{Version: version, GenesisDelay: time.Hour}), t: t}
}

func TestNothingOfAnotherNetworkVerifies(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		other := newTestNetwork(t, f.Kestrel.State().Version())
		if f.Kestrel.State().Version() == protocol.Version1 {
			f.Upgrade()
			other.Upgrade()
		}
		_, err := f.Kestrel.Parameters.PrepareTransaction(signTransfer(other.Kestrel, 0))
		require.Equal(t, protocol.CodeWrongNetwork, protocol.GetRejectionCode(err))

		approved := other.Kestrel.BuildGovernance(protocol.ActionUpdateValidators, other.Kestrel.DeriveValidators(10, 4), 0)
		require.ErrorContains(t, requireSkipped(t, f.Kestrel, protocol.CodeUnauthorized, f.Kestrel.SignOperation(0, approved)), "signature")

		delivery := other.fetchDelivery(other.sendBatch(0, 1000))
		header := other.Kestrel.GetBlock(other.Kestrel.Height()).Header
		requireInvalidBlock(t, f.Osprey, lightclient.ErrWrongNetwork, f.Osprey.PrepareHeader(header))
		requireInvalidBlock(t, f.Osprey, lightclient.ErrWrongNetwork, f.Osprey.PrepareEvidence(f.Kestrel.GetBlock(header.Height()).Header, header))
		replayed := f.Osprey.PrepareRelay(delivery.Message, delivery.Body.Encoded)
		require.ErrorIs(t, replayed.VerifyProof(header.Trailer.ProtocolRoot), lightclient.ErrInvalidProof, "a commitment names its network")

		_, err = ledger.ReadSnapshot(f.Kestrel.Parameters, bytes.NewReader(encodeSnapshot(t, other.Kestrel.State())), header.Trailer)
		require.ErrorContains(t, err, "genesis_hash")
	})
}

func TestVersion1HeadersAreValidOnlyBelowTheActivation(t *testing.T) {
	f := newVersion1Fixture(t)
	other := newTestNetwork(t, protocol.Version1)
	other.Kestrel.CommitEmptyBlocks(9)
	f.Kestrel.Upgrade()
	fetchForeignHeader := func(height uint64) *ledger.Relay {
		return f.Osprey.PrepareHeader(other.Kestrel.GetBlock(height).Header)
	}

	// Version 1 cannot tell the networks apart. The first version 2 header evicts what it let in.
	f.Osprey.CommitRelays(f.Osprey.FetchHeader(2), fetchForeignHeader(9))
	f.Osprey.CommitProposal(&ledger.Block{Relays: []*ledger.Relay{f.Osprey.FetchHeader(3)}}, ledger.ProposalOptions{})
	_, err := f.Osprey.State().Client().GetRoot(9)
	require.ErrorIs(t, err, counterparty.ErrUnknownHeight)
	_, err = f.Osprey.State().Client().GetRoot(2)
	require.NoError(t, err)
	requireNoEffect(t, f.Osprey, lightclient.ErrWrongNetwork, fetchForeignHeader(9))
	evidence := f.Osprey.PrepareEvidence(f.Kestrel.GetBlock(3).Header, other.Kestrel.GetBlock(3).Header)
	requireNoEffect(t, f.Osprey, lightclient.ErrWrongNetwork, evidence)

	// Nor may the other network's old headers freeze the client for all time.
	evidence = f.Osprey.PrepareEvidence(f.Kestrel.GetBlock(1).Header, other.Kestrel.GetBlock(1).Header)
	requireNoEffect(t, f.Osprey, counterparty.ErrStaleHeight, evidence)

	recoverClient(f.Osprey)
	requireNoEffect(t, f.Osprey, lightclient.ErrWrongNetwork, fetchForeignHeader(9))
}

func TestUpgradedLedgerTakesNoNewVersion1Header(t *testing.T) {
	f := newVersion1Fixture(t)
	other := newTestNetwork(t, protocol.Version1)
	other.sendBatch(0, 1000)
	f.Upgrade()
	// Its height is below the activation, but its batch would mint vouchers that nothing backs.
	requireNoEffect(t, f.Osprey, counterparty.ErrStaleHeight, f.Osprey.PrepareHeader(other.Kestrel.GetBlock(1).Header))
}

package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// buildListing lists a voucher, or a native denom with a supply of 5,000 for account 0.
func buildListing(name string) *protocol.Governance {
	listing := &protocol.Governance{
		Action: protocol.ActionListDenom,
		Denom:  protocol.DenomParameters{Name: name, MinimumFee: minimumFee, Symbol: "EUR", Decimals: 6},
	}
	if !protocol.IsVoucherDenom(name) {
		listing.Supply = protocol.NewAmount(5000)
		listing.SupplyReceiver = senderAddress
	}
	return listing
}

func buildDenomUpdate(host *ledgertest.Ledger, name string, change func(*protocol.DenomParameters)) *protocol.Governance {
	update := &protocol.Governance{Action: protocol.ActionUpdateDenom, Denom: *host.State().LedgerParameters().FindDenom(name)}
	change(&update.Denom)
	return host.Approve(update)
}

func setPaused(host *ledgertest.Ledger, name string, paused bool) {
	host.CommitGovernance(*buildDenomUpdate(host, name, func(denom *protocol.DenomParameters) { denom.Paused = paused }))
}

func TestNewDenomIsRefundedUntilTheDestinationListsIt(t *testing.T) {
	f := newFixture(t)
	transfer := f.Kestrel.BuildTransfer(transferAmount)
	transfer.Denom = "ueur"
	transfer.TimeoutHeight = 2
	preparedEarly := f.Kestrel.BuildBundle(f.Kestrel.SignOperation(0, transfer), signTransfer(f.Kestrel, 0))
	listed := f.Kestrel.CommitGovernance(*buildListing("ueur"))
	require.Equal(t, buildSupply("ueur", 5000, 0, 0), listed.GetSupply("ueur"))
	require.Empty(t, f.Kestrel.CommitBlock(&ledger.Block{Bundles: []*ledger.Bundle{preparedEarly}}).Skipped)

	f.RelayUntilIdle()
	require.False(t, f.Osprey.State().Client().IsFrozen())
	require.EqualValues(t, transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom), "the batch's other packet is credited")
	f.Osprey.CommitEmptyBlocks(1)
	f.RelayUntilIdle()
	require.EqualValues(t, 5000-2, f.Kestrel.GetBalance(senderAddress, "ueur"))

	transfer.TimeoutHeight = 1000
	f.Kestrel.CommitTransactions(f.Kestrel.SignOperation(0, transfer))
	deliveries := f.Osprey.ListPendingRelays()
	f.Osprey.CommitGovernance(*buildListing("kestrel/ueur"))
	f.Osprey.CommitRelays(deliveries...)
	require.EqualValues(t, transferAmount, f.Osprey.GetBalance(receiverAddress, "kestrel/ueur"))
}

func TestDenomIndexesAreAppendOnlyAndProvable(t *testing.T) {
	host := newFixture(t).Kestrel
	for index := len(host.Parameters.Denoms); index < protocol.MaxDenoms; index++ {
		host.CommitGovernance(*buildListing(fmt.Sprintf("denom%d", index)))
	}
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeInvalidField, host.SignOperation(0, host.Approve(buildListing("ueur")))), "at most 254")
	state := host.State()
	value, proof, err := state.Channels().ProveKey(protocol.BuildParametersKey())
	require.NoError(t, err)
	require.NoError(t, lightclient.VerifyEntry(state.ProtocolRoot(), lightclient.Entry{Key: protocol.BuildParametersKey(), Value: value}, proof))
	parameters, err := protocol.DecodeLedgerParameters(value)
	require.NoError(t, err)
	balances, err := lightclient.VerifyBalances(state.BalancesRoot(), senderAddress, state.ProveBalances(senderAddress))
	require.NoError(t, err)
	require.Equal(t, nativeDenom, parameters.Denoms[balances[0].DenomIndex].Name)
	require.Equal(t, "denom253", parameters.Denoms[balances[len(balances)-1].DenomIndex].Name)
}

func TestInapplicableDenomChangesAreSkipped(t *testing.T) {
	host := newFixture(t).Kestrel
	for name, expectedError := range map[string]string{nativeDenom: "already listed", "kestrel/ueur": `must start with "osprey/"`} {
		require.ErrorContains(t, requireSkipped(t, host, protocol.CodeInvalidField, host.SignOperation(0, host.Approve(buildListing(name)))), expectedError)
	}
	update := &protocol.Governance{Action: protocol.ActionUpdateDenom, Denom: protocol.DenomParameters{Name: "ueur"}}
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeUnknownDenom, host.SignOperation(0, host.Approve(update))), "ueur")
}

func TestGovernanceTakesEffectFromTheNextBlock(t *testing.T) {
	host := newFixture(t).Kestrel
	update := buildDenomUpdate(host, nativeDenom, func(denom *protocol.DenomParameters) { denom.MinimumFee = protocol.NewAmount(4) })
	transfer := signTransfer(host, 0)
	require.Empty(t, host.CommitTransactions(host.SignOperation(0, update), transfer).Skipped)
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeFeeTooLow, signTransfer(host, 0)), "minimum of 4")
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeDuplicate, transfer), "already executed")
}

func TestPauseStopsTransfersAndCreditsButNotSendsOrRefunds(t *testing.T) {
	f := newFixture(t)
	id := f.sendBatch(0, 5)
	setPaused(f.Kestrel, nativeDenom, true)
	setPaused(f.Osprey, voucherDenom, true)
	require.ErrorContains(t, requireSkipped(t, f.Kestrel, protocol.CodeDenomPaused, signTransfer(f.Kestrel, 0)), nativeDenom)
	require.Empty(t, f.Kestrel.CommitTransactions(f.Kestrel.SignOperation(2, &protocol.Send{Payment: f.Kestrel.BuildTransfer(1).Payment})).Skipped)

	require.Zero(t, f.Osprey.CommitRelays(f.fetchDelivery(id)).Counts.CreditedPackets)
	setPaused(f.Osprey, voucherDenom, false)
	requireNoEffect(t, f.Osprey, channel.ErrAlreadyReceived, f.fetchDelivery(id))
	require.Zero(t, f.Kestrel.CommitRelays(f.fetchAcknowledgement(id)).Counts)
	requireNoEffect(t, f.Kestrel, channel.ErrNothingToSettle, f.fetchAcknowledgement(id))
	f.Osprey.CommitEmptyBlocks(2)
	require.Equal(t, 1, f.Kestrel.CommitRelays(f.fetchAcknowledgement(id)).Counts.RefundedPackets)
}

func TestGovernanceFreezesTheClientAfterItsBlock(t *testing.T) {
	f := newFixture(t)
	block := f.Osprey.BuildRelayBlock(f.fetchDelivery(f.sendBatch(0, 1000)))
	freeze := f.Osprey.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient})
	block.Bundles = []*ledger.Bundle{f.Osprey.BuildBundle(f.Osprey.SignOperation(0, freeze))}
	require.Equal(t, 1, f.Osprey.CommitBlock(block).Counts.CreditedPackets)
	requireNoEffect(t, f.Osprey, counterparty.ErrFrozen, f.fetchDelivery(f.sendBatch(0, 1000)))

	recoverClient(f.Osprey)
	f.Kestrel.CommitEmptyBlocks(1)
	f.RelayUntilIdle()
	require.EqualValues(t, 2*transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom))
}

func TestValidatorsEarnExactlyInProportionToTheirPower(t *testing.T) {
	host := newFixture(t).Kestrel
	validators := host.DeriveValidators(10, 3)
	for index, power := range []uint64{10 << 36, 2 << 36, 1 << 36} {
		validators[index].Power = power
	}
	// The genesis set earns less than a unit each. That unit passes to the new set.
	host.CommitTransactions(signTransfer(host, 0))
	replaceValidators(host, validators)
	for range 25 {
		host.CommitTransactions(signTransfer(host, 0))
	}
	for index, expected := range []uint64{20, 4, 2} {
		require.Equal(t, expected, host.GetBalance(validators[index].PublicKey.Address(), nativeDenom))
	}
	require.Zero(t, host.GetBalance(ledgertest.ProposerAddress, nativeDenom))
	requireSupplyInvariant(t, host.State())
}

func TestSetChainCoversEveryChangeEvenARevertedOne(t *testing.T) {
	for _, startsAtVersion1 := range []bool{false, true} {
		host := newFixture(t).Kestrel
		if startsAtVersion1 {
			// The first change is then made by the last block of version 1.
			host = newVersion1Fixture(t).Kestrel
			host.CommitGovernance(*host.BuildUpgrade())
		}
		original := host.State().Validators()
		for _, validators := range []protocol.ValidatorSet{host.DeriveValidators(10, 4), original, original} {
			replaceValidators(host, validators)
		}
		var expected protocol.Hash
		for height := uint64(1); height <= host.Height(); height++ {
			header := host.GetBlock(height).Header
			if header.ChangesValidators() {
				expected = protocol.ExtendSetChain(expected, height, header.NextValidators)
			}
			require.Equal(t, expected, header.Trailer.SetChainHash, "height %d", height)
		}
		require.NotZero(t, expected)
	}
}

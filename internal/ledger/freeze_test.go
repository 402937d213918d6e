package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// buildEvidence returns two conflicting headers of the counterparty's first height.
func buildEvidence(host *ledgertest.Ledger) *ledger.Relay {
	return host.PrepareEvidence(host.Counterparty.GetBlock(1).Header, host.Counterparty.ForgeHeader(1, protocol.Trailer{}))
}

func buildRecovery(host *ledgertest.Ledger) *protocol.Governance {
	return host.BuildGovernance(protocol.ActionRecoverClient, host.Counterparty.State().Validators(), host.Counterparty.Height())
}

func recoverClient(host *ledgertest.Ledger) {
	if host.State().Version() >= protocol.Version3 && !host.State().Client().IsFrozen() {
		host.CommitGovernance(protocol.Governance{Action: protocol.ActionFreezeClient})
	}
	host.CommitGovernance(*buildRecovery(host))
}

type forgedTransfer protocol.Packet

func (f forgedTransfer) BuildPacket() protocol.Packet { return protocol.Packet(f) }

// forgeDelivery returns the header and the delivery of a batch that host's counterparty never sent,
// but that its validators sign. Each coin is one packet.
func forgeDelivery(t *testing.T, host *ledgertest.Ledger, coins ...protocol.Coin) (header, delivery *ledger.Relay) {
	host.Counterparty.CommitEmptyBlocks(1)
	height := host.Counterparty.Height()
	editor := host.Counterparty.GetBlock(0).State.Channels().Edit()
	for _, coin := range coins {
		payment := protocol.Payment{Receiver: receiverAddress, Denom: coin.Denom, Amount: coin.Amount}
		editor.AppendPacket(0, forgedTransfer{Payment: payment, TimeoutHeight: 1000})
	}
	batch := editor.SealBatches(host.Parameters.Inbound(), height)[0]
	forged := editor.Commit(protocol.Hash{})
	_, proof, err := forged.ProveKey(protocol.BuildCommitmentKey(batch.BatchID))
	require.NoError(t, err)
	return host.PrepareHeader(host.Counterparty.ForgeHeader(height, protocol.Trailer{ProtocolRoot: forged.Root()})),
		host.PrepareRelay(protocol.RelayMessage{Kind: protocol.RelayReceiveBatch, Height: height, Batch: batch.BatchHeader, Proof: proof}, batch.Body)
}

func commitForgedDelivery(t *testing.T, host *ledgertest.Ledger, coins ...protocol.Coin) *ledgertest.FinalizedBlock {
	header, delivery := forgeDelivery(t, host, coins...)
	return host.CommitBlock(&ledger.Block{Relays: []*ledger.Relay{header, delivery}})
}

func TestFrozenClientStopsSendsCreditsAndRefundsUntilRecovery(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		id := f.sendBatch(0, 1)
		f.Osprey.CommitTransactions(f.Osprey.SignOperation(0, f.Osprey.BuildTransfer(7)))
		evidence := buildEvidence(f.Kestrel)
		frozen := f.Kestrel.CommitRelays(f.Kestrel.FetchHeader(1), evidence)
		require.True(t, ledgertest.DecodeEvents[*protocol.BlockSummary](t, frozen)[0].ClientFrozen)

		requireNoEffect(t, f.Kestrel, counterparty.ErrFrozen, f.fetchTimeout(id))
		requireNoEffect(t, f.Kestrel, counterparty.ErrFrozen, fetchLatestRelay(f.Kestrel, protocol.RelayReceiveBatch, f.getFirstBatchID()))
		requireNoEffect(t, f.Kestrel, counterparty.ErrFrozen, evidence)
		transfer := f.Kestrel.BuildTransfer(1)
		require.ErrorContains(t, requireSkipped(t, f.Kestrel, protocol.CodeClientFrozen, f.Kestrel.SignOperation(0, transfer)), "frozen")
		require.Empty(t, f.Kestrel.CommitTransactions(f.Kestrel.SignOperation(2, &protocol.Send{Payment: transfer.Payment})).Skipped)

		recoverClient(f.Kestrel)
		requireNoEffect(t, f.Kestrel, counterparty.ErrStaleHeight, evidence)
		f.Osprey.CommitEmptyBlocks(1)
		f.RelayUntilIdle()
		require.EqualValues(t, 7, f.Kestrel.GetBalance(receiverAddress, "osprey/uosp"))
		require.EqualValues(t, ledgertest.InitialBalance-2, f.Kestrel.GetBalance(senderAddress, nativeDenom))
	})
}

func TestRecoveryDiscardsForgedRoots(t *testing.T) {
	host := newFixture(t).Kestrel
	header, delivery := forgeDelivery(t, host, protocol.Coin{Denom: "uosp", Amount: protocol.NewAmount(1)})
	host.CommitRelays(header)
	recoverClient(host)
	requireInvalidBlock(t, host, counterparty.ErrStaleHeight, delivery)
	requireNoEffect(t, host, counterparty.ErrStaleHeight, header)
}

func TestEvidenceNeedsTwoQuorumsForDifferentBlocks(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		f.Osprey.CommitEmptyBlocks(1)
		header := f.Osprey.GetBlock(1).Header
		template := f.Osprey.GetHeaderTemplate(1)

		template.SignerCount = 3
		requireInvalidBlock(t, f.Kestrel, lightclient.ErrInvalidEvidence, f.Kestrel.PrepareEvidence(header, f.Osprey.SignHeader(template)))

		template.SignerCount = 2
		template.Items = [][]byte{protocol.Trailer{}.Encode()}
		requireInvalidBlock(t, f.Kestrel, lightclient.ErrInvalidHeader, f.Kestrel.PrepareEvidence(header, f.Osprey.SignHeader(template)))
		requireInvalidBlock(t, f.Kestrel, lightclient.ErrInvalidHeader, f.Kestrel.PrepareEvidence(f.Osprey.SignHeader(template), header))
	})
}

func TestImpossibleProvenBatchCreditsNothingAndFreezesClient(t *testing.T) {
	one := protocol.NewAmount(1)
	sixty := protocol.NewAmount(60)
	for name, coins := range map[string][]protocol.Coin{
		"sum exceeds the escrow of 101": {{Denom: "uosp", Amount: one}, {Denom: voucherDenom, Amount: sixty}, {Denom: voucherDenom, Amount: sixty}},
		"sum overflows":                 {{Denom: "uosp", Amount: maxAmount}, {Denom: "uosp", Amount: one}},
		"voucher supply overflows":      {{Denom: "uosp", Amount: maxAmount}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothVersions(t, func(t *testing.T, f fixture) {
				f.sendBatch(0, 1000)
				f.Osprey.CommitTransactions(f.Osprey.SignOperation(0, buildOpenChannel(f.Osprey)))
				transfer := f.Osprey.BuildTransfer(1)
				transfer.ChannelID = 1
				f.Osprey.CommitTransactions(f.Osprey.SignOperation(0, transfer))
				f.RelayUntilIdle()

				before := f.Kestrel.State()
				block := commitForgedDelivery(t, f.Kestrel, coins...)
				require.True(t, block.State.Client().IsFrozen())
				require.Equal(t, before.BalancesRoot(), block.State.BalancesRoot())
				require.Equal(t, before.ListSupplies(), block.State.ListSupplies())
				require.Zero(t, block.State.Channels().LiveCounts())
				require.Empty(t, ledgertest.DecodeEvents[*protocol.BatchReceived](t, block))
			})
		})
	}
}

func TestRefundFromDrainedEscrowFreezesClient(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		id := f.sendBatch(0, 1)
		drained := commitForgedDelivery(t, f.Kestrel, protocol.Coin{Denom: voucherDenom, Amount: protocol.NewAmount(1)})
		require.Equal(t, 1, drained.Counts.CreditedPackets)

		f.Osprey.CommitEmptyBlocks(1)
		block := f.Kestrel.CommitRelays(f.fetchTimeout(id))
		require.True(t, block.State.Client().IsFrozen())
		require.Equal(t, drained.State.BalancesRoot(), block.State.BalancesRoot())
		require.Equal(t, 1, block.State.Channels().LiveCounts().Packets)
	})
}

func TestUnknownDenomFreezesOnlyAVersion1Client(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		block := commitForgedDelivery(t, f.Kestrel, protocol.Coin{Denom: "ueur", Amount: protocol.NewAmount(1)})
		require.Zero(t, block.Counts.CreditedPackets)
		require.Equal(t, block.State.Version() == protocol.Version1, block.State.Client().IsFrozen())
	})
}

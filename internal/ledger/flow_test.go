package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// transferFlow is transferAmount with its delivery share.
	transferFlow        = transferAmount + 1
	kestrelWindowBlocks = 60
)

// setFlowLimit sets limits for windows of two minutes.
func setFlowLimit(host *ledgertest.Ledger, name string, maxOutflow, maxInflow uint64) {
	host.CommitGovernance(*buildDenomUpdate(host, name, func(denom *protocol.DenomParameters) {
		denom.FlowLimit = protocol.FlowLimit{WindowSeconds: 120, MaxOutflow: protocol.NewAmount(maxOutflow), MaxInflow: protocol.NewAmount(maxInflow)}
	}))
}

func requireOutflowIsRefused(t *testing.T, host *ledgertest.Ledger) {
	t.Helper()
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeFlowLimitExceeded, signTransfer(host, 0)), "the next window starts at height")
}

func TestOutflowLimitRefusesInBlockOrderUntilTheNextWindow(t *testing.T) {
	host := newFixture(t).Kestrel
	setFlowLimit(host, nativeDenom, 2*transferFlow, 0)
	// The refused transfer must not keep its sender's funds from the next one.
	transactions := []protocol.SignedTransaction{host.SignOperation(7, host.BuildTransfer(ledgertest.InitialBalance-ledgertest.MinimumFee))}
	for accountIndex := 7; accountIndex >= 0; accountIndex-- {
		transactions = append(transactions, host.SignOperation(accountIndex, host.BuildTransfer(transferAmount)))
	}
	block, _ := host.CommitProposal(&ledger.Block{Bundles: []*ledger.Bundle{host.BuildBundle(transactions...)}}, ledger.ProposalOptions{})
	require.Equal(t, protocol.EncodeBundle(transactions[1:3]), block.Block.Bundles[0].Body)
	require.Equal(t, protocol.NewAmount(2*transferFlow), block.GetSupply(nativeDenom).Escrowed)

	host.CommitEmptyBlocks(kestrelWindowBlocks - 2)
	requireOutflowIsRefused(t, host)
	require.Empty(t, host.CommitTransactions(signTransfer(host, 0)).Skipped)
}

func TestCreditsAndRefundsOfTheSameWindowOffsetOutflow(t *testing.T) {
	f := newFixture(t)
	f.sendBatch(0, 1)
	setFlowLimit(f.Kestrel, nativeDenom, transferFlow, 0)
	f.sendBatch(0, 2)
	f.Osprey.CommitEmptyBlocks(1)
	f.Kestrel.CommitRelays(f.Kestrel.ListPendingRelays()...)
	requireOutflowIsRefused(t, f.Kestrel)

	f.Osprey.CommitEmptyBlocks(1)
	f.RelayUntilIdle()
	f.sendBatch(0, 1000)
	f.RelayUntilIdle()
	returning := f.Osprey.BuildTransfer(50)
	returning.Denom = voucherDenom
	f.Osprey.CommitTransactions(f.Osprey.SignOperation(1, returning))
	f.RelayUntilIdle()
	requireOutflowIsRefused(t, f.Kestrel)
	require.Empty(t, f.Kestrel.CommitTransactions(f.Kestrel.SignOperation(0, f.Kestrel.BuildTransfer(50))).Skipped)
}

func TestPacketOverTheInflowLimitIsRefundedAndBlocksNoOther(t *testing.T) {
	f := newFixture(t)
	setFlowLimit(f.Osprey, voucherDenom, 0, 2*transferFlow)
	large := f.Kestrel.BuildTransfer(2 * transferAmount)
	large.TimeoutHeight = 5
	f.Kestrel.CommitTransactions(signTransfer(f.Kestrel, 0), f.Kestrel.SignOperation(2, large), signTransfer(f.Kestrel, 0))
	received := f.Osprey.CommitRelays(f.Osprey.ListPendingRelays()...)
	require.Equal(t, protocol.Bitmap{0b101}, ledgertest.DecodeEvents[*protocol.BatchReceived](t, received)[0].Credited)

	f.Osprey.CommitEmptyBlocks(3)
	f.RelayUntilIdle()
	require.EqualValues(t, ledgertest.InitialBalance-2, f.Kestrel.GetBalance(ledgertest.DeriveAccountKey(2).Address(), nativeDenom))
	require.Zero(t, f.Kestrel.State().Channels().LiveCounts())
}

func TestHostileQuorumTakesAtMostTheInflowQuota(t *testing.T) {
	const quota = 300
	f := newFixture(t)
	channelID := f.openOrderedChannel(false)
	f.sendBatch(channelID, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000)
	f.RelayUntilIdle()
	setFlowLimit(f.Kestrel, nativeDenom, 0, quota)

	// The quorum's own transfers, which it will refund, must not raise the quota.
	refundable := f.sendBatch(0, 10, 10)
	coin := protocol.Coin{Denom: voucherDenom, Amount: protocol.NewAmount(transferAmount)}
	require.Equal(t, 3, commitForgedDelivery(t, f.Kestrel, coin, coin, coin, coin, coin, coin).Counts.CreditedPackets)
	f.Osprey.CommitEmptyBlocks(10)
	block := f.Kestrel.CommitRelays(f.fetchTimeout(refundable))
	require.Equal(t, protocol.NewAmount(8*transferFlow-quota), block.GetSupply(nativeDenom).Escrowed)
}

func TestAcknowledgedOutflowOffsetsInflow(t *testing.T) {
	f := newFixture(t)
	setFlowLimit(f.Kestrel, nativeDenom, 0, 1)
	f.sendBatch(0, 1000)
	f.RelayUntilIdle()
	returning := f.Osprey.BuildTransfer(50)
	returning.Denom = voucherDenom
	f.Osprey.CommitTransactions(f.Osprey.SignOperation(1, returning))
	require.Equal(t, 1, f.Kestrel.CommitRelays(f.Kestrel.ListPendingRelays()...).Counts.CreditedPackets)
}

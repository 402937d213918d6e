package ledger_test

import (
	"math/rand/v2"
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
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeFlowLimitExceeded, signTransfer(host, 0)), "the net outflow of ukes would exceed")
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

func TestAcknowledgedOutflowOffsetsLaterInflowOfAVersion2Window(t *testing.T) {
	f := newFixtureAt(t, protocol.Version2)
	setFlowLimit(f.Kestrel, nativeDenom, 0, 1)
	f.sendBatch(0, 1000)
	f.RelayUntilIdle()
	returning := f.Osprey.BuildTransfer(50)
	returning.Denom = voucherDenom
	f.Osprey.CommitTransactions(f.Osprey.SignOperation(1, returning))
	require.Equal(t, 1, f.Kestrel.CommitRelays(f.Kestrel.ListPendingRelays()...).Counts.CreditedPackets)
}

func TestInflowLimitHoldsAcrossTheEdgeOfAFixedWindow(t *testing.T) {
	const ospreyWindowBlocks = 10
	for version, expectedCredits := range map[protocol.Version]int{protocol.Version2: 2, protocol.Version3: 1} {
		f := newFixtureAt(t, version)
		setFlowLimit(f.Osprey, voucherDenom, 0, transferFlow)
		f.Osprey.CommitEmptyBlocks(ospreyWindowBlocks - 1)
		for range 2 {
			f.sendBatch(0, 1000)
			f.Osprey.CommitRelays(f.Osprey.ListPendingRelays()...)
		}
		require.EqualValues(t, expectedCredits*transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom))
	}
}

// returnVouchers sends amount back from Osprey, and returns the number of packets that Kestrel credits.
func (f fixture) returnVouchers(amount uint64) int {
	returning := f.Osprey.BuildTransfer(amount)
	returning.Denom = voucherDenom
	require.Empty(f.t, f.Osprey.CommitTransactions(f.Osprey.SignOperation(1, returning)).Skipped)
	return f.Kestrel.CommitRelays(f.Kestrel.ListPendingRelays()...).Counts.CreditedPackets
}

func TestAcknowledgedOutflowOffsetsOnlyEarlierInflow(t *testing.T) {
	f := newFixture(t)
	setFlowLimit(f.Kestrel, nativeDenom, 0, 40)
	f.sendBatch(0, 1000)
	f.RelayUntilIdle()
	require.Equal(t, 1, f.returnVouchers(29))
	require.Equal(t, "10", f.Kestrel.State().DescribeDenoms()[0].RemainingInflow.String())
	require.Zero(t, f.returnVouchers(10))
	f.sendBatch(0, 1000)
	f.RelayUntilIdle()
	require.Equal(t, 1, f.returnVouchers(39))
}

func TestRefundOfAnOffsetPacketReturnsNoQuota(t *testing.T) {
	f := newFixture(t)
	f.sendBatch(0, 1000)
	f.RelayUntilIdle()
	f.Kestrel.CommitGovernance(*buildDenomUpdate(f.Kestrel, nativeDenom, func(denom *protocol.DenomParameters) {
		denom.FlowLimit = protocol.FlowLimit{WindowSeconds: 86_400, MaxOutflow: protocol.NewAmount(transferFlow + 20)}
	}))
	expiring := f.sendBatch(0, f.Osprey.Height()+2)
	require.Equal(t, 1, f.returnVouchers(80))
	f.sendBatch(0, 1000)
	f.Osprey.CommitEmptyBlocks(1)
	require.Equal(t, 1, f.Kestrel.CommitRelays(f.fetchTimeout(expiring)).Counts.RefundedPackets)
	requireOutflowIsRefused(t, f.Kestrel)
}

func TestRefundReturnsTheQuotaThatNoCreditHasOffset(t *testing.T) {
	f := newFixture(t)
	f.sendBatch(0, 1000)
	f.RelayUntilIdle()
	setFlowLimit(f.Kestrel, nativeDenom, transferFlow, 0)
	expiring := f.sendBatch(0, f.Osprey.Height()+2)
	require.Equal(t, 1, f.returnVouchers(1))
	f.Osprey.CommitEmptyBlocks(1)
	require.Equal(t, 1, f.Kestrel.CommitRelays(f.fetchTimeout(expiring)).Counts.RefundedPackets)
	require.Equal(t, protocol.NewAmount(transferFlow), *f.Kestrel.State().DescribeDenoms()[0].RemainingOutflow)
	requireEverySnapshotContinues(t, f.Kestrel)
}

func TestNetOutflowOfEveryIntervalIsWithinTheLimit(t *testing.T) {
	const limit = 1000
	random := rand.New(rand.NewPCG(1, 1))
	f := newFixture(t)
	f.Kestrel.CommitTransactions(f.Kestrel.SignOperation(0, f.Kestrel.BuildTransfer(100_000)))
	f.RelayUntilIdle()
	setFlowLimit(f.Kestrel, nativeDenom, limit, 0)
	firstHeight := f.Kestrel.Height()
	for range 5 * kestrelWindowBlocks {
		if random.IntN(25) == 0 {
			f.returnVouchers(1 + random.Uint64N(2*limit))
		} else {
			f.Kestrel.CommitTransactions(f.Kestrel.SignOperation(0, f.Kestrel.BuildTransfer(1+random.Uint64N(limit/5))))
		}
	}
	getEscrow := func(height uint64) float64 {
		return f.Kestrel.GetBlock(height).GetSupply(nativeDenom).Escrowed.Float64()
	}
	var maxOutflow float64
	for start := firstHeight; start < f.Kestrel.Height(); start++ {
		for end := start; end <= min(start+kestrelWindowBlocks, f.Kestrel.Height()); end++ {
			maxOutflow = max(maxOutflow, getEscrow(end)-getEscrow(start))
		}
	}
	require.LessOrEqual(t, maxOutflow, float64(limit))
	require.Greater(t, maxOutflow, 0.98*limit)
	requireEverySnapshotContinues(t, f.Kestrel)
}

func TestUpgradeToVersion3KeepsTheUsedQuota(t *testing.T) {
	f := newFixtureAt(t, protocol.Version2)
	setFlowLimit(f.Kestrel, nativeDenom, transferFlow, 0)
	f.sendBatch(0, 1000)
	f.Kestrel.Upgrade()
	requireOutflowIsRefused(t, f.Kestrel)
}

func TestRefundAfterTheUpgradeReturnsOnlyTheQuotaOfTheLastWindow(t *testing.T) {
	f := newFixtureAt(t, protocol.Version2)
	setFlowLimit(f.Kestrel, nativeDenom, transferFlow, 0)
	ofEarlierWindow := f.sendBatch(0, f.Osprey.Height()+2)
	f.Kestrel.CommitEmptyBlocks(kestrelWindowBlocks)
	ofLastWindow := f.sendBatch(0, f.Osprey.Height()+2)
	f.Kestrel.Upgrade()
	f.Osprey.CommitEmptyBlocks(2)

	require.Equal(t, 1, f.Kestrel.CommitRelays(f.fetchTimeout(ofEarlierWindow)).Counts.RefundedPackets)
	requireOutflowIsRefused(t, f.Kestrel)
	require.Equal(t, 1, f.Kestrel.CommitRelays(f.fetchTimeout(ofLastWindow)).Counts.RefundedPackets)
	require.Equal(t, protocol.NewAmount(transferFlow), *f.Kestrel.State().DescribeDenoms()[0].RemainingOutflow)
	requireEverySnapshotContinues(t, f.Kestrel)
}

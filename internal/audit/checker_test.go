package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestCorrectHistoryIsCounted(t *testing.T) {
	recorded := buildLifecycle(t)
	report := recorded.runAudit(t, [2]uint64{})
	require.Empty(t, report.Violations)
	require.False(t, report.HistoryPruned)
	require.Equal(t, LedgerReport{
		LedgerID: "kestrel", FirstHeight: 1, LastHeight: recorded.getTip(kestrel).Height(),
		SentPackets: 6, CreditedPackets: 5, AcknowledgedPackets: 5, RefundedPackets: 1,
		Supplies: getSummary(recorded.getTip(kestrel)).Supplies,
	}, report.Ledgers[kestrel])
	require.Equal(t, 1, report.Ledgers[osprey].AcknowledgedPackets)
}

func TestEachKindOfViolationIsReported(t *testing.T) {
	getReceived := func(h history, index int) *protocol.BatchReceived {
		return listEvents[*protocol.BatchReceived](h[osprey]...)[index]
	}
	getSettled := func(h history, index int) *protocol.BatchSettled {
		return listEvents[*protocol.BatchSettled](h[kestrel]...)[index]
	}
	for _, test := range []struct {
		name, expectedPattern string
		mutate                func(h history)
	}{
		{"minted twice", `P2 .* osprey height 1: batch 0 .* credited again`, func(h history) {
			h[osprey][0].Events = append([]protocol.Event{getReceived(h, 0)}, h[osprey][0].Events...)
		}},
		{"replayed after pruning", `P2 .* credited, but kestrel had settled`, func(h history) { h.addToTip(osprey, getReceived(h, 0)) }},
		{"minted but never sent", `P2 .* batch 77 .* had not sent`, func(h history) { getReceived(h, 0).Batch.BatchIndex = 77 }},
		{"minted with altered packets", `P2 .* differs from the batch`, func(h history) { getReceived(h, 0).Packets[25] ^= 1 }},
		{"minted after its timeout", `P2 .* sequence 3 .* although its timeout_height`, func(h history) { getReceived(h, 1).Credited.Set(1) }},
		{"minted and refunded", `P2 .* sequence 3 .* refunded, but osprey credited`, func(h history) { getReceived(h, 1).Credited.Set(1) }},
		{"refunded and then minted", `P2 .* sequence 0 .* credited after the source settled`, func(h history) {
			refund := &protocol.BatchSettled{Batch: getSettled(h, 0).Batch, Refunded: protocol.Bitmap{0b01}}
			h[kestrel][0].Events = []protocol.Event{listEvents[*protocol.BatchSent](h[kestrel][0])[0], refund, getSummary(h[kestrel][0])}
		}},
		{"refunded early", `P2 .* sequence 3 .* below its timeout_height`, func(h history) { getSettled(h, 1).ProofHeight-- }},
		{"refunded twice", `P2 .* batch 1 .* is settled, but kestrel had settled`, func(h history) { h.addToTip(kestrel, getSettled(h, 1)) }},
		{"acknowledged but not minted", `P2 .* sequence 1 .* acknowledged, but osprey had not`, func(h history) { getReceived(h, 0).Credited[0] = 0b01 }},
		{"sequence reused", `P2 .* sequence 0 .* is sent, expected sequence 4`, func(h history) {
			h.addToTip(kestrel, listEvents[*protocol.BatchSent](h[kestrel]...)[0])
		}},
		{"header from the future", `P2 .* was not finalized`, func(h history) { getSummary(h[kestrel][0]).ClientHeight = 2 }},
		{"vouchers without a packet", `P3 .* voucher supply of kestrel/ukes is 7, but`, func(h history) {
			getSummary(h.getTip(osprey)).Supplies[1].Total = protocol.NewAmount(7)
		}},
		{"escrow below the vouchers", `P3 .* exceeds the escrow of 7 at kestrel`, func(h history) {
			getSummary(h.getTip(kestrel)).Supplies[0].Escrowed = protocol.NewAmount(7)
		}},
		{"vouchers above a concurrent escrow", `P3 .* osprey height 1 exceeds the escrow of 0 at kestrel height 0`, func(h history) {
			getSummary(h[osprey][0]).ClientHeight = 0
			getReceived(h, 0).ProofHeight = 0
		}},
		{"native tokens created", `P3 .* total supply of ukes changed`, func(h history) {
			getSummary(h.getTip(kestrel)).Supplies[0].Total = protocol.NewAmount(1 << 60)
		}},
		{"gap on an ordered channel", `P4 .* sequence 1 .* expected sequence 0`, func(h history) { getReceived(h, 2).Credited[0] = 0b10 }},
		{"repeat on an ordered channel", `P4 .* sequence 0 .* expected sequence 2`, func(h history) { h.addToTip(osprey, getReceived(h, 2)) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			recorded := buildLifecycle(t)
			test.mutate(recorded)
			lines := ""
			for _, violation := range recorded.runAudit(t, [2]uint64{}).Violations {
				lines += fmt.Sprintln(violation)
			}
			require.Regexp(t, test.expectedPattern, lines)
		})
	}
}

func TestPrunedHistoryIsStatedAndTheRestIsChecked(t *testing.T) {
	recorded := buildLifecycle(t)
	report := recorded.runAudit(t, [2]uint64{kestrel: 1, osprey: 2})
	require.Empty(t, report.Violations)
	require.True(t, report.HistoryPruned)
	require.EqualValues(t, 3, report.Ledgers[osprey].FirstHeight)
	require.Equal(t, 2, report.Ledgers[kestrel].UncheckedPackets)

	recorded.addToTip(osprey, listEvents[*protocol.BatchReceived](recorded[osprey]...)[2])
	require.NotEmpty(t, recorded.runAudit(t, [2]uint64{2, 2}).Violations)
}

func TestRandomCorrectHistoryHasNoViolationFromAnyStart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pair := ledgertest.NewPair(t, ledgertest.Options{
			ValidatorCount: 1, Version: rapid.SampledFrom([]protocol.Version{protocol.Version1, protocol.Version2}).Draw(t, "version"),
		})
		openOrderedChannel(pair.Kestrel)
		openOrderedChannel(pair.Osprey)
		for range 100 {
			host := []*ledgertest.Ledger{pair.Kestrel, pair.Osprey}[rapid.IntRange(0, 1).Draw(t, "ledger")]
			drawChannel := func() uint64 { return rapid.Uint64Range(0, 3).Draw(t, "channel") }
			drawTimeout := func() uint64 { return host.Counterparty.Height() + rapid.Uint64Range(1, 12).Draw(t, "timeout") }
			switch action, relays := rapid.Uint64Range(0, 13).Draw(t, "action"), host.ListPendingRelays(); {
			case action <= 2:
				host.CommitTransactions(signTransfer(host, drawChannel(), drawTimeout()), signTransfer(host, drawChannel(), drawTimeout()))
			case action == 3:
				changeChannelsOrVersion(t, host)
			case action == 4 || len(relays) == 0:
				returnVouchers(host, drawTimeout())
			default:
				host.CommitRelays(relays[rapid.IntRange(0, len(relays)-1).Draw(t, "relay")])
			}
		}
		recorded := recordHistory(t, pair)
		require.Empty(t, recorded.runAudit(t, [2]uint64{}).Violations)
		require.Empty(t, recorded.runAudit(t, [2]uint64{
			rapid.Uint64Range(1, pair.Kestrel.Height()).Draw(t, "kestrel start"),
			rapid.Uint64Range(1, pair.Osprey.Height()).Draw(t, "osprey start"),
		}).Violations)
	})
}

// changeChannelsOrVersion upgrades host if it is at version 1. Otherwise it opens or closes a channel, or starts an epoch.
func changeChannelsOrVersion(t *rapid.T, host *ledgertest.Ledger) {
	switch choice := rapid.Uint64Range(0, 5).Draw(t, "change"); {
	case choice > 2:
		openOrderedChannel(host)
	case host.State().Version() == protocol.Version1:
		host.Upgrade()
	case choice > 0:
		closeChannel(host, choice)
	default:
		host.CommitGovernance(protocol.Governance{
			Action: protocol.ActionRecoverClient, Validators: host.Counterparty.DeriveValidators(0, 1), Height: host.Counterparty.Height(),
		})
		host.Counterparty.CommitEmptyBlocks(1) // The recovered client accepts only later headers.
	}
}

// addHistory returns a checker that was given all of Kestrel's blocks before any of Osprey's.
func addHistory(t require.TestingT, recorded history) *Checker {
	checker := NewChecker(Start{LedgerID: "kestrel"}, Start{LedgerID: "osprey"})
	for index, blocks := range recorded {
		for _, block := range blocks {
			require.NoError(t, checker.AddBlock(checker.ledgers[index].LedgerID, block.Height(), block.Events))
		}
	}
	return checker
}

func TestOrderOfArrivalDoesNotMatterAndSettledBatchesAreReleased(t *testing.T) {
	recorded := buildLifecycle(t)
	checker := addHistory(t, recorded)
	require.Equal(t, recorded.runAudit(t, [2]uint64{}), checker.BuildReport())
	require.Empty(t, checker.ledgers[kestrel].batches)
}

func TestIncompleteInputIsAnError(t *testing.T) {
	checker := addHistory(t, history{})
	events := []protocol.Event{&protocol.BlockSummary{}}
	require.ErrorContains(t, checker.AddBlock("kestrel", 2, events), "expected 1")
	require.ErrorContains(t, checker.AddBlock("kestrel", 1, nil), "summary")
	require.ErrorContains(t, checker.AddBlock("heron", 1, events), "heron")
}

func BenchmarkChecker(b *testing.B) {
	pair := ledgertest.NewPair(b, ledgertest.Options{})
	transfers := make([]protocol.SignedTransaction, protocol.MaxBundleTransactions)
	for index := range transfers {
		transfers[index] = signTransfer(pair.Kestrel, 0, 1000)
	}
	pair.Kestrel.CommitTransactions(transfers...)
	pair.RelayUntilIdle()
	recorded := recordHistory(b, pair)
	for b.Loop() {
		require.Equal(b, len(transfers), addHistory(b, recorded).BuildReport().Ledgers[kestrel].AcknowledgedPackets)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(transfers)), "ns/transfer")
}

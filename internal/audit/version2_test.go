package audit

import (
	"fmt"
	"testing"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
	"github.com/stretchr/testify/require"
)

// buildSharedStreamHistory returns a history in which Kestrel sends one batch for two ordered channels. The first
// packet of channel 1 expires, which refunds its second packet and closes it. Channel 2 is credited and then
// closed by its opener. Last, governance lists a denom.
func buildSharedStreamHistory(t *testing.T) history {
	t.Helper()
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	source := pair.Kestrel
	openOrderedChannel(source)
	openOrderedChannel(source)
	source.CommitTransactions(signTransfer(source, 1, 1), signTransfer(source, 2, 1000), signTransfer(source, 1, 1000))
	source.CommitTransactions(signTransfer(source, 2, 1000))
	pair.RelayUntilIdle()
	closeChannel(source, 2)
	pair.RelayUntilIdle()
	source.CommitGovernance(protocol.Governance{
		Action: protocol.ActionListDenom, Denom: protocol.DenomParameters{Name: "ueur"},
		Supply: protocol.NewAmount(500), SupplyReceiver: protocol.Address{1},
	})
	return recordHistory(t, pair)
}

func closeChannel(source *ledgertest.Ledger, channelID uint64) {
	fee := protocol.NewAmount(ledgertest.MinimumFee)
	operation := &protocol.CloseChannel{ChannelID: channelID, FeeDenom: source.Parameters.Denoms[0].Name, Fee: fee}
	source.CommitTransactions(source.SignOperation(0, operation))
}

func TestMarkersAreNotPaymentsAndDeletedChannelsAreReleased(t *testing.T) {
	checker := addHistory(t, buildSharedStreamHistory(t))
	report := checker.BuildReport()
	require.Empty(t, report.Violations)
	sent := report.Ledgers[kestrel]
	require.Equal(t, []int{4, 2, 2, 0}, []int{sent.SentPackets, sent.AcknowledgedPackets, sent.RefundedPackets, sent.PendingPackets})
	require.Empty(t, checker.ledgers[kestrel].batches)
	require.Empty(t, checker.ledgers[kestrel].channels)
}

func TestEachViolationOfVersion2IsReported(t *testing.T) {
	findChange := func(h history, kind protocol.ChannelChangeKind, channelID uint64) *protocol.ChannelChange {
		for _, event := range listEvents[*protocol.ChannelsChanged](h[kestrel]...) {
			for index, change := range event.Changes {
				if change.Kind == kind && change.ChannelID == channelID {
					return &event.Changes[index]
				}
			}
		}
		return nil
	}
	for expectedPattern, mutate := range map[string]func(h history){
		`P4 .* sequence 1 of channel 1 .* credited, expected sequence 0`: func(h history) {
			listEvents[*protocol.BatchReceived](h[osprey]...)[0].Credited.Set(2)
		},
		`P4 .* batch 1 .* is received, expected batch 0`: func(h history) {
			received := listEvents[*protocol.BatchReceived](h[osprey]...)
			*received[0], *received[1] = *received[1], *received[0]
		},
		// The timeout of one channel must not refund another channel's packet in the same batch.
		`P2 .* sequence 0 of channel 2 .* below its timeout_height`: func(h history) {
			listEvents[*protocol.BatchSettled](h[kestrel]...)[0].Refunded.Set(1)
		},
		`P2 .* sequence 2 of channel 1 .* credited after the source settled`: func(h history) {
			listEvents[*protocol.BatchReceived](h[osprey]...)[2].Credited.Set(0) // This is a marker.
		},
		`P2 .* channel 1 is opened, expected channel 2`: func(h history) { findChange(h, protocol.ChannelOpened, 2).ChannelID = 1 },
		`P2 .* is sent after the channel closed`:        func(h history) { h.addToTip(kestrel, listEvents[*protocol.BatchSent](h[kestrel]...)[0]) },
		`P2 .* channel 1 is deleted with 1 unsettled`:   func(h history) { listEvents[*protocol.BatchSettled](h[kestrel]...)[0].Refunded[0] = 1 },
		`P3 .* channel 2 returns a deposit of 7`:        func(h history) { findChange(h, protocol.ChannelDeleted, 2).Deposit = protocol.NewAmount(7) },
		`P3 .* the held fees of ukes`: func(h history) {
			listEvents[*protocol.ValidatorFeesPaid](h[kestrel]...)[0].Payments[0].Amount = protocol.NewAmount(77)
		},
		`P3 .* total supply of ueur changed from 7 to 500`: func(h history) {
			listEvents[*protocol.DenomListed](h[kestrel]...)[0].Supply = protocol.NewAmount(7)
		},
		`P3 .* denoms are not the`: func(h history) { getSummary(h.getTip(kestrel)).Supplies[1].Denom = "uother" },
	} {
		recorded := buildSharedStreamHistory(t)
		mutate(recorded)
		require.Regexp(t, expectedPattern, fmt.Sprint(recorded.runAudit(t, [2]uint64{}).Violations))
	}
}

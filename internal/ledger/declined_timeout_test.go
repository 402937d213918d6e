package ledger_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// fetchLateSettlement returns a settlement that is proven at proofHeight, as if Osprey's blocks up to there were empty.
func (f fixture) fetchLateSettlement(kind protocol.RelayKind, id protocol.BatchID, proofHeight uint64) *ledger.Relay {
	if f.Kestrel.State().Client().CheckHeaderHeight(proofHeight) == nil {
		template := f.Osprey.GetHeaderTemplate(f.Osprey.Height())
		template.Height = proofHeight
		template.Items = [][]byte{f.Osprey.GetBlock(f.Osprey.Height()).Trailer.Encode()}
		f.Kestrel.CommitRelays(f.Kestrel.PrepareHeader(f.Osprey.SignHeader(template)))
	}
	message := f.Kestrel.FetchRelay(protocol.RelayKey{Kind: kind, StreamID: id.StreamID, Index: id.BatchIndex}, f.Osprey.Height()).Message
	message.Height = proofHeight
	return f.Kestrel.PrepareRelay(message, nil)
}

func TestDeclinedVersion1PacketTimesOutThirtyDaysAfterTheActivation(t *testing.T) {
	for _, isOrdered := range []bool{false, true} {
		t.Run(fmt.Sprintf("ordered %t", isOrdered), func(t *testing.T) {
			f := newVersion1Fixture(t)
			var channelID uint64
			if isOrdered {
				channelID = f.openOrderedChannel(false)
			}
			declined := f.sendBatch(channelID, math.MaxUint64, math.MaxUint64)
			undelivered := f.sendBatch(0, math.MaxUint64)
			f.Upgrade()
			timeoutHeight := f.Osprey.State().ActivationHeight() + f.Kestrel.Parameters.MaxTimeoutBlocks
			setFlowLimit(f.Osprey, voucherDenom, 0, transferFlow)
			require.Equal(t, 1, f.Osprey.CommitRelays(f.fetchDelivery(declined)).Counts.CreditedPackets)
			f.RelayUntilIdle()
			refund := f.fetchLateSettlement(protocol.RelayAcknowledgeBatch, declined, timeoutHeight)
			requireNoEffect(t, f.Kestrel, channel.ErrNothingToSettle, refund) // Version 2 keeps its released rule.

			f.Kestrel.Upgrade()
			requireNoEffect(t, f.Kestrel, channel.ErrNothingToSettle, f.fetchLateSettlement(protocol.RelayAcknowledgeBatch, declined, timeoutHeight-1))
			absence := f.fetchLateSettlement(protocol.RelayTimeoutBatch, undelivered, timeoutHeight)
			requireNoEffect(t, f.Kestrel, channel.ErrNothingToSettle, absence)
			emptyReceipt := absence.Message
			emptyReceipt.Kind = protocol.RelayAcknowledgeBatch
			_, err := f.Kestrel.State().CheckRelayMessage(&emptyReceipt)
			require.ErrorIs(t, err, channel.ErrNothingToSettle)
			oldDelivery := f.fetchDelivery(declined)
			require.Equal(t, 1, f.Kestrel.CommitRelays(refund).Counts.RefundedPackets)

			f.Osprey.UpdateDenom(voucherDenom, func(denom *protocol.DenomParameters) { denom.FlowLimit = protocol.FlowLimit{} })
			requireNoEffect(t, f.Osprey, channel.ErrAlreadyReceived, oldDelivery)
			f.RelayUntilIdle()
			requireNoEffect(t, f.Osprey, channel.ErrPruned, oldDelivery)
			require.Zero(t, f.Kestrel.State().Channels().LiveCounts())
		})
	}
}

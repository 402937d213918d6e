package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// declineBatch has Osprey's block 2 decline a batch of one packet with timeout height 10.
func (f fixture) declineBatch() protocol.BatchID {
	f.Osprey.UpdateDenom(voucherDenom, func(denom *protocol.DenomParameters) { denom.Paused = true })
	id := f.sendBatch(0, 10)
	f.Osprey.CommitRelays(f.fetchDelivery(id))
	return id
}

func TestDeclinedPacketIsBacklogOnlyFromItsTimeout(t *testing.T) {
	const ospreyInterval = 12 * time.Second
	f := newFixture(t)
	id := f.declineBatch()
	f.Kestrel.CommitEmptyBlocks(3)
	require.Equal(t, ledger.Backlog{PacketCount: 1, Age: 6 * time.Second}, f.Kestrel.State().MeasureBacklog(0, time.Minute))

	f.Kestrel.CommitRelays(f.fetchAcknowledgement(id))
	requireNoEffect(t, f.Kestrel, channel.ErrNothingToSettle, f.fetchAcknowledgement(id))
	state := f.Kestrel.State()
	require.Equal(t, ledger.Backlog{DeclinedCount: 1}, state.MeasureBacklog(7*ospreyInterval, time.Minute))
	require.Equal(t, ledger.Backlog{PacketCount: 1, NearTimeoutCount: 1, Age: 2 * ospreyInterval},
		state.MeasureBacklog(10*ospreyInterval, time.Minute))
}

func TestVersion2RefusesAReceiptThatSettlesNothing(t *testing.T) {
	f := newFixtureAt(t, protocol.Version2)
	requireNoEffect(t, f.Kestrel, channel.ErrNothingToSettle, f.fetchAcknowledgement(f.declineBatch()))
}

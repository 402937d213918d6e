package relaypool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/protocol"
)

// declineBatch leaves the host with a compacted batch of declined packets, and returns the key of its acknowledgement.
func (f *fixture) declineBatch() protocol.RelayKey {
	f.remote.UpdateDenom("osprey/uosp", func(denom *protocol.DenomParameters) { denom.Paused = true })
	sendPackets(f.host, 0, slices.Repeat([]uint64{distantTimeout}, protocol.MaxBatchPackets)...)
	f.remote.CommitRelays(f.remote.FetchRelay(buildReceiveKey(0, 0), f.host.Height()))
	key := protocol.RelayKey{Kind: protocol.RelayAcknowledgeBatch, StreamID: getStreamID(0)}
	f.host.CommitRelays(f.fetchRelay(key))
	f.publishTip()
	return key
}

func TestOfferParsesNoPacket(t *testing.T) {
	f := newFixture(t)
	offers := slices.Repeat([]relayapi.Offer{{Key: f.declineBatch(), Progress: 1}}, apilimits.MaxRelayListLength)
	const maxBytesPerOffer = 512
	alloctest.RequireAtMost(t, maxBytesPerOffer*len(offers), func() {
		_, err := f.pool.AnswerOffers(newSender(), offers)
		require.NoError(t, err)
	})
}

// A failure is a deadlock.
func TestSettlementWithoutEffectIsRefusedWithoutThePoolLock(t *testing.T) {
	f := newFixture(t)
	relay := f.fetchRelay(f.declineBatch())
	upload := f.buildUpload(newSender(), relay)
	upload.Headers = nil
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	require.Equal(t, []string{"nothing_to_settle"}, f.submitUpload(upload))
}

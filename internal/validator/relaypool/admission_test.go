package relaypool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestBatchLandsWithItsHeaderAndIsThenEvicted(t *testing.T) {
	f := newFixture(t)
	sendPackets(f.remote, 0, distantTimeout)
	relay := f.fetchRelay(buildReceiveKey(0, 0))
	f.requireOutcome(accepted, relay)
	f.requireOutcome("duplicate", relay)
	_, isCached := f.bodies.digests.Load(relay.Body.Reference.Digest)
	require.True(t, isCached)

	require.Equal(t, []protocol.RelayKey{buildHeaderKey(2), relay.Key()}, f.commitCandidates())
	f.requireOutcome("already_received", relay)
	require.Empty(t, f.pool.ListCandidates(f.host.State()))
	require.Zero(t, f.pool.messages.usages)
}

func TestInvalidMessageOccupiesNoKeyAndCostsPriority(t *testing.T) {
	cases := map[string]struct {
		mutate         func(message *protocol.RelayMessage, item *protocol.BlockItem)
		expectedReason string
	}{
		"altered proof":    {func(m *protocol.RelayMessage, _ *protocol.BlockItem) { m.Proof[len(m.Proof)-1] ^= 1 }, "invalid_proof"},
		"altered sequence": {func(m *protocol.RelayMessage, _ *protocol.BlockItem) { m.Batch.FirstSequence++ }, "invalid_proof"},
		"altered receiver": {func(_ *protocol.RelayMessage, i *protocol.BlockItem) { i.Body[protocol.AddressSize] ^= 1 }, "body_mismatch"},
		"dropped packet":   {func(_ *protocol.RelayMessage, i *protocol.BlockItem) { i.Body = i.Body[:len(i.Body)/2] }, "body_mismatch"},
		"body by digest": {func(_ *protocol.RelayMessage, i *protocol.BlockItem) {
			i.Reference = protocol.NewBodyReference(i.Body)
			i.Body = nil
		}, "malformed"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			hostile := newSender()
			key := buildReceiveKey(0, 0)
			sendPackets(f.remote, 0, distantTimeout, distantTimeout)
			upload := f.buildUpload(hostile, f.fetchRelay(key))
			item, message, err := relayapi.DecodeMessage(upload.Messages[0])
			require.NoError(t, err)
			testCase.mutate(&message, &item)
			item.Envelope = message.Encode()
			upload.Messages[0] = item.Encode()

			require.Equal(t, []string{testCase.expectedReason}, f.submitUpload(upload))
			require.True(t, f.offerKey(hostile, key, 0).IsMissing)
			require.Equal(t, senders.PriorityLow, hostile.GetPriority())
			require.True(t, f.offerKey(newSender(), key, 0).IsMissing, "a penalized sender's offer must delay nobody")
			f.requireOutcome(accepted, f.fetchRelay(key))
		})
	}
}

func TestDuplicateIsRefusedBeforeItsBodyIsParsed(t *testing.T) {
	f := newFixture(t)
	sendPackets(f.remote, 0, distantTimeout)
	relay := f.fetchRelay(buildReceiveKey(0, 0))
	f.requireOutcome(accepted, relay)
	item := relay.BuildItem()
	item.Body = []byte("not a packet")
	require.Equal(t, []string{"duplicate"}, f.submitUpload(Upload{Sender: newSender(), Messages: [][]byte{item.Encode()}}))
}

func TestRequestedUploadTakesTheFeeFromUnrequestedOne(t *testing.T) {
	f := newFixture(t)
	key := buildReceiveKey(0, 0)
	sendPackets(f.remote, 0, distantTimeout)
	honestRelay := f.fetchRelay(key)
	honest := newSender()
	message := honestRelay.Message
	message.FeeReceiver = protocol.Address{0xf1}
	floodedRelay := f.host.PrepareRelay(message, honestRelay.Body.Encoded)

	f.requireOutcome(accepted, floodedRelay)
	require.True(t, f.offerKey(honest, key, 0).IsMissing)
	require.Equal(t, []string{accepted}, f.submitUpload(f.buildUpload(honest, honestRelay)))
	f.requireOutcome("duplicate", floodedRelay)
	require.Zero(t, f.offerKey(newSender(), key, 99), "a delivery has no progress to outbid")

	f.commitCandidates()
	require.EqualValues(t, 1, f.host.GetBalance(ledgertest.RelayerAddress, "kestrel/ukes"))
	require.Zero(t, f.host.GetBalance(message.FeeReceiver, "kestrel/ukes"))
}

func TestOnlyMoreRefundsReplaceATimeout(t *testing.T) {
	f := newFixture(t)
	key := protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: protocol.FirstSharedStreamID}
	sendPackets(f.host, 0, 3, 4, 5)
	f.publishTip()
	f.remote.CommitEmptyBlocks(4)

	f.requireOutcome("nothing_to_settle", f.host.FetchRelay(key, 2))
	f.requireOutcome(accepted, f.host.FetchRelay(key, 3))
	f.requireOutcome(accepted, f.host.FetchRelay(key, 5))
	hostile := newSender()
	require.Zero(t, f.offerKey(hostile, key, 2))
	require.True(t, f.offerKey(hostile, key, 1000).IsMissing)
	require.Equal(t, []string{"duplicate"}, f.submitUpload(f.buildUpload(hostile, f.host.FetchRelay(key, 4))))

	require.Equal(t, []protocol.RelayKey{buildHeaderKey(5), key}, f.commitCandidates())
	require.Equal(t, 3, f.host.GetBlock(f.host.Height()).Counts.RefundedPackets)
}

func TestOldTimeoutDoesNotDisplaceAcknowledgement(t *testing.T) {
	f := newFixture(t)
	sendPackets(f.host, 0, 1, distantTimeout)
	f.publishTip()
	timeout := f.fetchRelay(protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: protocol.FirstSharedStreamID})
	f.remote.CommitRelays(f.remote.ListPendingRelays()...)
	acknowledgement := f.fetchRelay(protocol.RelayKey{Kind: protocol.RelayAcknowledgeBatch, StreamID: protocol.FirstSharedStreamID})

	f.requireOutcome(accepted, timeout)
	f.requireOutcome(accepted, acknowledgement)
	require.Equal(t, []protocol.RelayKey{buildHeaderKey(2), acknowledgement.Key()}, f.commitCandidates())
}

func TestHigherWatermarkReplacesPruning(t *testing.T) {
	f := newFixture(t)
	key := protocol.RelayKey{Kind: protocol.RelayPruneReceipts, StreamID: protocol.FirstSharedStreamID}
	for batchIndex := range uint64(2) {
		sendPackets(f.remote, 0, distantTimeout)
		f.host.CommitRelays(f.fetchRelay(buildReceiveKey(0, batchIndex)))
		f.remote.CommitRelays(f.remote.ListPendingRelays()...)
	}
	f.publishTip()
	lower := f.host.FetchRelay(key, f.remote.Height()-1)
	f.requireOutcome(accepted, lower)
	f.requireOutcome(accepted, f.fetchRelay(key))
	f.requireOutcome("duplicate", lower)
	f.commitCandidates()
	require.Zero(t, f.host.State().Channels().LiveCounts().Receipts)
}

func TestWaitingBatchesCannotExcludeTheirPredecessor(t *testing.T) {
	f := newFixture(t)
	f.pool.messages.limits[waitingSection].messageCount = 2
	for range 4 {
		sendPackets(f.remote, orderedChannel, distantTimeout)
	}
	f.requireOutcome(accepted, f.fetchRelay(buildReceiveKey(orderedChannel, 2)), f.fetchRelay(buildReceiveKey(orderedChannel, 1)))
	f.requireOutcome("pool_full", f.fetchRelay(buildReceiveKey(orderedChannel, 3)))
	require.Equal(t, []protocol.RelayKey{buildHeaderKey(5)}, f.commitCandidates())

	f.requireOutcome(accepted, f.fetchRelay(buildReceiveKey(orderedChannel, 3)), f.fetchRelay(buildReceiveKey(orderedChannel, 0)))
	require.Len(t, f.commitCandidates(), 4)
}

func TestBatchWithoutPredecessorIsEvicted(t *testing.T) {
	f := newFixture(t)
	sendPackets(f.remote, orderedChannel, 1)
	sendPackets(f.remote, orderedChannel, distantTimeout)
	f.requireOutcome(accepted, f.fetchRelay(buildReceiveKey(orderedChannel, 1)))
	for range maxWaitingBlocks + 2 {
		f.commitCandidates()
	}
	require.Empty(t, f.pool.messages.entries)
}

func TestFullPoolAsksForRetryUntilABlockDrainsIt(t *testing.T) {
	f := newFixture(t)
	f.pool.messages.limits[deliverySection].packetCount = 1
	f.pool.messages.recentReserve = usage{}
	sendPackets(f.remote, 0, distantTimeout, distantTimeout)
	sendPackets(f.remote, 0, distantTimeout)
	second := f.fetchRelay(buildReceiveKey(0, 1))
	f.requireOutcome(accepted, f.fetchRelay(buildReceiveKey(0, 0)))
	f.requireOutcome("pool_full", second)
	require.Equal(t, relayapi.Answer{RetryAfter: relayapi.FullPoolRetryDelay}, f.offerKey(newSender(), second.Key(), 0))
	f.commitCandidates()
	f.requireOutcome(accepted, second)
}

func TestExpiredBatchIsEvictedAndNotRequestedAgain(t *testing.T) {
	f := newFixture(t)
	sendPackets(f.remote, 0, 2)
	relay := f.fetchRelay(buildReceiveKey(0, 0))
	f.requireOutcome(accepted, relay)
	f.host.CommitEmptyBlocks(1)
	require.Equal(t, []protocol.RelayKey{buildHeaderKey(2)}, listKeys(f.pool.ListCandidates(f.host.State())))
	f.requireOutcome("expired", relay)
	require.Zero(t, f.offerKey(newSender(), relay.Key(), 0))
}

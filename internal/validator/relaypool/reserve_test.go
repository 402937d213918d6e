package relaypool

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// limitDeliveries gives pool capacity for one delivery, and a reserve for one more.
func limitDeliveries(pool *Pool) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.messages.limits[deliverySection].messageCount = 1
	pool.messages.recentReserve.messageCount = 1
}

// sendOldAndRecentBatches returns two deliveries of each age.
func (f *fixture) sendOldAndRecentBatches() (old, recent []*ledger.Relay) {
	for range 2 {
		f.remote.CommitEmptyBlocks(9)
		sendPackets(f.remote, 0, distantTimeout)
		sendPackets(f.remote, 0, distantTimeout)
	}
	var relays []*ledger.Relay
	for batchIndex := range uint64(4) {
		relays = append(relays, f.fetchRelay(buildReceiveKey(0, batchIndex)))
	}
	return relays[:2], relays[2:]
}

func (f *fixture) offerDelivery(sender *senders.Sender, relay *ledger.Relay, sourceHeight uint64) relayapi.Answer {
	answers, err := f.pool.AnswerOffers(sender, []relayapi.Offer{{Key: relay.Key(), SourceHeight: sourceHeight}})
	require.NoError(f.t, err)
	return answers[0]
}

func TestOnlyRecentBatchesUseTheBoundedReserve(t *testing.T) {
	f := newFixture(t)
	sender := newSender()
	retry := relayapi.Answer{RetryAfter: relayapi.FullPoolRetryDelay}
	limitDeliveries(f.pool)
	old, recent := f.sendOldAndRecentBatches()
	f.requireOutcome(accepted, old[0])
	require.Equal(t, retry, f.offerDelivery(sender, old[1], old[1].Message.Batch.SourceHeight))

	require.True(t, f.offerDelivery(sender, old[1], f.remote.Height()).IsMissing)
	require.Equal(t, []string{"pool_full"}, f.submitUpload(f.buildUpload(sender, old[1])), "after a false source height")

	require.True(t, f.offerDelivery(sender, recent[0], recent[0].Message.Batch.SourceHeight).IsMissing)
	require.Equal(t, []string{accepted, "pool_full"}, f.submitUpload(f.buildUpload(sender, recent...)))
	require.Equal(t, retry, f.offerDelivery(sender, recent[1], recent[1].Message.Batch.SourceHeight))
}

func TestPeerWithAFullPoolPullsARecentBatch(t *testing.T) {
	f := newFixture(t)
	pools, _ := f.startPools(peertest.StartMeshes(t, 2)...)
	limitDeliveries(pools[1])
	old, recent := f.sendOldAndRecentBatches()
	for _, relay := range []*ledger.Relay{old[0], recent[0]} {
		f.requireOutcome(accepted, relay)
		f.waitForCandidate(pools[1], relay)
	}
}

func TestBatchThatAgesInTheReserveYieldsToARecentOne(t *testing.T) {
	f := newFixture(t)
	limitDeliveries(f.pool)
	old, aging := f.sendOldAndRecentBatches()
	f.requireOutcome(accepted, old[0])
	f.requireOutcome(accepted, aging[0])

	f.remote.CommitEmptyBlocks(9)
	sendPackets(f.remote, 0, distantTimeout)
	recent := f.fetchRelay(buildReceiveKey(0, 4))
	_, err := f.pool.SubmitUpload(t.Context(), Upload{Sender: newSender(), Headers: f.buildUpload(newSender(), recent).Headers})
	require.NoError(t, err)
	f.requireOutcome(accepted, recent)
	require.ElementsMatch(t, []protocol.RelayKey{old[0].Key(), recent.Key()}, slices.Collect(maps.Keys(f.pool.messages.entries)))
}

func TestOrderedBacklogYieldsTheReserveToARecentBatch(t *testing.T) {
	// In the first order, batches 1 and 2 age in the reserve. In the second, they wait and are then promoted as backlog.
	for name, test := range map[string]struct{ early, late []uint64 }{
		"aged":     {early: []uint64{0, 1, 2}},
		"promoted": {late: []uint64{2, 1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			limitDeliveries(f.pool)
			f.pool.messages.recentReserve.messageCount = 2
			uploadOrdered := func(batchIndexes []uint64) {
				for _, batchIndex := range batchIndexes {
					f.requireOutcome(accepted, f.fetchRelay(buildReceiveKey(orderedChannel, batchIndex)))
				}
			}
			for range 3 {
				sendPackets(f.remote, orderedChannel, distantTimeout)
			}
			uploadOrdered(test.early)
			f.remote.CommitEmptyBlocks(9)
			sendPackets(f.remote, 0, distantTimeout)
			recent := f.fetchRelay(buildReceiveKey(0, 0))
			_, err := f.pool.SubmitUpload(t.Context(), Upload{Sender: newSender(), Headers: f.buildUpload(newSender(), recent).Headers})
			require.NoError(t, err)
			uploadOrdered(test.late)
			f.requireOutcome(accepted, recent)
			require.Contains(t, f.commitCandidates(), recent.Key())
			require.Contains(t, f.commitCandidates(), buildReceiveKey(orderedChannel, 1), "it needs no second upload")
		})
	}
}

func TestPullerFetchesALaterRecentBatchBeforeTheBacklog(t *testing.T) {
	state := newFixture(t).pool.options.Tip.Latest().State
	describeDelivery := func(batchIndex, sourceHeight uint64) rankedKey {
		return rankedKey{key: buildReceiveKey(0, batchIndex), sourceHeight: sourceHeight}
	}
	keys := []rankedKey{describeDelivery(0, 1), describeDelivery(1, 99), describeDelivery(2, 100)}
	var backlog fetchBacklog
	backlog.addDueKeys(state, keys[:2])
	backlog.addDueKeys(state, keys[2:])
	for _, expected := range []rankedKey{keys[1], keys[2], keys[0]} {
		next, _ := backlog.takeDueKey(maxFetchCost)
		require.Equal(t, expected, next)
	}
	require.False(t, backlog.hasDueKeys())
}

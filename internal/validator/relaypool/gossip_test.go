package relaypool

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// startPools runs a pool on each mesh until the returned function is called or the test ends. The
// first one becomes the fixture's pool.
func (f *fixture) startPools(meshes ...*peer.Mesh) (pools []*Pool, stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	for _, mesh := range meshes {
		pool := New(Options{Tip: f.tip, Mesh: mesh, Schedule: f.schedule, Now: time.Now, Bodies: f.bodies})
		group.Go(func() { assert.NoError(f.t, pool.Run(ctx)) })
		pools = append(pools, pool)
	}
	f.pool = pools[0]
	stop = func() { cancel(); group.Wait() }
	f.t.Cleanup(stop)
	return pools, stop
}

func (f *fixture) waitForCandidate(pool *Pool, expected *ledger.Relay) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		return slices.ContainsFunc(pool.ListCandidates(f.tip.Latest().State), func(candidate *ledger.Relay) bool {
			return slices.Equal(candidate.Envelope, expected.Envelope)
		})
	}, 30*time.Second, time.Millisecond)
}

func TestPeersPullMessagesWithTheirHeadersOnce(t *testing.T) {
	f := newFixture(t)
	pools, _ := f.startPools(peertest.StartMeshes(t, 4)...)
	change := f.replaceValidators(10)
	sendPackets(f.remote, 0, slices.Repeat([]uint64{distantTimeout}, protocol.MaxBatchPackets)...)
	relay := f.fetchRelay(buildReceiveKey(0, 0))
	f.requireOutcome(accepted, change, relay)
	for _, pool := range pools[1:] {
		f.waitForCandidate(pool, relay)
		require.Less(t, testutil.ToFloat64(pool.metrics.peerIngress), 1.2*float64(relay.Size()))
	}
	f.pool = pools[3]
	require.Len(t, f.commitCandidates(), 3)
}

func TestReplacementReachesPeers(t *testing.T) {
	f := newFixture(t)
	key := buildReceiveKey(0, 0)
	pools, _ := f.startPools(peertest.StartMeshes(t, 2)...)
	sendPackets(f.remote, 0, distantTimeout)
	f.requireOutcome(accepted, f.fetchRelay(key))
	f.waitForCandidate(pools[1], f.fetchRelay(key))

	f.remote.CommitEmptyBlocks(1)
	honest := newSender()
	f.offerKey(honest, key, 0)
	f.submitUpload(f.buildUpload(honest, f.fetchRelay(key)))
	f.waitForCandidate(pools[1], f.fetchRelay(key))
}

func TestLostAnnouncementIsRepeatedAfterABlock(t *testing.T) {
	f := newFixture(t)
	meshes := peertest.StartMeshes(t, 2)
	discarded := make(chan struct{}, 1)
	meshes[1].HandleMessage(peer.TypeRelayAnnouncement, func(peer.ID, []byte) { sendSignal(discarded) })
	f.startPools(meshes[0])
	sendPackets(f.remote, 0, distantTimeout)
	relay := f.fetchRelay(buildReceiveKey(0, 0))
	f.requireOutcome(accepted, relay)
	<-discarded

	f.startPools(meshes[1])
	f.host.CommitEmptyBlocks(1)
	f.publishTip()
	f.waitForCandidate(f.pool, relay)
}

func TestPulledMessageReachesAPeerThatIsCutOffFromTheUploader(t *testing.T) {
	f := newFixture(t)
	f.schedule.BlockInterval = 200 * time.Millisecond
	meshes := peertest.StartMeshes(t, 3)
	sendPackets(f.remote, 0, distantTimeout)
	relay := f.fetchRelay(buildReceiveKey(0, 0))
	response := encodeFetchResponse([]*ledger.Relay{f.host.FetchHeader(relay.Message.Height)}, []*ledger.Relay{relay})
	meshes[2].HandleRequest(peer.TypeRelayFetch, func(context.Context, peer.ID, []byte) ([]byte, error) { return response, nil })
	pools, _ := f.startPools(meshes[:2]...)

	payload := announcement{keys: []rankedKey{{key: relay.Key()}}}.encode()
	require.NoError(t, meshes[2].Send(meshes[0].LocalID(), peer.TypeRelayAnnouncement, payload))
	f.waitForCandidate(pools[1], relay)
}

func TestByzantineAnnouncerDoesNotBlockAKey(t *testing.T) {
	for name, respond := range map[string]func(ctx context.Context) []byte{
		"withholds": func(ctx context.Context) []byte { <-ctx.Done(); return nil },
		"is empty":  func(context.Context) []byte { return encodeFetchResponse(nil, nil) },
		"is forged": func(context.Context) []byte { return []byte{0, 1, 1, 0xee} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			meshes := peertest.StartMeshes(t, 3)
			asked := make(chan struct{}, 1)
			pools, _ := f.startPools(meshes[:2]...)
			sendPackets(f.remote, 0, distantTimeout)
			relay := f.fetchRelay(buildReceiveKey(0, 0))
			meshes[2].HandleRequest(peer.TypeRelayFetch, func(ctx context.Context, _ peer.ID, _ []byte) ([]byte, error) {
				sendSignal(asked)
				return respond(ctx), nil
			})
			payload := announcement{keys: []rankedKey{{key: relay.Key()}}}.encode()
			require.NoError(t, meshes[2].Send(meshes[1].LocalID(), peer.TypeRelayAnnouncement, payload))
			<-asked

			f.requireOutcome(accepted, relay)
			f.waitForCandidate(pools[1], relay)
		})
	}
}

// BenchmarkDissemination times 360 full batches, uploaded to one of 7 validators in requests of 30,
// until every pool holds them.
func BenchmarkDissemination(b *testing.B) {
	const batchCount, batchesPerUpload = 360, 30
	f := newFixture(b)
	meshes := peertest.StartMeshes(b, 7)
	for range batchCount / 4 {
		sendPackets(f.remote, 0, slices.Repeat([]uint64{distantTimeout}, 4*protocol.MaxBatchPackets)...)
	}
	var relays []*ledger.Relay
	for batchIndex := range uint64(batchCount) {
		relays = append(relays, f.fetchRelay(buildReceiveKey(0, batchIndex)))
	}
	b.SetBytes(int64(batchCount * relays[0].Size()))
	for b.Loop() {
		pools, stop := f.startPools(meshes...)
		var uploads sync.WaitGroup
		for chunk := range slices.Chunk(relays, batchesPerUpload) {
			sender := newSender()
			for _, relay := range chunk {
				f.offerKey(sender, relay.Key(), 0)
			}
			upload := f.buildUpload(sender, chunk...)
			uploads.Go(func() { f.submitUpload(upload) })
		}
		uploads.Wait()
		for _, pool := range pools {
			require.Eventually(b, func() bool { return len(pool.ListCandidates(f.host.State())) == batchCount+1 }, time.Minute, time.Millisecond)
		}
		stop()
	}
}

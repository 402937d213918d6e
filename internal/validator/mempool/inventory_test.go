package mempool

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func (c *cluster) startExchanges() {
	var group sync.WaitGroup
	c.t.Cleanup(group.Wait)
	for _, pool := range c.pools {
		group.Go(func() { pool.runExchange(c.t.Context()) })
	}
}

func (c *cluster) announceBundles(pool *Pool, from peer.ID, references ...protocol.BodyReference) {
	pool.receiveInventory(from, inventoryMessage{height: c.Height(), coreCount: 1, isComplete: true, references: references}.encode())
}

func newReference(id byte, size int) protocol.BodyReference {
	return protocol.BodyReference{Digest: protocol.Hash{id}, Size: size}
}

func TestBundleThatReachedOnlyOneValidatorSpreads(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.startExchanges()
	for count := 1; count <= 2; count++ {
		deliverBundle(c.pools[0], peer.ID{1}, protocol.EncodeBundle(c.signTransfers(0, 1, 1)))
		c.waitForCount(c.pools[1], count)
		c.waitForCount(c.pools[2], count)
	}
}

func TestHandOverWaitsForABundleWhoseBroadcastWasLost(t *testing.T) {
	c := newCluster(t, 2, 0)
	sender := c.pools[0]
	senderMesh := sender.options.Mesh
	receiverMesh := c.pools[1].options.Mesh
	senderMesh.SetValidators(nil)
	peertest.WaitForPeerCount(t, senderMesh, 0)
	c.requireAccepted(sender, c.signTransfers(0, 3, 1)...)
	sender.Drain(t.Context())
	senderMesh.SetValidators([]peer.ID{receiverMesh.LocalID()})
	peertest.WaitForPeerCount(t, senderMesh, 1)
	senderMesh.Flush(t.Context(), peer.TypeBundle)
	require.Zero(t, c.pools[1].CountTransactions(), "a flush does not repeat the broadcast")

	c.startExchanges()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	sender.WaitUntilHandedOver(ctx)
	require.NoError(t, ctx.Err())
	require.Equal(t, 3, c.pools[1].CountTransactions())
}

func TestRestartedPeerGetsTheBundlesThatItHadBefore(t *testing.T) {
	c := newCluster(t, 2, 0)
	c.startExchanges()
	deliverBundle(c.pools[0], peer.ID{1}, protocol.EncodeBundle(c.signTransfers(0, 3, 1)))
	c.waitForCount(c.pools[1], 3)

	senderMesh := c.pools[0].options.Mesh
	receiverMesh := c.pools[1].options.Mesh
	senderMesh.SetValidators(nil)
	peertest.WaitForPeerCount(t, receiverMesh, 0)
	c.pools = []*Pool{New(c.pools[1].options)}
	c.startExchanges()
	senderMesh.SetValidators([]peer.ID{receiverMesh.LocalID()})
	c.waitForCount(c.pools[0], 3)
}

func TestValidatorThatCatchesUpRecoversWhatItsOldStateRefused(t *testing.T) {
	const newAccountIndex = 100
	c := newCluster(t, 2, 0)
	c.startExchanges()
	lagging := c.pools[1]
	c.pools = c.pools[:1]
	require.Eventually(t, func() bool {
		lagging.mutex.Lock()
		defer lagging.mutex.Unlock()
		return lagging.getOrigin(c.pools[0].local.id).inventory.digests != nil
	}, time.Minute, time.Millisecond, "the first inventory is of the old height")
	funding := &protocol.Send{Payment: c.BuildTransfer(wholeBalance).Payment}
	funding.Receiver = ledgertest.DeriveAccountKey(newAccountIndex).PublicKey().Address()
	c.finalizeBlock(c.BuildBundle(c.SignOperation(0, funding)))
	for _, request := range [][][]byte{
		c.signTransfers(newAccountIndex, maxPooledFailedWeight, 1),
		c.signTransfers(newAccountIndex, 2, 1),
		append(c.signTransfers(newAccountIndex, 2, 1), c.signTransfers(1, 1, 1)...),
	} {
		c.requireAccepted(c.pools[0], request...)
		c.pools[0].flushBundles()
	}
	c.waitForCount(lagging, maxPooledFailedWeight+1)

	lagging.options.Tip.Publish(&chain.PublishedBlock{Height: c.Height(), State: c.State()})
	c.waitForCount(lagging, maxPooledFailedWeight+6)
	require.Equal(t, maxPooledFailedWeight+5, c.finalizeBlock(lagging.ListCandidates()...).Counts.Transactions)
}

func TestMissingBundleIsRequestedFromOnePeerAtATime(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	for _, supplier := range []peer.ID{{1}, {2}} {
		c.announceBundles(pool, supplier, newReference(1, 100))
	}
	now := time.Now()
	for range 2 {
		now = now.Add(transitTimeout)
		require.Len(t, pool.planFetches(now), 1)
		require.Empty(t, pool.planFetches(now))
	}
}

func TestFetchIsImmediateOnlyAfterASilence(t *testing.T) {
	for silenceDuration, expectedCount := range map[time.Duration]int{maxFlushInterval: 0, minSilenceDuration: 1} {
		c := newCluster(t, 1, 0)
		pool := c.pools[0]
		synctest.Test(t, func(t *testing.T) {
			for range 3 {
				c.announceBundles(pool, peer.ID{1})
				time.Sleep(silenceDuration)
			}
			c.announceBundles(pool, peer.ID{1})
			c.announceBundles(pool, peer.ID{1}, newReference(1, 100))
			require.Len(t, pool.planFetches(time.Now()), expectedCount)
		})
	}
}

func TestPeerGetsOneBoundedRequestAtATime(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	c.announceBundles(pool, peer.ID{1}, newReference(1, targetFetchBytes), newReference(2, 100))
	later := time.Now().Add(time.Hour)
	require.Len(t, pool.planFetches(later)[pool.getOrigin(peer.ID{1})], protocol.HashSize)
	require.Empty(t, pool.planFetches(later))
}

func TestFetchEndsOnlyOnceItsBundlesAreRead(t *testing.T) {
	c := newCluster(t, 2, 0)
	supplier, requester := c.pools[0], c.pools[1]
	body := protocol.EncodeBundle(c.signTransfers(0, 500, 1))
	digest := protocol.HashBytes(body)
	deliverBundle(supplier, peer.ID{1}, body)
	startTime := time.Now()
	_, err := supplier.serveFetch(t.Context(), requester.local.id, digest[:])
	require.NoError(t, err)
	requester.lockAtTip()
	defer requester.mutex.Unlock()
	require.True(t, requester.isKnown(digest) || time.Since(startTime) >= time.Duration(len(body))*flushTimeoutPerByte)
}

func TestOpenBundleThatEqualsAPeersIsProposedOnce(t *testing.T) {
	c := newCluster(t, 1, 0)
	request := c.signTransfers(0, 2, 1)
	c.requireAccepted(c.pools[0], request...)
	deliverBundle(c.pools[0], peer.ID{1}, protocol.EncodeBundle(request))
	require.Len(t, c.pools[0].ListCandidates(), 1)
}

func TestFetchWaitsUntilTheBundleCanBePooled(t *testing.T) {
	for name, addObstacle := range map[string]func(pool *Pool, sign int){
		"peer is ahead":      func(pool *Pool, sign int) { pool.getOrigin(peer.ID{1}).inventory.height += uint64(sign) },
		"pool is full":       func(pool *Pool, sign int) { addPooledWeight(pool, sign*100_000_000) },
		"verifier is behind": func(pool *Pool, sign int) { pool.getOrigin(peer.ID{2}).unverifiedWeight += sign * maxUnverifiedWeight },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0)
			pool := c.pools[0]
			c.announceBundles(pool, peer.ID{1}, newReference(1, 100))
			later := time.Now().Add(time.Hour)
			addObstacle(pool, 1)
			require.Empty(t, pool.planFetches(later))
			addObstacle(pool, -1)
			require.Len(t, pool.planFetches(later), 1)
		})
	}
}

func TestFullBacklogOfOnePeerDoesNotStopFetchesFromOthers(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	for index := range byte(3) {
		c.announceBundles(pool, peer.ID{1 + index}, newReference(1, 100))
	}
	later := time.Now().Add(time.Hour)
	flooder := pool.getOrigin(peer.ID{1})
	flooder.unverifiedWeight = maxUnverifiedWeight
	pool.getOrigin(peer.ID{2}).unverifiedWeight = maxUnverifiedWeight
	require.Empty(t, pool.planFetches(later), "two of three backlogs are full")

	pool.getOrigin(peer.ID{2}).unverifiedWeight = 0
	requests := pool.planFetches(later)
	require.Len(t, requests, 1)
	require.Nil(t, requests[flooder])
}

func TestBundleThatTheCurrentStateRefusedIsNotFetched(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signTransfers(100, maxPooledFailedWeight, 1)))
	refused := protocol.EncodeBundle(c.signTransfers(100, 1, 1))
	deliverBundle(pool, peer.ID{1}, refused)
	require.Equal(t, maxPooledFailedWeight, pool.CountTransactions())
	c.announceBundles(pool, peer.ID{2}, protocol.NewBodyReference(refused))
	require.Empty(t, pool.planFetches(time.Now().Add(time.Hour)))
}

func TestProposerOffersOnlyWhatAQuorumWouldAccept(t *testing.T) {
	c := newCluster(t, 4, 0)
	c.electPools()
	pool := c.pools[0]
	const largeSize = bodies.UnexpectedBytesPerCore * 2 / 3
	references := []protocol.BodyReference{newReference(1, largeSize), newReference(2, largeSize), newReference(3, 100)}
	pool.lockAtTip()
	for _, reference := range references {
		pool.addEntry(&entry{origin: pool.local, bundle: &ledger.Bundle{Reference: reference}})
	}
	pool.mutex.Unlock()
	withinLimit := slices.Delete(slices.Clone(references), 1, 2)
	for index, expected := range [][]protocol.BodyReference{withinLimit, withinLimit, references} {
		var offered []protocol.BodyReference
		for _, candidate := range pool.ListCandidates() {
			offered = append(offered, candidate.Reference)
		}
		require.Equal(t, expected, offered, "%d voters have the bundles", index)
		c.announceBundles(pool, c.pools[1+index].local.id, references...)
	}
}

func FuzzExchangeMessages(f *testing.F) {
	pool := newCluster(f, 1, 0).pools[0]
	f.Add(inventoryMessage{references: []protocol.BodyReference{newReference(1, 100)}}.encode())
	f.Add(make([]byte, protocol.HashSize))
	f.Fuzz(func(t *testing.T, payload []byte) {
		pool.receiveInventory(peer.ID{1}, payload)
		require.LessOrEqual(t, len(pool.getOrigin(peer.ID{1}).inventory.unchecked), maxInventoryBundles)
		response, _ := pool.serveFetch(t.Context(), peer.ID{1}, payload)
		require.Empty(t, response)
	})
}

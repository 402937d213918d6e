package mempool

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullBacklogRefusesOnlyTheAddressesThatFillIt(t *testing.T) {
	for name, test := range map[string]struct {
		ownWeight, peerWeight int
		otherWeights          []int
		isFull                bool
	}{
		"own requests below the limit":        {ownWeight: maxSignatureBacklog - 1},
		"own requests at the limit":           {ownWeight: maxSignatureBacklog, isFull: true},
		"peers at the limit":                  {peerWeight: maxSignatureBacklog, isFull: true},
		"other addresses at the limit":        {ownWeight: 5000, peerWeight: 5000, otherWeights: []int{maxSignatureBacklog, maxSignatureBacklog}},
		"an equal share of the limit":         {ownWeight: maxSignatureBacklog / 2, otherWeights: []int{maxSignatureBacklog}, isFull: true},
		"other addresses at the memory bound": {otherWeights: []int{maxTotalSignatureBacklog}, isFull: true},
	} {
		t.Run(name, func(t *testing.T) {
			backlog := newClientBacklog()
			address := testAddress
			totalWeight := test.peerWeight
			for _, weight := range append([]int{test.ownWeight}, test.otherWeights...) {
				backlog.addWeight(address, weight)
				address = address.Next()
				totalWeight += weight
			}
			require.Equal(t, test.isFull, backlog.getOccupancy(time.Now(), testAddress, totalWeight) >= 1)
		})
	}
}

func TestLoweredQuotaHasAMinimumAndRecovers(t *testing.T) {
	backlog := newClientBacklog()
	now := time.Now()
	backlog.lowerQuota(now, testAddress, 10, 1)
	require.Equal(t, maxSignatureBacklog-10, backlog.getQuota(now, testAddress))
	for range 100 {
		backlog.lowerQuota(now, testAddress, 4096, 0)
	}
	backlog.addWeight(testAddress, minAddressQuota-1)
	require.Less(t, backlog.getOccupancy(now, testAddress, minAddressQuota-1), 1.0)
	backlog.addWeight(testAddress, 1)
	require.GreaterOrEqual(t, backlog.getOccupancy(now, testAddress, minAddressQuota), 1.0)
	require.Equal(t, maxSignatureBacklog, backlog.getQuota(now, testAddress.Next()))
	require.Equal(t, maxSignatureBacklog, backlog.getQuota(now.Add(31*time.Second), testAddress))
}

func TestInvalidSignatureLowersTheQuota(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	transfers := c.signTransfers(0, 4, 1)
	c.requireAccepted(pool, transfers[0], transfers[1])
	require.Empty(t, pool.limits.clients.quotas.Keys())

	c.submit(pool, transfers[2], corruptSignature(transfers[3]))
	require.Equal(t, []netip.Addr{testAddress}, pool.limits.clients.quotas.Keys())
	require.Empty(t, pool.limits.clients.weights)
}

func TestUnverifiedRequestsOfOneAddressDoNotFillThePoolForOthers(t *testing.T) {
	c := newCluster(t, 1, 5000)
	pool := c.pools[0]
	floodingAddress := testAddress.Next()
	request, err := newSubmission(floodingAddress, make([][]byte, 4096))
	for err == nil {
		_, err = pool.beginSubmission(new(*request))
	}
	require.GreaterOrEqual(t, pool.local.unverifiedWeight, minCapacity)
	c.requireAccepted(pool, c.signTransfers(0, 1, 1)...)
}

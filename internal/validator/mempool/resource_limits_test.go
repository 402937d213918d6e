package mempool

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/mempool/saturation"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
)

func TestAnnouncedLimitAppliesOnlyWhileMoreThanAThirdRepeatIt(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	now := time.Now()
	pool.limits.now = func() time.Time { return now }
	validators := c.State().Validators()
	require.Len(t, validators, 4)
	require.InDelta(t, 40_000, pool.getRateLimit(), 0)
	announceRate := func(validatorIndex int, message []byte) float64 {
		pool.receiveResourceLimit(peer.ID(validators[validatorIndex].PublicKey), message)
		pool.addLoadSample(saturation.Sample{})
		return pool.getRateLimit()
	}
	zeroRate := make([]byte, 4)
	pool.receiveResourceLimit(peer.ID{1}, zeroRate)
	require.InDelta(t, 40_000, announceRate(0, zeroRate), 0)
	require.InDelta(t, 40_000, announceRate(1, zeroRate[:3]), 0)
	require.InDelta(t, 12_000, announceRate(1, binary.BigEndian.AppendUint32(nil, 12_000)), 0)
	require.Equal(t, "peers", pool.limits.rateName)
	require.InDelta(t, saturation.MinDelayLimit, announceRate(1, zeroRate), 0)

	now = now.Add(announcementLifetime)
	require.InDelta(t, 40_000, announceRate(0, zeroRate), 0)
}

func TestCPULimitIsAnnouncedToPeers(t *testing.T) {
	c := newCluster(t, 2, 0)
	sender := c.pools[0]
	receiver := c.pools[1]
	require.InDelta(t, 40_000, sender.getRateLimit(), 0)
	for range 8 {
		sender.addLoadSample(saturation.Sample{Rate: 50_000, Utilization: 1})
	}
	require.InDelta(t, 20_000, sender.getRateLimit(), 0)
	require.Eventually(t, func() bool {
		receiver.mutex.Lock()
		defer receiver.mutex.Unlock()
		return receiver.getOrigin(sender.local.id).announced.rate == 20_000
	}, time.Minute, time.Millisecond)
}

func TestFasterLedgerMakesUpForAnExcessBeforeTheSlotThatDeliversIt(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	commitAt := func(seconds time.Duration) {
		pool.options.Now = func() time.Time { return pool.options.Schedule.GenesisTime.Add(seconds * time.Second) }
		c.requireAccepted(pool, c.signTransfers(0, 60, 1)...)
		c.finalizeBlock(pool.ListCandidates()...)
	}
	commitAt(14)
	commitAt(16)
	require.InDelta(t, (120_000-120)/6, pool.computeCompensatedRate(10_000), 0)
	commitAt(22)
	require.InDelta(t, 120_000/12, pool.computeCompensatedRate(10_000), 0)
	commitAt(24)
	require.Equal(t, 180, pool.limits.blocks.countInPreviousSlowerSlot)
	require.InDelta(t, (120_000-60)/10, pool.computeCompensatedRate(10_000), 0)
}

package mempool

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// diskFixture is a pool on a fake clock whose disk sustains sustainedRate transactions per second.
type diskFixture struct {
	*Pool
	transfers     [][]byte
	sustainedRate atomic.Int64
	probeCount    atomic.Int64
	verifiedCount atomic.Uint64
}

func runWithDisk(t *testing.T, sustainedRate int64, test func(t *testing.T, f *diskFixture)) {
	c := newCluster(t, 1, 0)
	f := &diskFixture{Pool: c.pools[0], transfers: c.signTransfers(0, 1, 1)}
	f.sustainedRate.Store(sustainedRate)
	f.options.WriteDiskProbe = func(byteCount int) error {
		f.probeCount.Add(1)
		time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(f.sustainedRate.Load()*diskBandwidthPerTransaction))
		return nil
	}
	f.limits.bandwidths = f.newBandwidthLimits()
	synctest.Test(t, func(t *testing.T) {
		f.options.Schedule = protocol.Schedule{GenesisTime: time.Now(), BlockInterval: 12 * time.Second}
		stopped := make(chan struct{})
		t.Cleanup(func() { <-stopped })
		go func() {
			defer close(stopped)
			f.maintainBandwidthLimit(t.Context(), f.limits.bandwidths[0], f.verifiedCount.Load)
		}()
		test(t, f)
	})
}

func (f *diskFixture) applyLoad(rate uint64, duration time.Duration) {
	for range duration / time.Millisecond {
		f.verifiedCount.Add(rate / 1000)
		time.Sleep(time.Millisecond)
	}
}

func TestSlowDiskLimitsTheRateBeforeAnyBlock(t *testing.T) {
	runWithDisk(t, 10_000, func(t *testing.T, f *diskFixture) {
		f.applyLoad(3000, 5*time.Second)
		require.Zero(t, f.probeCount.Load())

		f.applyLoad(20_000, 1500*time.Millisecond)
		require.InDelta(t, 10_000, f.getRateLimit(), 1)
		chargeLightSenders(f.Pool, 2*minCapacity)
		_, err := f.Submit(testAddress, f.transfers)
		require.ErrorContains(t, err, "disk limit")

		f.sustainedRate.Store(100_000)
		f.applyLoad(10_000, 24*time.Second)
		require.InDelta(t, 40_000, f.getRateLimit(), 0)
		probeCount := f.probeCount.Load()
		f.applyLoad(30_000, 24*time.Second)
		require.Equal(t, probeCount, f.probeCount.Load())
	})
}

func TestOneStalledProbeLimitsTheRateOnlyUntilTheNextMeasurement(t *testing.T) {
	runWithDisk(t, 500, func(t *testing.T, f *diskFixture) {
		f.applyLoad(30_000, loadCheckInterval+time.Millisecond)
		f.sustainedRate.Store(100_000)
		var limitedDuration time.Duration
		for range 300 {
			f.applyLoad(30_000, 10*time.Millisecond)
			if limit := f.getRateLimit(); limit < 40_000 {
				require.InDelta(t, shedding.MinDelayLimit, limit, 0)
				limitedDuration += 10 * time.Millisecond
			}
		}
		require.Positive(t, limitedDuration)
		require.Less(t, limitedDuration, 3*loadCheckInterval)
	})
}

func TestProbeThatTheLoadDisturbsLowersNoLimit(t *testing.T) {
	runWithDisk(t, 30_000, func(t *testing.T, f *diskFixture) {
		f.applyLoad(25_000, time.Second)
		probeCount := f.probeCount.Load()
		f.sustainedRate.Store(10_000)
		f.applyLoad(25_000, time.Minute)
		require.Greater(t, f.probeCount.Load(), probeCount)
		require.InDelta(t, 30_000, f.getRateLimit(), 1)
	})
}

func TestOnlyMoreThanAThirdOfTheValidatorsDelayAProbe(t *testing.T) {
	var validators protocol.ValidatorSet
	var ids []peer.ID
	for index := range byte(7) {
		validators = append(validators, protocol.Validator{PublicKey: protocol.PublicKey{index}, Power: 1})
		ids = append(ids, peer.ID{index})
	}
	for faultyCount, expected := range map[byte]time.Duration{2: time.Millisecond, 3: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			err := sendToQuorum(validators, ids[6], ids[:6], func(id peer.ID) error {
				if id[0] < faultyCount {
					time.Sleep(time.Minute)
					return errors.New("timeout")
				}
				time.Sleep(time.Millisecond)
				return nil
			})
			require.Equal(t, expected, time.Since(startTime))
			require.Equal(t, faultyCount == 3, errors.Is(err, errNoQuorum))
			time.Sleep(time.Minute)
		})
	}
}

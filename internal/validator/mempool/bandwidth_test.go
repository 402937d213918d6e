package mempool

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/mempool/saturation"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// diskFixture is a pool on a fake clock whose disk sustains sustainedRate transactions per second.
type diskFixture struct {
	*Pool
	sustainedRate atomic.Int64
	probeCount    atomic.Int64
}

func runWithDisk(t *testing.T, sustainedRate int64, test func(t *testing.T, f *diskFixture)) {
	f := &diskFixture{Pool: newCluster(t, 1, 0).pools[0]}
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
			f.maintainBandwidthLimit(t.Context(), f.limits.bandwidths[0])
		}()
		test(t, f)
	})
}

func (f *diskFixture) applyLoad(rate uint64, duration time.Duration) {
	for range duration / time.Millisecond {
		f.fallbackWork.Add(rate / 1000)
		time.Sleep(time.Millisecond)
	}
}

func (f *diskFixture) setCommittedRate(rate int) {
	f.lockAtTip()
	defer f.mutex.Unlock()
	f.limits.blocks.countInPreviousSlowerSlot = rate * int(f.options.Schedule.BlockInterval.Seconds())
}

func TestSlowDiskLimitsTheRateBeforeAnyBlock(t *testing.T) {
	runWithDisk(t, 10_000, func(t *testing.T, f *diskFixture) {
		f.applyLoad(3000, 5*time.Second)
		require.Zero(t, f.probeCount.Load())

		f.applyLoad(20_000, 1500*time.Millisecond)
		require.InDelta(t, 10_000, f.getRateLimit(), 1)
		chargeLightSenders(f.Pool, 2*minBurst)
		_, err := f.Submit(testAddress, nil)
		require.ErrorContains(t, err, "disk limit")

		f.sustainedRate.Store(100_000)
		f.applyLoad(10_000, 24*time.Second)
		require.InDelta(t, 40_000, f.getRateLimit(), 0)
		probeCount := f.probeCount.Load()
		f.applyLoad(30_000, 24*time.Second)
		require.Equal(t, probeCount, f.probeCount.Load())
	})
}

func TestOneStalledProbeLimitsTheRateForLessThanTheBurst(t *testing.T) {
	runWithDisk(t, 500, func(t *testing.T, f *diskFixture) {
		f.applyLoad(30_000, loadCheckInterval+time.Millisecond)
		f.sustainedRate.Store(100_000)
		var limitedDuration time.Duration
		for range 300 {
			f.applyLoad(30_000, 10*time.Millisecond)
			if limit := f.getRateLimit(); limit < 40_000 {
				require.InDelta(t, saturation.MinDelayLimit, limit, 0)
				limitedDuration += 10 * time.Millisecond
			}
		}
		require.Less(t, limitedDuration, 250*time.Millisecond)
	})
}

func TestLowMeasurementsRefuseASustainedRateOnlyAfterALateBlock(t *testing.T) {
	runWithDisk(t, 100_000, func(t *testing.T, f *diskFixture) {
		f.applyLoad(30_000, time.Second)
		f.setCommittedRate(30_000)
		f.sustainedRate.Store(10_000)
		f.applyLoad(30_000, measurementLifetime/2+time.Minute)
		require.InDelta(t, keptHeadroom*30_000, f.getRateLimit(), 1)

		f.lockAtTip()
		f.limits.blockDelay.AddSample(saturation.BlockSample{
			Rate: 30_000, Delay: 2 * time.Second, TargetDelay: time.Second, WindowLength: 1,
		})
		f.mutex.Unlock()
		f.applyLoad(30_000, 13*time.Second)
		require.InDelta(t, 10_000, f.getRateLimit(), 1)
	})
}

func TestMeasurementsLowerALimitThatTheLoadExhausts(t *testing.T) {
	runWithDisk(t, 20_000, func(t *testing.T, f *diskFixture) {
		f.applyLoad(30_000, 2*time.Second)
		f.setCommittedRate(19_000)
		f.sustainedRate.Store(10_000)
		f.applyLoad(30_000, 36*time.Second)
		require.InDelta(t, 10_000, f.getRateLimit(), 1)
	})
}

func TestDiskLimitMakesUpForAnEarlierExcessByTheSlot(t *testing.T) {
	runWithDisk(t, 10_000, func(t *testing.T, f *diskFixture) {
		f.applyLoad(20_000, 3*time.Second)
		f.lockAtTip()
		defer f.mutex.Unlock()
		f.limits.blocks.commitTime = f.options.Schedule.GenesisTime
		f.weight = 66_000
		f.updateRates()
		require.InDelta(t, (120_000-66_000)/9, f.limits.rate, 1)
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

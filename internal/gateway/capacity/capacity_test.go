package capacity

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
)

type fakeConnections struct {
	pinCount, maxPinCount int
	// heavyAddress, if valid, causes the load.
	heavyAddress netip.Addr
	isShedding   atomic.Bool
}

func (c *fakeConnections) ShedHeavyAddresses() bool {
	c.isShedding.Store(true)
	return c.heavyAddress.IsValid()
}

func (c *fakeConnections) StopShedding() { c.isShedding.Store(false) }

func (c *fakeConnections) IsAddressShed(address netip.Addr) bool {
	return c.isShedding.Load() && address == c.heavyAddress
}

func (c *fakeConnections) CanPinNewConnection() bool       { return c.pinCount < c.maxPinCount }
func (c *fakeConnections) UnpinConnection(context.Context) { c.pinCount-- }

func (c *fakeConnections) PinConnection(context.Context) bool {
	if c.pinCount == c.maxPinCount {
		return false
	}
	c.pinCount++
	return true
}

func getAddress(clientIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{192, 0, 2, byte(clientIndex)})
}

// acquireLeases returns the leases that one client gets in attemptCount attempts.
func acquireLeases(limiter *Limiter, clientIndex, attemptCount int, evict func(error)) (leases []*Lease) {
	ctx := caller.NewContext(context.Background(), caller.Identity{Address: getAddress(clientIndex)})
	for range attemptCount {
		if lease, err := limiter.AcquireLease(ctx, Request{Weight: 1, Evict: evict}); err == nil {
			leases = append(leases, lease)
		}
	}
	return leases
}

func TestLightClientsAreRefusedAndNeverEvicted(t *testing.T) {
	for name, limiter := range map[string]*Limiter{
		"limit of watches":     NewLimiter(100, &fakeConnections{maxPinCount: 1000}, nil),
		"limit of connections": NewLimiter(1000, &fakeConnections{maxPinCount: 100}, nil),
	} {
		var leases []*Lease
		for clientIndex := range 20 {
			leases = append(leases, acquireLeases(limiter, clientIndex, 10, nil)...)
		}
		require.Len(t, leases, 100, name)
		require.False(t, limiter.AdmitWallet(getAddress(99)), name)
		leases[0].Release()
		leases[0].Release()
		require.Len(t, acquireLeases(limiter, 99, 2, nil), 1, name)
	}
}

func TestNewcomersEvictClientsThatHoldTheWholeCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connections := &fakeConnections{maxPinCount: 2000}
		limiter := NewLimiter(1000, connections, nil)
		var evictionCount atomic.Int64
		for clientIndex := range 2 {
			require.Len(t, acquireLeases(limiter, clientIndex, 1000, func(error) { evictionCount.Add(1) }), 500)
		}
		// Fewer newcomers than evictionSampleSize leave a heavy client's lease in every sample.
		for clientIndex := range evictionSampleSize {
			require.True(t, limiter.AdmitWallet(getAddress(10+clientIndex)))
			require.Len(t, acquireLeases(limiter, 10+clientIndex, 1, nil), 1)
		}
		synctest.Wait()
		require.EqualValues(t, evictionSampleSize, evictionCount.Load())
		require.Equal(t, 1000, connections.pinCount)
	})
}

func TestOpenSocketsOfOneClientGetHalfOfTheWatches(t *testing.T) {
	limiter := NewLimiter(100, &fakeConnections{maxPinCount: 1000}, nil)
	var leaseCounts [3]int
	for clientIndex := range leaseCounts {
		ctx := caller.NewContext(context.Background(), caller.Identity{Address: getAddress(clientIndex)})
		for range 200 {
			if _, err := limiter.AcquireLease(ctx, Request{Weight: 1, IsAdmitted: true, Evict: func(error) {}}); err == nil {
				leaseCounts[clientIndex]++
			}
		}
	}
	require.Equal(t, [3]int{50, 50, 50}, leaseCounts)
}

func TestNewcomerEvictsAClientThatHasPinnedEveryConnection(t *testing.T) {
	limiter := NewLimiter(1000, &fakeConnections{maxPinCount: 110}, nil)
	// AdmitWallet accepts all sockets of a client that opens them before its first watch.
	ctx := caller.NewContext(context.Background(), caller.Identity{Address: getAddress(0)})
	for range 110 {
		_, err := limiter.AcquireLease(ctx, Request{Weight: 1, IsAdmitted: true, Evict: func(error) {}})
		require.NoError(t, err)
	}
	require.True(t, limiter.AdmitWallet(getAddress(1)))
	require.Len(t, acquireLeases(limiter, 1, 1, nil), 1)
}

func TestBacklogRefusesItsCauseFirstAndOthersOnlyIfItLasts(t *testing.T) {
	for name, test := range map[string]struct {
		heavyAddress    netip.Addr
		duration        time.Duration
		expectedRefused [2]bool
	}{
		"burst of a block":     {duration: 6900 * time.Millisecond},
		"crowd":                {duration: 7100 * time.Millisecond, expectedRefused: [2]bool{true, true}},
		"burst of one address": {heavyAddress: getAddress(0), duration: 900 * time.Millisecond},
		"flood of one address": {heavyAddress: getAddress(0), duration: time.Minute, expectedRefused: [2]bool{true, false}},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter := NewLimiter(100, &fakeConnections{heavyAddress: test.heavyAddress}, nil)
			listRefused := func() [2]bool {
				return [2]bool{limiter.CheckSaturation(getAddress(0)) != nil, limiter.CheckSaturation(getAddress(1)) != nil}
			}
			var queueLength atomic.Int64
			go limiter.MonitorSaturation(t.Context(), func() int { return int(queueLength.Load()) }, func() {})
			time.Sleep(time.Minute)
			queueLength.Store(1 << 20)
			time.Sleep(test.duration)
			require.Equal(t, test.expectedRefused, listRefused(), name)
			queueLength.Store(0)
			time.Sleep(2 * sampleInterval)
			require.Zero(t, listRefused(), name)
		})
	}
}

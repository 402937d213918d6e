package membudget

import (
	"iter"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictionReturnsTheVictimsBytesOnce(t *testing.T) {
	heavy := netip.MustParseAddr("192.0.2.1")
	light := netip.MustParseAddr("192.0.2.2")
	var victim *Lease
	budget := New(100, func(Usage, int64, iter.Seq[Usage]) *Lease { return victim })
	for range 2 {
		victim = budget.NewLease(heavy, 0, func() {})
		require.True(t, victim.ReserveBytes(50))
		victim.SetEvictable(true)
	}
	require.True(t, budget.NewLease(light, 0, nil).ReserveBytes(10))
	victim.Release()
	require.Equal(t, map[netip.Addr]int64{heavy: 50, light: 10}, budget.addressBytes)
	require.EqualValues(t, 60, budget.usedBytes)
	require.Equal(t, map[netip.Addr]int64{light: 10}, budget.pinnedAddressBytes)
	require.EqualValues(t, 10, budget.pinnedBytes)
}

func TestFullPoolEvictsTheLeaseOfAnotherBudget(t *testing.T) {
	selectHeavier := func(requester Usage, _ int64, candidates iter.Seq[Usage]) *Lease {
		for candidate := range candidates {
			if candidate.AddressBytes > requester.AddressBytes {
				return candidate.Lease
			}
		}
		return nil
	}
	pool := &Pool{CapacityBytes: 70}
	first, second := New(80, selectHeavier), New(80, selectHeavier)
	first.JoinPool(pool)
	second.JoinPool(pool)
	isEvicted := false
	heavy := first.NewLease(netip.MustParseAddr("192.0.2.1"), 0, func() { isEvicted = true })
	require.True(t, heavy.ReserveBytes(80))
	heavy.SetEvictable(true)

	light := second.NewLease(netip.MustParseAddr("192.0.2.2"), 0, nil)
	require.False(t, light.ReserveBytes(81))
	require.False(t, isEvicted, "no eviction helps a request that exceeds its own budget")
	require.True(t, light.ReserveBytes(30))
	require.True(t, isEvicted)
	require.EqualValues(t, 20, pool.usedBytes)
}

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
}

package admission

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
)

const (
	// loadSampleCount is the number of recent requests from which shares are computed.
	loadSampleCount = 1024
	// An address is heavy from heavySampleCount of them on, and dominant from dominantSampleCount on.
	heavySampleCount    = loadSampleCount / 32
	dominantSampleCount = loadSampleCount / 4
)

// loadMeter attributes a server's load to addresses, by their shares of the latest requests, refused ones included.
// Recording takes no lock, and its memory does not depend on the number of addresses.
type loadMeter struct {
	seed      maphash.Seed
	nextIndex atomic.Uint64
	// samples holds hashes of addresses, and 0 where there is no sample yet.
	samples [loadSampleCount]atomic.Uint64
	// heavyCounts is nil unless heavy addresses are being shed. It has the sample count of each.
	heavyCounts atomic.Pointer[map[uint64]int]
}

func (m *loadMeter) recordRequest(address netip.Addr) {
	m.samples[m.nextIndex.Add(1)%loadSampleCount].Store(maphash.Comparable(m.seed, address))
}

// getShedCount returns the sample count of address if it is being shed, and otherwise 0.
func (m *loadMeter) getShedCount(address netip.Addr) int {
	if counts := m.heavyCounts.Load(); counts != nil {
		return (*counts)[maphash.Comparable(m.seed, address)]
	}
	return 0
}

// ShedHeavyAddresses finds the addresses that made at least 1/32 of the latest requests. Until the next call, or until
// StopShedding, IsAddressShed reports them, and the connections of one that made a quarter pause after each request.
// isCause reports whether those addresses together made a quarter.
func (c *Controller) ShedHeavyAddresses() (isCause bool) {
	counts := make(map[uint64]int)
	for index := range c.load.samples {
		counts[c.load.samples[index].Load()]++
	}
	heavyTotal := 0
	for hash, count := range counts {
		if hash == 0 || count < heavySampleCount {
			delete(counts, hash)
		} else {
			heavyTotal += count
		}
	}
	c.load.heavyCounts.Store(&counts)
	return heavyTotal >= dominantSampleCount
}

// StopShedding undoes ShedHeavyAddresses.
func (c *Controller) StopShedding() { c.load.heavyCounts.Store(nil) }

// IsAddressShed reports whether the latest ShedHeavyAddresses found address heavy.
func (c *Controller) IsAddressShed(address netip.Addr) bool { return c.load.getShedCount(address) > 0 }

package admission

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

const (
	// A client's delay limit is between minDelayLimit and maxDelayLimit. At the latter, the three round trips that
	// open a wallet's socket still end before the SDK hedges them with another connection.
	minDelayLimit = 30 * time.Millisecond
	maxDelayLimit = 130 * time.Millisecond
	// The path's delay is one that over three quarters of the latest sampleCount clients have had within sampleLifetime.
	sampleCount    = 16
	sampleLifetime = time.Second
	// minAcceptRate is the connections per second that no delay refuses, since so few cannot be its cause.
	minAcceptRate = 10
	// baselineDriftDivisor raises a baseline by 1 ms per second, so that a longer route does not count as a queue forever.
	baselineDriftDivisor = 1000
	maxBaselineCount     = 1 << 14
	// Clients share a baseline if their addresses share this many bits.
	ipv4NetworkBits = 16
	ipv6NetworkBits = 32
)

// congestionFilter refuses connections while packets queue on their way to and from this process: in a full link, a
// tunnel or the kernel. The process itself is then idle, and would accept wallets until the path loses the packets of
// those that wait.
//
// The kernel times each TCP handshake. Its delay is the excess over the baseline, the shortest recent round trip from
// the client's network. A client is refused only if most handshakes are delayed and its own is too. So neither a
// distant client nor one with a slow link looks like congestion, and one that delays its handshakes on purpose cannot
// cause the refusal of another.
//
// The exception is a reservation: while a block's results need the whole path, every client is refused.
//
// See journal/path-congestion.md.
type congestionFilter struct {
	mutex        sync.Mutex
	baselines    *simplelru.LRU[netip.Prefix, baseline]
	spareAccepts *rate.Limiter
	// samples has only the latest handshake of each client, so that one client cannot forge a delay.
	samples        *simplelru.LRU[netip.Addr, delaySample]
	reservationEnd time.Time
}

type delaySample struct {
	delay         time.Duration
	handshakeTime time.Time
}

type baseline struct {
	roundTrip  time.Duration
	updateTime time.Time
}

func newCongestionFilter() *congestionFilter {
	baselines, _ := simplelru.NewLRU[netip.Prefix, baseline](maxBaselineCount, nil) // The capacity is valid.
	samples, _ := simplelru.NewLRU[netip.Addr, delaySample](sampleCount, nil)
	return &congestionFilter{baselines: baselines, samples: samples, spareAccepts: rate.NewLimiter(minAcceptRate, minAcceptRate)}
}

// GetPathDelay returns by how much most recent handshakes of c's shedding listener were delayed.
func (c *Controller) GetPathDelay() time.Duration {
	c.congestion.mutex.Lock()
	defer c.congestion.mutex.Unlock()
	return c.congestion.computePathDelay()
}

// ReservePath makes c's shedding listener refuse all but minAcceptRate connections per second, for duration.
func (c *Controller) ReservePath(duration time.Duration) {
	c.congestion.mutex.Lock()
	defer c.congestion.mutex.Unlock()
	c.congestion.reservationEnd = time.Now().Add(duration)
}

// computePathDelay needs the mutex.
func (f *congestionFilter) computePathDelay() time.Duration {
	var delays [sampleCount]time.Duration
	for index, sample := range f.samples.Values() {
		if time.Since(sample.handshakeTime) < sampleLifetime {
			delays[index] = sample.delay
		}
	}
	slices.Sort(delays[:])
	return delays[sampleCount/4-1]
}

// admitHandshake records a handshake of address that took roundTrip, and reports whether to serve its connection.
func (f *congestionFilter) admitHandshake(address netip.Addr, roundTrip time.Duration) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	delay := roundTrip - f.updateBaseline(address, roundTrip)
	f.samples.Add(address, delaySample{delay: delay, handshakeTime: now})
	isDelayed := delay > minDelayLimit && f.computePathDelay() > minDelayLimit && delay > computeDelayLimit(address)
	return (!isDelayed && !now.Before(f.reservationEnd)) || f.spareAccepts.Allow()
}

func (f *congestionFilter) updateBaseline(address netip.Addr, roundTrip time.Duration) time.Duration {
	bitCount := ipv6NetworkBits
	if address.Is4() {
		bitCount = ipv4NetworkBits
	}
	network, _ := address.Prefix(bitCount) // bitCount fits the address.
	if known, found := f.baselines.Get(network); found {
		roundTrip = min(roundTrip, known.roundTrip+time.Since(known.updateTime)/baselineDriftDivisor)
	}
	f.baselines.Add(network, baseline{roundTrip: roundTrip, updateTime: time.Now()})
	return roundTrip
}

// computeDelayLimit spreads the clients' limits evenly, so that the refused share grows with the delay. Every gateway
// computes the same limit. A wallet needs two of them, and would waste the handshake of one if the other refused it.
// The limits change each minute, so that a lasting overload excludes nobody.
func computeDelayLimit(address netip.Addr) time.Duration {
	minute := time.Now().Truncate(time.Minute).Unix()
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(address.AsSlice(), uint64(minute)))
	return minDelayLimit + (maxDelayLimit-minDelayLimit)*time.Duration(digest[0])/math.MaxUint8
}

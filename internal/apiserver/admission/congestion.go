package admission

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"net/netip"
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
	// A handshake adds 1 to the congestion score if it is delayed by over minDelayLimit, and otherwise subtracts
	// undelayedWeight. So the score reaches congestedScore only while over three quarters of all clients are delayed.
	undelayedWeight = 3
	congestedScore  = 16
	// scoreLifetime is how long after the latest handshake the score describes the path.
	scoreLifetime = 500 * time.Millisecond
	// Congestion delays every wallet's pushes, so it also needs minDelayedClients within delayedClientLifetime.
	minDelayedClients     = 8
	delayedClientLifetime = 2 * time.Second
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
// cause the refusal of an undelayed one.
//
// See journal/path-congestion.md.
type congestionFilter struct {
	mutex        sync.Mutex
	baselines    *simplelru.LRU[netip.Prefix, baseline]
	score        int
	scoreTime    time.Time
	spareAccepts *rate.Limiter
	// delayTimes has the latest delayed handshake of each of the latest minDelayedClients clients.
	delayTimes *simplelru.LRU[netip.Addr, time.Time]
}

type baseline struct {
	roundTrip  time.Duration
	updateTime time.Time
}

func newCongestionFilter() *congestionFilter {
	baselines, _ := simplelru.NewLRU[netip.Prefix, baseline](maxBaselineCount, nil) // The capacity is valid.
	delayTimes, _ := simplelru.NewLRU[netip.Addr, time.Time](minDelayedClients, nil)
	return &congestionFilter{baselines: baselines, delayTimes: delayTimes, spareAccepts: rate.NewLimiter(minAcceptRate, minAcceptRate)}
}

// IsPathCongested reports whether most recent handshakes of c's shedding listener were delayed.
func (c *Controller) IsPathCongested() bool { return c.congestion.isCongested() }

func (f *congestionFilter) isCongested() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, oldestTime, _ := f.delayTimes.GetOldest()
	hasEnoughClients := f.delayTimes.Len() == minDelayedClients && time.Since(oldestTime) < delayedClientLifetime
	return hasEnoughClients && f.score >= congestedScore && time.Since(f.scoreTime) < scoreLifetime
}

// admitHandshake records a handshake of address that took roundTrip, and reports whether to serve its connection.
func (f *congestionFilter) admitHandshake(address netip.Addr, roundTrip time.Duration) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.scoreTime = time.Now()
	delay := roundTrip - f.updateBaseline(address, roundTrip)
	if delay <= minDelayLimit {
		f.score = max(f.score-undelayedWeight, 0)
		return true
	}
	f.delayTimes.Add(address, f.scoreTime)
	f.score = min(f.score+1, 2*congestedScore)
	return f.score < congestedScore || delay <= computeDelayLimit(address) || f.spareAccepts.Allow()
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

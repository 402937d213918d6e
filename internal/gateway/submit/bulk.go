package submit

import (
	"math"
	"net/netip"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A gateway that lacks CPU time refuses new wallets, whoever caused the shortage. Before that, it refuses the heavy
// requests of its heaviest addresses, without decoding them. Refused requests count too, so an address that ignores the
// refusal stays the heaviest, and a moderate bulk sender beside it is still served.

const (
	// shortageHoldDuration is how long the refusals continue after the latest report of a shortage.
	shortageHoldDuration = 2 * time.Second
	// usageHalfLife is the time in which an address's offered weight decays to half.
	usageHalfLife    = 2 * time.Second
	maxBulkAddresses = 4096
)

// decayingWeight halves every usageHalfLife.
type decayingWeight struct {
	weight     float64
	updateTime time.Time
}

func (w decayingWeight) getWeight(now time.Time) float64 {
	return w.weight * math.Exp2(-now.Sub(w.updateTime).Seconds()/usageHalfLife.Seconds())
}

// bulkUsage has the recent weight of each address's heavy requests.
type bulkUsage struct {
	offered *simplelru.LRU[netip.Addr, decayingWeight]
	// heaviest is the highest value of offered. All decay alike, so it changes only with a request.
	heaviest    decayingWeight
	shortageEnd time.Time
}

func newBulkUsage() bulkUsage {
	offered, _ := simplelru.NewLRU[netip.Addr, decayingWeight](maxBulkAddresses, nil) // The size is positive.
	return bulkUsage{offered: offered}
}

// recordRequest counts a heavy request, and reports whether it is refused: during a shortage, if address has offered at
// least half as much as the heaviest one.
func (u *bulkUsage) recordRequest(address netip.Addr, weight int, now time.Time) (isRefused bool) {
	previous, _ := u.offered.Get(address)
	updated := decayingWeight{weight: previous.getWeight(now) + float64(weight), updateTime: now}
	u.offered.Add(address, updated)
	if updated.weight > u.heaviest.getWeight(now) {
		u.heaviest = updated
	}
	return now.Before(u.shortageEnd) && 2*updated.weight >= u.heaviest.getWeight(now)
}

// RecordCPUShortage reports that the gateway is about to refuse wallets for lack of CPU time.
func (s *Submitter) RecordCPUShortage() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.quotas.bulk.shortageEnd = time.Now().Add(shortageHoldDuration)
}

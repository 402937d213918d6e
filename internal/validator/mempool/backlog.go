package mempool

import (
	"net/netip"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

// The limits of this file are in units of weight.
const (
	// maxSignatureBacklog bounds the wait for verification to a few hundred milliseconds.
	maxSignatureBacklog = minBurst
	// maxTotalSignatureBacklog also bounds the requests that are admitted because their addresses have
	// a small part of the backlog.
	maxTotalSignatureBacklog = 4 * maxSignatureBacklog
	// An address may have maxSignatureBacklog waiting. A request with an invalid signature lowers that
	// quota by its weight, down to minAddressQuota, and it recovers by quotaRecoveryRate per second.
	// It never reaches 0, because honest clients may share the address.
	minAddressQuota   = 1024
	quotaRecoveryRate = 1024
	// maxLoweredQuotas bounds the number of addresses whose quota is stored.
	maxLoweredQuotas = 4096
)

// clientBacklog accounts, by client address, for the requests that wait for signature verification.
// Invalid and repeated transactions pay no fee, so one client could otherwise keep the backlog full.
// Pool.mutex guards it.
type clientBacklog struct {
	// weights has no zero values.
	weights map[netip.Addr]int
	quotas  *simplelru.LRU[netip.Addr, *rate.Limiter]
}

func newClientBacklog() clientBacklog {
	quotas, _ := simplelru.NewLRU[netip.Addr, *rate.Limiter](maxLoweredQuotas, nil) // The size is positive.
	return clientBacklog{weights: make(map[netip.Addr]int), quotas: quotas}
}

// addWeight adds weight, which may be negative, to the backlog of address.
func (b *clientBacklog) addWeight(address netip.Addr, weight int) {
	if b.weights[address] += weight; b.weights[address] == 0 {
		delete(b.weights, address)
	}
}

func (b *clientBacklog) lowerQuota(now time.Time, address netip.Addr, weight int) {
	quota, ok := b.quotas.Get(address)
	if !ok {
		quota = rate.NewLimiter(quotaRecoveryRate, maxSignatureBacklog-minAddressQuota)
		b.quotas.Add(address, quota)
	}
	quota.ReserveN(now, min(weight, int(quota.TokensAt(now))))
}

func (b *clientBacklog) getQuota(now time.Time, address netip.Addr) int {
	if quota, ok := b.quotas.Peek(address); ok {
		return minAddressQuota + int(quota.TokensAt(now))
	}
	return maxSignatureBacklog
}

// isFull reports whether another request from address is forbidden. totalWeight is the backlog of all
// clients and peers. Other addresses count only up to the weight that address has waiting itself.
func (b *clientBacklog) isFull(now time.Time, address netip.Addr, totalWeight int) bool {
	ownWeight := b.weights[address]
	if ownWeight >= b.getQuota(now, address) || totalWeight >= maxTotalSignatureBacklog {
		return true
	}
	if totalWeight < maxSignatureBacklog {
		return false
	}
	for _, weight := range b.weights {
		totalWeight -= max(0, weight-ownWeight)
	}
	return totalWeight >= maxSignatureBacklog
}

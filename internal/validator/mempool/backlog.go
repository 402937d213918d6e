package mempool

import (
	"net/netip"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
)

// The limits of this file are in units of weight.
const (
	// maxSignatureBacklog bounds the wait for verification to a few hundred milliseconds.
	maxSignatureBacklog = minCapacity
	// maxTotalSignatureBacklog also bounds the requests that are admitted because their addresses have
	// a small part of the backlog.
	maxTotalSignatureBacklog = 4 * maxSignatureBacklog
	// An address may have maxSignatureBacklog waiting. A request with an invalid signature lowers that
	// quota by its weight, down to minAddressQuota, and it recovers by quotaRecoveryRate per second.
	// Honest clients may share the address, so it is refused outright only while its invalid signatures
	// alone exceed that rate.
	minAddressQuota   = 1024
	quotaRecoveryRate = 1024
	// heavySenderOccupancy leaves the last quarter of a backlog to light senders.
	heavySenderOccupancy = 0.75
	// An address may have approvalRate governance approvals verified per second. They pay no fee, and are
	// verified one at a time.
	approvalRate  = 128
	approvalBurst = 512
	// maxLoweredQuotas bounds the number of addresses whose quota is stored.
	maxLoweredQuotas = 4096
)

// clientBacklog accounts, by client address, for the requests that wait for signature verification.
// Invalid and repeated transactions pay no fee, so one client could otherwise keep the backlog full.
// Pool.mutex guards it.
type clientBacklog struct {
	// weights has no zero values.
	weights map[netip.Addr]int
	quotas  *simplelru.LRU[netip.Addr, *addressQuota]
}

// addressQuota limits the work of one address that no fee pays for.
type addressQuota struct {
	signatures shedding.Bucket
	approvals  shedding.Bucket
}

func newClientBacklog() clientBacklog {
	quotas, _ := simplelru.NewLRU[netip.Addr, *addressQuota](maxLoweredQuotas, nil) // The size is positive.
	return clientBacklog{weights: make(map[netip.Addr]int), quotas: quotas}
}

// addWeight adds weight, which may be negative, to the backlog of address.
func (b *clientBacklog) addWeight(address netip.Addr, weight int) {
	if b.weights[address] += weight; b.weights[address] == 0 {
		delete(b.weights, address)
	}
}

func (b *clientBacklog) getOrCreateQuota(now time.Time, address netip.Addr) *addressQuota {
	quota, found := b.quotas.Get(address)
	if !found {
		quota = new(addressQuota)
		quota.signatures.SetRate(now, quotaRecoveryRate, maxSignatureBacklog-minAddressQuota)
		quota.approvals.SetRate(now, approvalRate, approvalBurst)
		b.quotas.Add(address, quota)
	}
	return quota
}

// lowerQuota charges address for a request of the given weight, of which invalidWeight was invalid.
func (b *clientBacklog) lowerQuota(now time.Time, address netip.Addr, weight, invalidWeight int) {
	signatures := &b.getOrCreateQuota(now, address).signatures
	signatures.TakeTokens(now, max(invalidWeight, min(weight, int(signatures.GetTokens(now)))))
}

// getPenaltyDelay returns how long address is refused for its invalid signatures.
func (b *clientBacklog) getPenaltyDelay(now time.Time, address netip.Addr) time.Duration {
	if quota, found := b.quotas.Peek(address); found {
		return quota.signatures.GetRefillDelay(now)
	}
	return 0
}

// chargeApprovals returns 0 if address may have count approvals verified, and otherwise the time to wait.
func (b *clientBacklog) chargeApprovals(now time.Time, address netip.Addr, count int) time.Duration {
	approvals := &b.getOrCreateQuota(now, address).approvals
	delay := approvals.GetRefillDelay(now)
	if delay == 0 {
		approvals.TakeTokens(now, count)
	}
	return delay
}

func (b *clientBacklog) getQuota(now time.Time, address netip.Addr) int {
	if quota, found := b.quotas.Peek(address); found {
		return minAddressQuota + max(0, int(quota.signatures.GetTokens(now)))
	}
	return maxSignatureBacklog
}

// getOccupancy returns how full the backlog is for address. At 1, its requests are refused. totalWeight is
// the backlog of all clients and peers. Other addresses count only up to what address has waiting itself.
func (b *clientBacklog) getOccupancy(now time.Time, address netip.Addr, totalWeight int) float64 {
	ownWeight := b.weights[address]
	occupancy := max(float64(ownWeight)/float64(b.getQuota(now, address)), float64(totalWeight)/maxTotalSignatureBacklog)
	if totalWeight >= heavySenderOccupancy*maxSignatureBacklog {
		for _, weight := range b.weights {
			totalWeight -= max(0, weight-ownWeight)
		}
	}
	return max(occupancy, float64(totalWeight)/maxSignatureBacklog)
}

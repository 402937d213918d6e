package submit

import (
	"errors"
	"net/netip"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// Capacities are in units of weight. A transaction has one, and one more for every weightBytes.
	weightBytes = 256
	// undecidedCapacity bounds what waits for verification or for a validator's first answer.
	undecidedCapacity = 1 << 16
	// pendingCapacity lets one client fill a block of 12 s at 40,000 transfers/s.
	pendingCapacity = 1 << 20
	// reservedPendingCapacity is the part of pendingCapacity that rejected transactions never keep.
	reservedPendingCapacity = pendingCapacity / 4 * 3
	quotaRetryDelay         = 250 * time.Millisecond

	// maxLightWeight separates light requests, such as a wallet's, from heavy ones.
	maxLightWeight = 16

	// A light request may exceed a full capacity by 1/feeReserveDivisor of it for each fee class.
	feeReserveDivisor = 64
	// A failed transaction pays no fee, so it costs its cause time: at most 1,000 per second can be forged, or
	// 4,000 rejected by validators.
	failurePenalty   = time.Millisecond
	rejectionPenalty = failurePenalty / 4
	// penaltyAllowance is the accumulated penalty that has no effect yet.
	penaltyAllowance = 2 * time.Second
	maxPenalty       = 10 * time.Second
	maxPenalizedKeys = 1 << 16
)

func computeWeight(encoded []byte) int { return 1 + len(encoded)/weightBytes }

func sumWeights(transactions [][]byte) (weight int) {
	for _, encoded := range transactions {
		weight += computeWeight(encoded)
	}
	return weight
}

// fairShares divides a capacity: a key may hold at most as much as is still free. One key alone gets half,
// and under pressure the heaviest is refused first while a light one still fits.
type fairShares struct {
	capacity   int
	freeWeight int
	weights    map[clientKey]int
}

func newFairShares(capacity int) fairShares {
	return fairShares{capacity: capacity, freeWeight: capacity, weights: map[clientKey]int{}}
}

func (s *fairShares) hasCapacity(key clientKey, weight int, feeClass protocol.FeeClass) bool {
	return s.weights[key]+weight <= s.freeWeight+int(feeClass)*s.capacity/feeReserveDivisor
}

// addWeight releases weight if it is negative.
func (s *fairShares) addWeight(key clientKey, weight int) {
	s.freeWeight -= weight
	if s.weights[key] += weight; s.weights[key] == 0 {
		delete(s.weights, key)
	}
}

// penalties holds, for each key, the instant at which its accumulated penalty has elapsed.
type penalties[K comparable] struct {
	deadlines *simplelru.LRU[K, time.Time]
}

func newPenalties[K comparable]() penalties[K] {
	deadlines, _ := simplelru.NewLRU[K, time.Time](maxPenalizedKeys, nil) // The size is positive.
	return penalties[K]{deadlines: deadlines}
}

func (p penalties[K]) getPenalty(key K, now time.Time) time.Duration {
	deadline, _ := p.deadlines.Peek(key)
	return max(deadline.Sub(now), 0)
}

// getRetryDelay is positive while key is refused.
func (p penalties[K]) getRetryDelay(key K, now time.Time) time.Duration {
	return p.getPenalty(key, now) - penaltyAllowance
}

func (p penalties[K]) addPenalty(key K, penalty time.Duration, now time.Time) {
	p.deadlines.Add(key, now.Add(min(p.getPenalty(key, now)+penalty, maxPenalty)))
}

// clientKey names the owner of a quota. Many clients can be behind one address, such as that of a carrier's NAT or of
// another gateway, so the light requests of an address never pay for its heavy ones.
type clientKey struct {
	address netip.Addr
	isHeavy bool
}

// quotas decides whom to refuse.
type quotas struct {
	undecided fairShares
	pending   fairShares
	// failures refuses heavy requests. forgeries, which no downstream gateway forwards, also refuses light ones of
	// several transactions. A single one costs about as much as its request, which the API server limits, and nothing
	// tells an abuser's from a wallet's before it is verified.
	failures  penalties[netip.Addr]
	forgeries penalties[netip.Addr]
	// overloads saves the verification of a sender's transactions while validators refuse them. It is charged only
	// for verified ones, so nobody can use up another sender's quota.
	overloads penalties[senderKey]
	bulk      bulkUsage
}

// senderKey separates a sender's fee classes, because validators that refuse one may admit a higher one.
type senderKey struct {
	sender   protocol.Address
	feeClass protocol.FeeClass
}

func newQuotas() *quotas {
	return &quotas{
		bulk:      newBulkUsage(),
		undecided: newFairShares(undecidedCapacity),
		pending:   newFairShares(pendingCapacity),
		failures:  newPenalties[netip.Addr](),
		forgeries: newPenalties[netip.Addr](),
		overloads: newPenalties[senderKey](),
	}
}

// reserveRequest adds weight to the client's undecided transactions, or returns a retryable error.
func (q *quotas) reserveRequest(client clientKey, transactionCount, weight int, feeClass protocol.FeeClass, now time.Time) error {
	var delay time.Duration
	if client.isHeavy {
		delay = q.failures.getRetryDelay(client.address, now)
	} else if transactionCount > 1 {
		delay = q.forgeries.getRetryDelay(client.address, now)
	}
	if delay > 0 {
		return admission.NewRetryError(errors.New("too many recent transactions from this address were invalid"), delay)
	}
	if client.isHeavy && q.bulk.recordRequest(client.address, weight, now) {
		return admission.NewRetryError(errors.New("the gateway lacks CPU time, and this address is among its heaviest submitters"), shortageHoldDuration)
	}
	if !q.undecided.hasCapacity(client, weight, feeClass) || !q.pending.hasCapacity(client, weight, feeClass) {
		return admission.NewRetryError(errors.New("too many transactions from this address are waiting"), quotaRetryDelay)
	}
	q.undecided.addWeight(client, weight)
	return nil
}

// chargeRefusal charges a validly signed transaction that validators refused.
func (q *quotas) chargeRefusal(refused *transaction, decided decision, now time.Time) {
	if decided.retryDelay == 0 {
		q.failures.addPenalty(refused.client.address, rejectionPenalty*time.Duration(computeWeight(refused.encoded)), now)
	} else if q.overloads.getRetryDelay(refused.getSenderKey(), now) < decided.retryDelay {
		// An overload is not the sender's fault, so it never costs more than the delay that the validators asked for.
		q.overloads.addPenalty(refused.getSenderKey(), failurePenalty, now)
	}
}

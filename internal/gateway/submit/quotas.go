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
	quotaRetryDelay = 250 * time.Millisecond

	// A request or a sender above these weights is heavy.
	maxLightRequestWeight = 16
	maxLightSenderWeight  = 1024

	// A failed transaction pays no fee, so it costs its cause time: at most 1,000 or 4,000 can fail per second.
	failurePenalty = time.Millisecond
	// sharedFailurePenalty is a client's part for a validly signed one, which may be one of its own clients'.
	sharedFailurePenalty = failurePenalty / 4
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
type fairShares[K comparable] struct {
	freeWeight int
	weights    map[K]int
}

func newFairShares[K comparable](capacity int) fairShares[K] {
	return fairShares[K]{freeWeight: capacity, weights: map[K]int{}}
}

func (s *fairShares[K]) hasCapacity(key K, weight int) bool {
	return s.weights[key]+weight <= s.freeWeight
}

// addWeight releases weight if it is negative.
func (s *fairShares[K]) addWeight(key K, weight int) {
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

// quotas decides whom to refuse. A sender is charged only for transactions whose signature is verified, so
// nobody can use up another's quota.
type quotas struct {
	undecided       fairShares[netip.Addr]
	pendingByClient fairShares[netip.Addr]
	pendingBySender fairShares[protocol.Address]
	clientPenalties penalties[netip.Addr]
	senderPenalties penalties[protocol.Address]
	// chargedIDs has the latest rejected transactions. Anyone can replay one, so its sender pays only once.
	chargedIDs *simplelru.LRU[protocol.Hash, struct{}]
}

func newQuotas() *quotas {
	chargedIDs, _ := simplelru.NewLRU[protocol.Hash, struct{}](maxPenalizedKeys, nil) // The size is positive.
	return &quotas{
		chargedIDs: chargedIDs,
		undecided:  newFairShares[netip.Addr](undecidedCapacity),
		// The larger capacity refuses a heavy sender before the other senders behind its address.
		pendingByClient: newFairShares[netip.Addr](pendingCapacity + pendingCapacity/4),
		pendingBySender: newFairShares[protocol.Address](pendingCapacity),
		clientPenalties: newPenalties[netip.Addr](),
		senderPenalties: newPenalties[protocol.Address](),
	}
}

// reserveRequest adds weight to the client's undecided transactions, or returns a retryable error.
func (q *quotas) reserveRequest(clientAddress netip.Addr, weight int, now time.Time) error {
	if delay := q.clientPenalties.getRetryDelay(clientAddress, now); delay > 0 {
		return admission.NewRetryError(errors.New("too many recent transactions from this address were invalid"), delay)
	}
	if !q.undecided.hasCapacity(clientAddress, weight) || !q.pendingByClient.hasCapacity(clientAddress, weight) {
		return admission.NewRetryError(errors.New("too many transactions from this address are waiting"), quotaRetryDelay)
	}
	q.undecided.addWeight(clientAddress, weight)
	return nil
}

// getSenderDelay is positive while the transactions of sender are refused. The answer does not depend on
// the transaction, so all those of one sender in one request share it, and keep their order.
func (q *quotas) getSenderDelay(sender protocol.Address, now time.Time) time.Duration {
	if !q.pendingBySender.hasCapacity(sender, 1) {
		return quotaRetryDelay
	}
	return q.senderPenalties.getRetryDelay(sender, now)
}

func (q *quotas) isHeavy(request *request, now time.Time) bool {
	if request.weight > maxLightRequestWeight || q.clientPenalties.getPenalty(request.clientAddress, now) > 0 {
		return true
	}
	for _, transaction := range request.transactions {
		sender := transaction.sender
		if q.pendingBySender.weights[sender] > maxLightSenderWeight || q.senderPenalties.getPenalty(sender, now) > 0 {
			return true
		}
	}
	return false
}

func (q *quotas) addPending(pending *transaction, weight int) {
	q.pendingByClient.addWeight(pending.clientAddress, weight)
	q.pendingBySender.addWeight(pending.sender, weight)
}

// chargeRefusal charges a validly signed transaction that validators refused.
func (q *quotas) chargeRefusal(refused *transaction, result Result, now time.Time) {
	if result.RetryDelay == 0 {
		q.clientPenalties.addPenalty(
			refused.clientAddress,
			sharedFailurePenalty*time.Duration(computeWeight(refused.encoded)),
			now,
		)
		wasCharged := q.chargedIDs.Contains(refused.id)
		if q.chargedIDs.Add(refused.id, struct{}{}); wasCharged {
			return
		}
	}
	// Overload is not the sender's fault, so it never costs more than the delay that the validators asked for.
	if result.RetryDelay == 0 || q.senderPenalties.getRetryDelay(refused.sender, now) < result.RetryDelay {
		q.senderPenalties.addPenalty(refused.sender, failurePenalty, now)
	}
}

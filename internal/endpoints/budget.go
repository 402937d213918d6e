package endpoints

import "sync"

const (
	// answersPerHedge limits the requests that slowness adds to a fifth.
	answersPerHedge = 5
	// maxSavedHedges bounds the burst at the start of an overload.
	maxSavedHedges = 32
)

// RetryBudget limits the attempts that start only because another one is late. Each such hedge is paid for by earlier
// answers. A hedge that is answered before its request ends is refunded, since it shows that one endpoint is slow
// and not all of them. A nil *RetryBudget allows every hedge.
type RetryBudget struct {
	mutex sync.Mutex
	// balance counts answers.
	balance int
}

// NewRetryBudget returns a budget with which the first request passes a silent third of endpointCount endpoints.
func NewRetryBudget(endpointCount int) *RetryBudget {
	return &RetryBudget{balance: CountOverOneThird(endpointCount) * answersPerHedge}
}

// TakeHedges returns how many of count hedges may start.
func (b *RetryBudget) TakeHedges(count int) int {
	if b == nil {
		return count
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count = min(count, b.balance/answersPerHedge)
	b.balance -= count * answersPerHedge
	return count
}

// RecordAnswer credits a successful attempt.
func (b *RetryBudget) RecordAnswer(isHedge bool) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	credit := 1
	if isHedge {
		credit = answersPerHedge
	}
	b.balance = min(b.balance+credit, maxSavedHedges*answersPerHedge)
}

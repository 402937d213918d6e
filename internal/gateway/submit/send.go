package submit

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// hedgeDelay is longer than for a query, because two validators that accept a batch at once both bundle it.
	hedgeDelay  = 300 * time.Millisecond
	sendTimeout = 5 * time.Second
	// maxRetryDelay bounds the delay that an endpoint can impose on a client.
	maxRetryDelay = 2 * time.Second
)

// answer is one endpoint's result for each of transactions.
type answer struct {
	transactions []*transaction
	results      []Result
}

// sendTransactions asks one endpoint after another, and avoided last, until each transaction is accepted or
// refused. A refusal counts once more than a third of the endpoints, and at least two, gave one. A
// transaction without either is absent from decisions. holder is the first endpoint that accepted any.
// maxHeight, if not nil, makes the validators above that height fail the request.
func (s *Submitter) sendTransactions(
	transactions []*transaction, avoided *client.Endpoint, maxHeight *uint64,
) (decisions map[*transaction]Result, holder *client.Endpoint) {
	if len(transactions) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(s.lifetime, sendTimeout)
	defer cancel()
	var undecided atomic.Pointer[[]*transaction]
	undecided.Store(&transactions)
	send := func(ctx context.Context, endpoint *client.Endpoint) (answer, error) {
		return submitToEndpoint(ctx, endpoint, *undecided.Load(), maxHeight)
	}
	order := s.pool.ListInOrder(nil)
	if index := slices.Index(order, avoided); index >= 0 {
		order = append(slices.Delete(order, index, index+1), avoided)
	}
	timing := endpoints.Timing{HedgeDelay: hedgeDelay, Size: len(transactions) * weightBytes}
	tally := newTally(len(order), len(transactions))
	for response := range endpoints.Ask(ctx, order, timing, send) {
		if tally.addAnswer(response.Value) && holder == nil {
			holder = response.Endpoint
			// The endpoints that were asked earlier are slow, down, lagging or lying.
			for _, overtaken := range order[:slices.Index(order, holder)] {
				s.pool.Demote(overtaken)
			}
		}
		if len(tally.decisions) == len(transactions) {
			break
		}
		undecided.Store(new(slices.DeleteFunc(slices.Clone(transactions), tally.isDecided)))
	}
	return tally.decisions, holder
}

// tally combines the endpoints' answers.
type tally struct {
	// requiredOverloads is lower than requiredRejections, since a false claim of overload only causes a retry.
	requiredOverloads  int
	requiredRejections int
	overloadCounts     map[*transaction]int
	rejectionCounts    map[*transaction]int
	decisions          map[*transaction]Result
}

func newTally(endpointCount, transactionCount int) *tally {
	return &tally{
		requiredOverloads:  min(2, endpointCount),
		requiredRejections: max(min(2, endpointCount), endpoints.CountOverOneThird(endpointCount)),
		overloadCounts:     map[*transaction]int{},
		rejectionCounts:    map[*transaction]int{},
		decisions:          make(map[*transaction]Result, transactionCount),
	}
}

func (t *tally) isDecided(sent *transaction) bool {
	_, isDecided := t.decisions[sent]
	return isDecided
}

// addAnswer lets an endpoint that accepts part of an orderGroup decide all of it. Another endpoint would put the rest
// in its own bundle, and bundles have no order.
func (t *tally) addAnswer(added answer) (hasAccepted bool) {
	acceptedGroups := make(map[orderGroup]bool)
	for index, sent := range added.transactions {
		if added.results[index].Rejection == nil && !t.isDecided(sent) {
			acceptedGroups[sent.group] = true
		}
	}
	for index, sent := range added.transactions {
		if result := added.results[index]; !t.isDecided(sent) && (acceptedGroups[sent.group] || t.addRefusal(sent, result)) {
			t.decisions[sent] = result
		}
	}
	return len(acceptedGroups) > 0
}

// addRefusal reports whether enough endpoints have now refused sent.
func (t *tally) addRefusal(sent *transaction, result Result) bool {
	if result.RetryDelay > 0 {
		t.overloadCounts[sent]++
		return t.overloadCounts[sent] == t.requiredOverloads
	}
	t.rejectionCounts[sent]++
	return t.rejectionCounts[sent] == t.requiredRejections
}

func submitToEndpoint(
	ctx context.Context, endpoint *client.Endpoint, transactions []*transaction, maxHeight *uint64,
) (answer, error) {
	query := &proofrelayv1.SubmitTransactionsRequest{
		Transactions: make([][]byte, len(transactions)), MaxHeight: maxHeight, KeepSenderOrder: hasOrder(transactions),
	}
	for index, sent := range transactions {
		query.Transactions[index] = sent.encoded
	}
	received := answer{transactions: transactions, results: make([]Result, len(transactions))}
	response, err := endpoint.Service.SubmitTransactions(ctx, connect.NewRequest(query))
	if delay, isOverloaded := client.GetRetryDelay(err); isOverloaded {
		for index, sent := range transactions {
			received.results[index] = newOverloadResult(sent.id, "the validators are overloaded", clampRetryDelay(delay))
		}
		return received, nil
	}
	if err != nil {
		return answer{}, err
	}
	if resultCount := len(response.Msg.GetResults()); resultCount != len(transactions) {
		return answer{}, fmt.Errorf("the answer has %d results, expected %d", resultCount, len(transactions))
	}
	for index, message := range response.Msg.GetResults() {
		received.results[index] = convertResult(transactions[index].id, message)
	}
	return received, nil
}

func convertResult(id protocol.Hash, message *proofrelayv1.SubmitResult) Result {
	result := Result{ID: id}
	if rejection := message.GetRejection(); rejection != nil {
		code := protocol.Code(rejection.GetCode())
		result.Rejection = &protocol.Rejection{
			Code:   code,
			Field:  rejection.GetField(),
			Value:  rejection.GetValue(),
			Reason: rejection.GetReason(),
		}
		if code == protocol.CodeOverloaded {
			result.RetryDelay = clampRetryDelay(time.Duration(message.GetRetryAfterMs()) * time.Millisecond)
		}
	}
	return result
}

func clampRetryDelay(delay time.Duration) time.Duration {
	return min(max(delay, time.Millisecond), maxRetryDelay)
}

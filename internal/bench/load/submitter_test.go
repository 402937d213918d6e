package load

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/endpointtest"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/bench/violation"
)

type answer int

const (
	answerAccepted answer = iota
	answerRejected
	answerOverloaded
	answerTimeout
	answerSenderOverloaded
	answerUpgradePending
)

// mockValidator gives the same answer to every request of one transaction.
type mockValidator struct {
	proofrelayv1connect.LedgerServiceHandler
	// nextAnswer counts a request and returns its answer.
	nextAnswer func() answer
}

func (v mockValidator) SubmitTransactions(ctx context.Context, _ *connect.Request[proofrelayv1.SubmitTransactionsRequest]) (*connect.Response[proofrelayv1.SubmitTransactionsResponse], error) {

	result := new(proofrelayv1.SubmitResult)
	switch v.nextAnswer() {
	case answerTimeout:
		<-ctx.Done()
		return nil, ctx.Err()
	case answerOverloaded:
		return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("pool is full"))
	case answerSenderOverloaded:
		result.Rejection = &proofrelayv1.Rejection{Code: "overloaded"}
	case answerUpgradePending:
		result.Rejection = &proofrelayv1.Rejection{Code: "upgrade_pending"}
	case answerRejected:
		result.Rejection = &proofrelayv1.Rejection{Code: "insufficient_funds"}
	}
	return connect.NewResponse(&proofrelayv1.SubmitTransactionsResponse{Results: []*proofrelayv1.SubmitResult{result}}), nil
}

func TestDeliveryMovesOnUntilAcceptedOrRejectedByMoreThanAThird(t *testing.T) {
	for name, test := range map[string]struct {
		answers          [4]answer
		dropOnOverload   bool
		expectedRequests [4]int
		expectedRejected uint64
	}{
		"accepted":                            {expectedRequests: [4]int{1}},
		"timeout":                             {answers: [4]answer{answerTimeout}, expectedRequests: [4]int{1, 1}},
		"overload is retried":                 {answers: [4]answer{answerOverloaded}, expectedRequests: [4]int{1, 1}},
		"overload is dropped":                 {answers: [4]answer{answerOverloaded}, dropOnOverload: true, expectedRequests: [4]int{1}, expectedRejected: 1},
		"a shed sender is retried":            {answers: [4]answer{answerSenderOverloaded, answerSenderOverloaded}, expectedRequests: [4]int{1, 1, 1}},
		"a shed sender is dropped":            {answers: [4]answer{answerSenderOverloaded}, dropOnOverload: true, expectedRequests: [4]int{1}, expectedRejected: 1},
		"a pending upgrade is retried":        {answers: [4]answer{answerUpgradePending, answerUpgradePending}, expectedRequests: [4]int{1, 1, 1}},
		"one rejection is not confirmed":      {answers: [4]answer{answerRejected}, expectedRequests: [4]int{1, 1}},
		"two rejections are final":            {answers: [4]answer{answerRejected, answerRejected}, expectedRequests: [4]int{1, 1}, expectedRejected: 1},
		"a timeout leaves rejections pending": {answers: [4]answer{answerTimeout, answerRejected, answerRejected}, expectedRequests: [4]int{1, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var requestCounts [4]int
				var endpoints []*client.Endpoint
				// The pool draws its order, so the validators are numbered by their first request.
				contactedCount := 0
				for range test.answers {
					getIndex := sync.OnceValue(func() int { contactedCount++; return contactedCount - 1 })
					validator := mockValidator{nextAnswer: func() answer {
						requestCounts[getIndex()]++
						return test.answers[getIndex()]
					}}
					endpoints = append(endpoints, &client.Endpoint{URL: endpointtest.URL, HTTPClient: endpointtest.NewHTTPClient(validator)})
				}
				submitter := &submitter{
					endpoints: newEndpointPool(endpoints), tracker: tracker.New(new(violation.Log), true),
					statistics: new(statisticsRecorder), dropOnOverload: test.dropOnOverload,
				}
				submission := &tracker.Submission{Transfers: make([]tracker.Transfer, 1), EndpointIndex: noEndpoint}
				submitter.tracker.Add(submission)

				submitter.deliverSubmission(t.Context(), submission)
				require.Equal(t, test.expectedRequests, requestCounts)
				require.Equal(t, test.expectedRejected, submitter.tracker.GetTotals().Rejected)
			})
		})
	}
}

type overdueCounter struct {
	tracker.Listener
	count int
}

func (c *overdueCounter) HandleOverdue(*tracker.Submission) { c.count++ }

func TestOnlyASilentValidatorCausesAResubmissionOfWhatItAccepted(t *testing.T) {
	for failure, expectedCount := range map[answer]int{answerTimeout: 1, answerOverloaded: 0} {
		synctest.Test(t, func(t *testing.T) {
			answers := make(chan answer, 3)
			for _, next := range []answer{answerAccepted, failure, answerAccepted} {
				answers <- next
			}
			validator := mockValidator{nextAnswer: func() answer { return <-answers }}
			submitter := &submitter{
				endpoints: newEndpointPool([]*client.Endpoint{{URL: endpointtest.URL, HTTPClient: endpointtest.NewHTTPClient(validator)}}),
				tracker:   tracker.New(new(violation.Log), true), statistics: new(statisticsRecorder),
			}
			listener := new(overdueCounter)
			submitter.tracker.Start(time.Now(), time.Now(), listener)
			for range 2 {
				submission := &tracker.Submission{Transfers: make([]tracker.Transfer, 1), EndpointIndex: noEndpoint}
				submitter.tracker.Add(submission)
				submitter.deliverSubmission(t.Context(), submission)
				time.Sleep(requestTimeout)
			}
			require.Equal(t, expectedCount, listener.count)
		})
	}
}

package submit

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/batchverify"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/protocol"
)

type acceptingValidator struct {
	proofrelayv1connect.LedgerServiceClient
}

func (acceptingValidator) SubmitTransactions(
	_ context.Context, request *connect.Request[proofrelayv1.SubmitTransactionsRequest],
) (*connect.Response[proofrelayv1.SubmitTransactionsResponse], error) {
	results := slices.Repeat([]*proofrelayv1.SubmitResult{{}}, len(request.Msg.GetTransactions()))
	return connect.NewResponse(&proofrelayv1.SubmitTransactionsResponse{Results: results}), nil
}

// BenchmarkSubmit gives, with -cpu 1, the CPU time of a transaction from its submission to its execution, without
// the transport.
func BenchmarkSubmit(b *testing.B) {
	transactions := signSends(0, undecidedCapacity/4)
	included := new(protocol.TransactionsIncluded)
	for _, encoded := range transactions {
		included.Transactions = append(included.Transactions, protocol.IncludedTransaction{ID: protocol.SignedTransaction(encoded).ID()})
	}
	for name, requestSize := range map[string]int{"wallets": 1, "batches": 1024} {
		b.Run(name, func(b *testing.B) {
			submitter := New(b.Context(), Options{
				Identity: testIdentity,
				// The interval is so short that no flush delay exceeds minFlushDelay by much.
				Schedule:  protocol.Schedule{GenesisTime: time.Now(), BlockInterval: 2 * flushLead},
				Endpoints: []*remote.Endpoint{{Service: acceptingValidator{}}},
				Chain:     new(fakeNetwork),
				Verifier:  batchverify.New(),
			})
			for b.Loop() {
				var submissions []*Submission
				for request := range slices.Chunk(transactions, requestSize) {
					submissions = append(submissions, submitter.Submit(walletAddress, request))
				}
				for _, submission := range submissions {
					if <-submission.Done; submission.Err != nil {
						require.NoError(b, submission.Err)
					}
				}
				submitter.RemoveExecuted(included)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(transactions)), "ns/transaction")
		})
	}
}

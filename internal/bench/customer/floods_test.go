package customer

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/endpointtest"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
	"github.com/stretchr/testify/require"
)

// lowestAdmittedTimeout is the timeout_height below which recordingValidator refuses a transfer.
const lowestAdmittedTimeout = 3

// recordingValidator keeps every transaction that it is offered.
type recordingValidator struct {
	proofrelayv1connect.UnimplementedLedgerServiceHandler
	mutex        sync.Mutex
	transactions []protocol.SignedTransaction
}

func (v *recordingValidator) SubmitTransactions(
	_ context.Context, request *connect.Request[proofrelayv1.SubmitTransactionsRequest],
) (*connect.Response[proofrelayv1.SubmitTransactionsResponse], error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	response := new(proofrelayv1.SubmitTransactionsResponse)
	for _, encoded := range request.Msg.GetTransactions() {
		transaction, err := protocol.DecodeTransaction(encoded)
		if err != nil {
			return nil, err
		}
		v.transactions = append(v.transactions, encoded)
		result := new(proofrelayv1.SubmitResult)
		if transfer, ok := transaction.Operation.(*protocol.Transfer); ok && transfer.TimeoutHeight < lowestAdmittedTimeout {
			result.Rejection = &proofrelayv1.Rejection{Code: string(protocol.CodeTimeoutPassed)}
		}
		response.Results = append(response.Results, result)
	}
	return connect.NewResponse(response), nil
}

// recordBehavior returns what behavior offers to source in a tenth of a second.
func recordBehavior(t *testing.T, pair *ledgertest.Pair, behavior string) []protocol.SignedTransaction {
	validator := new(recordingValidator)
	network := networkfile.Build(pair.Genesis, map[string][]string{"kestrel": {endpointtest.URL}, "osprey": {endpointtest.URL}})
	sdk, err := client.New(network, client.WithHTTPClient(endpointtest.NewHTTPClient(validator)))
	require.NoError(t, err)
	defer sdk.Close()

	performer := &actor{
		ledger: sdk.Ledgers()[0], view: new(ledgerView), totals: new(counters),
		keys: [2]protocol.PrivateKey{ledgertest.DeriveAccountKey(0), ledgertest.DeriveAccountKey(1)},
	}
	performer.view.tip.Store(&tip{Header: pair.Kestrel.GetBlock(1).Header, summary: new(protocol.BlockSummary)})
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 101*time.Millisecond)
		defer cancel()
		behaviors[behavior](performer, ctx)
	})
	require.Len(t, validator.transactions, int(performer.totals.attempts.Load()))
	return validator.transactions
}

func TestEachFloodHasItsRateAndIsRefusedOnlyIfItIsInvalid(t *testing.T) {
	const sampleSize = 40 // A valid block skips only a few transactions.
	// One ledger gets a twentieth of the rate in a tenth of a second.
	for behavior, expected := range map[string]struct{ offeredCount, executedCount int }{
		"expiring": {2501, sampleSize}, "channel_flood": {500, sampleSize}, "dust": {1000, sampleSize}, "invalid_signatures": {1000, 0},
	} {
		pair := ledgertest.NewPair(t, ledgertest.Options{})
		pair.Kestrel.CommitEmptyBlocks(1)
		offered := recordBehavior(t, pair, behavior)
		require.Len(t, offered, expected.offeredCount, behavior)
		authentic := slices.DeleteFunc(offered, func(signed protocol.SignedTransaction) bool { return !signed.VerifySignatures() })
		executedCount := 0
		for _, event := range ledgertest.DecodeEvents[*protocol.TransactionsIncluded](t, pair.Kestrel.CommitTransactions(authentic[:sampleSize]...)) {
			executedCount += len(event.Transactions)
		}
		require.Equal(t, expected.executedCount, executedCount, behavior)
	}
}

func TestExpiringFindsTheLowestAdmittedTimeout(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	pair.Kestrel.CommitEmptyBlocks(1)
	transferCounts := make(map[uint64]int)
	for _, signed := range recordBehavior(t, pair, "expiring") {
		transaction, _ := protocol.DecodeTransaction(signed) // recordingValidator has decoded it.
		if transfer, ok := transaction.Operation.(*protocol.Transfer); ok {
			transferCounts[transfer.TimeoutHeight]++
		}
	}
	require.Equal(t, map[uint64]int{1: 250, 2: 250, lowestAdmittedTimeout: 2000}, transferCounts)
}

func TestClusteredDustPaysGroupsThatDifferOnlyInTheLastByte(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	pair.Kestrel.CommitEmptyBlocks(1)
	receivers, prefixes := make(map[protocol.Address]bool), make(map[string]bool)
	for _, signed := range recordBehavior(t, pair, "clustered_dust") {
		transaction, _ := protocol.DecodeTransaction(signed) // recordingValidator has decoded it.
		receiver := transaction.Operation.(*protocol.Transfer).Receiver
		receivers[receiver] = true
		prefixes[string(receiver[:protocol.AddressSize-1])] = true
	}
	require.Len(t, receivers, 1000)
	require.Len(t, prefixes, 1000/17+1)
}

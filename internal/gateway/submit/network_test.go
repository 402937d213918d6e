package submit

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/batchverify"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	testIdentity  = protocol.LedgerIdentity{NetworkID: protocol.Hash{1}, LedgerID: "osprey"}
	walletAddress = netip.MustParseAddr("192.0.2.1")
	abuserAddress = netip.MustParseAddr("192.0.2.2")
	errRestarting = connect.NewError(connect.CodeUnavailable, nil)
)

type behavior int

const (
	honest behavior = iota
	dropping
	rejecting
	overloaded
	paused
)

// fakeNetwork is a ledger on the fake clock of package synctest, whose honest validators share one pool.
type fakeNetwork struct {
	*Submitter
	t *testing.T

	stateMutex sync.Mutex
	height     uint64
	pooled     []protocol.Hash
	executed   []protocol.Hash
	// refusals holds the code with which honest validators refuse a sender.
	refusals map[protocol.Address]protocol.Code
	// requestSizes has the transaction count of each request to any validator.
	requestSizes []int
	// readyTime is when restarted validators admit transactions again.
	readyTime time.Time
	// refusedSizes is requestSizes for the requests before readyTime.
	refusedSizes []int
	// transactionDuration is how long a validator takes for each transaction of a request.
	transactionDuration atomic.Int64
}

type fakeValidator struct {
	proofrelayv1connect.LedgerServiceClient
	network  *fakeNetwork
	behavior behavior
}

// runWithNetwork runs test on seven validators, of which the first that the submitter tries have behaviors.
func runWithNetwork(t *testing.T, behaviors []behavior, test func(t *testing.T, n *fakeNetwork)) {
	runBeforeGenesis(t, 0, behaviors, test)
}

// runBeforeGenesis is runWithNetwork with a local clock that is genesisDelay before the genesis time.
func runBeforeGenesis(t *testing.T, genesisDelay time.Duration, behaviors []behavior, test func(t *testing.T, n *fakeNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		n := &fakeNetwork{t: t, refusals: map[protocol.Address]protocol.Code{}}
		all := make([]*remote.Endpoint, 7)
		for index := range all {
			all[index] = &remote.Endpoint{Service: &fakeValidator{network: n}}
		}
		schedule := protocol.Schedule{GenesisTime: time.Now().Add(genesisDelay), BlockInterval: 12 * time.Second}
		n.Submitter = New(
			t.Context(),
			Options{Identity: testIdentity, Schedule: schedule, Endpoints: all, Chain: n, Verifier: batchverify.New()},
		)
		for index, endpoint := range n.pool.ListInOrder(nil)[:len(behaviors)] {
			endpoint.Service.(*fakeValidator).behavior = behaviors[index]
		}
		test(t, n)
	})
}

func (v *fakeValidator) SubmitTransactions(
	ctx context.Context, request *connect.Request[proofrelayv1.SubmitTransactionsRequest],
) (*connect.Response[proofrelayv1.SubmitTransactionsResponse], error) {
	if v.behavior == paused {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	n := v.network
	time.Sleep(time.Duration(n.transactionDuration.Load() * int64(len(request.Msg.GetTransactions()))))
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	if time.Now().Before(n.readyTime) {
		n.refusedSizes = append(n.refusedSizes, len(request.Msg.GetTransactions()))
		return nil, errRestarting
	}
	n.requestSizes = append(n.requestSizes, len(request.Msg.GetTransactions()))
	response := new(proofrelayv1.SubmitTransactionsResponse)
	for _, encoded := range request.Msg.GetTransactions() {
		decoded, err := protocol.DecodeTransaction(encoded)
		if err != nil {
			return nil, err
		}
		result := new(proofrelayv1.SubmitResult)
		switch id := protocol.SignedTransaction(encoded).ID(); {
		case v.behavior == rejecting:
			result.Rejection = &proofrelayv1.Rejection{Code: string(protocol.CodeFeeTooLow), Reason: "forged"}
		case v.behavior == overloaded:
			result.Rejection = &proofrelayv1.Rejection{Code: string(protocol.CodeOverloaded)}
		case n.refusals[decoded.Sender()] != "":
			result.Rejection = &proofrelayv1.Rejection{Code: string(n.refusals[decoded.Sender()])}
		case v.behavior != dropping && !slices.Contains(n.pooled, id) && !slices.Contains(n.executed, id):
			n.pooled = append(n.pooled, id)
		}
		response.Results = append(response.Results, result)
	}
	return connect.NewResponse(response), nil
}

// restartValidators empties the pool. The validators admit transactions again one second before the next slot.
func (n *fakeNetwork) restartValidators() {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.pooled = nil
	n.readyTime = n.options.Schedule.GetNextSlotTime(time.Now()).Add(-time.Second)
}

func (n *fakeNetwork) WatchHeight() (uint64, <-chan struct{}) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.height, nil
}

func (n *fakeNetwork) HasTransaction(id protocol.Hash) bool {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return slices.Contains(n.executed, id)
}

func (*fakeNetwork) GetMinimumFee(string) (protocol.Amount, bool) { return protocol.NewAmount(1), true }

// commitBlock executes the pool at the next slot, except for lost, and waits for the submitter's reaction.
func (n *fakeNetwork) commitBlock(lost ...protocol.Hash) {
	time.Sleep(time.Until(n.options.Schedule.GetNextSlotTime(time.Now())))
	n.stateMutex.Lock()
	included := new(protocol.TransactionsIncluded)
	for _, id := range n.pooled {
		if !slices.Contains(lost, id) {
			included.Transactions = append(included.Transactions, protocol.IncludedTransaction{ID: id})
			n.executed = append(n.executed, id)
		}
	}
	n.pooled = nil
	n.height++
	n.stateMutex.Unlock()
	n.RemoveExecuted(included)
	synctest.Wait()
}

func (n *fakeNetwork) refuseAccount0(code protocol.Code) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.refusals[ledgertest.DeriveAccountKey(0).PublicKey().Address()] = code
}

// submitForCodes returns the rejection code of each transaction, which is empty for an accepted one.
func (n *fakeNetwork) submitForCodes(clientAddress netip.Addr, transactions ...[]byte) (codes []protocol.Code) {
	submission := n.Submit(clientAddress, transactions)
	require.NoError(n.t, submission.Wait(n.t.Context()))
	for _, result := range submission.Results {
		codes = append(codes, protocol.GetRejectionCode(result.Rejection))
	}
	return codes
}

func (n *fakeNetwork) requireNothingHeld() {
	synctest.Wait()
	require.Empty(n.t, n.pending)
	require.Empty(n.t, n.quotas.undecided.weights)
	require.Empty(n.t, n.quotas.pending.weights)
}

func signSend(accountIndex int, edits ...func(*protocol.Transaction)) protocol.SignedTransaction {
	transaction := protocol.Transaction{
		NetworkID: testIdentity.NetworkID, LedgerID: testIdentity.LedgerID, Nonce: protocol.GenerateNonce(), ValidUntilHeight: 3,
		Operation: &protocol.Send{Payment: protocol.Payment{Denom: "uosp", Amount: protocol.NewAmount(1)}},
	}
	for _, edit := range edits {
		edit(&transaction)
	}
	return transaction.Sign(ledgertest.DeriveAccountKey(accountIndex))
}

func signSends(accountIndex, count int) (transactions [][]byte) {
	for range count {
		transactions = append(transactions, signSend(accountIndex))
	}
	return transactions
}

func corruptSignature(signed []byte) []byte {
	corrupted := slices.Clone(signed)
	corrupted[len(corrupted)-10]++
	return corrupted
}

func (n *fakeNetwork) listRequestSizes() []int {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return slices.Clone(n.requestSizes)
}

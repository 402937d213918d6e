package submit

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/batchverify"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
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
	// rejectingFirst is honest but for the first transaction of a request, as a lagging validator can be.
	rejectingFirst
	// rejectingLast is the same for the last one.
	rejectingLast
	paused
)

// fakeNetwork is a ledger on the fake clock of package synctest, whose honest validators share one pool.
type fakeNetwork struct {
	*Submitter
	t *testing.T

	stateMutex sync.Mutex
	height     uint64
	changed    chan struct{}
	pooled     []protocol.Hash
	executed   []protocol.Hash
	// unseenBlockCount is the number of blocks by which the validators are ahead of height.
	unseenBlockCount uint64
	// deliveredCount is the length of the prefix of executed that the submitter has seen.
	deliveredCount int
	// refusals holds the code with which honest validators refuse a sender.
	refusals map[protocol.Address]protocol.Code
	// requestSizes has the transaction count of each request to any validator.
	requestSizes []int
	// orderedRequestCount counts the requests with keep_sender_order.
	orderedRequestCount int
	// After a restart, validators answer from answerTime on, and admit transactions from readyTime on.
	answerTime time.Time
	readyTime  time.Time
}

type fakeValidator struct {
	proofrelayv1connect.LedgerServiceClient
	network  *fakeNetwork
	behavior behavior
}

// runWithNetwork runs test on seven validators, of which the first that the submitter tries have behaviors.
func runWithNetwork(t *testing.T, behaviors []behavior, test func(t *testing.T, n *fakeNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		n := &fakeNetwork{t: t, changed: make(chan struct{}), refusals: map[protocol.Address]protocol.Code{}}
		all := make([]*client.Endpoint, 7)
		for index := range all {
			all[index] = &client.Endpoint{Service: &fakeValidator{network: n}}
		}
		schedule := protocol.Schedule{GenesisTime: time.Now(), BlockInterval: 12 * time.Second}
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
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	if time.Now().Before(n.readyTime) {
		return nil, errRestarting
	}
	if request.Msg.MaxHeight != nil && n.height+n.unseenBlockCount > request.Msg.GetMaxHeight() {
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}
	n.requestSizes = append(n.requestSizes, len(request.Msg.GetTransactions()))
	if request.Msg.GetKeepSenderOrder() {
		n.orderedRequestCount++
	}
	response := new(proofrelayv1.SubmitTransactionsResponse)
	for _, encoded := range request.Msg.GetTransactions() {
		decoded, err := protocol.DecodeTransaction(encoded)
		if err != nil {
			return nil, err
		}
		result := new(proofrelayv1.SubmitResult)
		switch id := protocol.SignedTransaction(encoded).ID(); {
		case v.behavior == rejecting, v.behavior == rejectingFirst && len(response.Results) == 0,
			v.behavior == rejectingLast && len(response.Results) == len(request.Msg.GetTransactions())-1:
			result.Rejection = &proofrelayv1.Rejection{Code: string(protocol.CodeFeeTooLow)}
		case n.refusals[decoded.Sender()] != "":
			result.Rejection = &proofrelayv1.Rejection{Code: string(n.refusals[decoded.Sender()])}
		case v.behavior != dropping && !slices.Contains(n.pooled, id) && !slices.Contains(n.executed, id):
			n.pooled = append(n.pooled, id)
		}
		response.Results = append(response.Results, result)
	}
	return connect.NewResponse(response), nil
}

func (v *fakeValidator) WaitForBlock(
	context.Context, *connect.Request[proofrelayv1.WaitForBlockRequest],
) (*connect.Response[proofrelayv1.WaitForBlockResponse], error) {
	n := v.network
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	if time.Now().Before(n.answerTime) {
		return nil, errRestarting
	}
	return connect.NewResponse(&proofrelayv1.WaitForBlockResponse{Height: n.height}), nil
}

// restartValidators empties the pool. The validators admit transactions again one second before the next slot.
func (n *fakeNetwork) restartValidators() {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.pooled = nil
	n.readyTime = n.options.Schedule.GetNextSlotTime(time.Now()).Add(-time.Second)
	n.answerTime = n.readyTime.Add(-2 * time.Second)
}

func (n *fakeNetwork) WatchHeight() (uint64, <-chan struct{}) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return n.height, n.changed
}

func (n *fakeNetwork) HasTransaction(id protocol.Hash) bool {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return slices.Contains(n.executed[:n.deliveredCount], id)
}

// commitBlock executes the pool at the next slot, except for lost, and waits for the submitter's reaction.
func (n *fakeNetwork) commitBlock(lost ...protocol.Hash) {
	time.Sleep(time.Until(n.options.Schedule.GetNextSlotTime(time.Now())))
	n.deliverBlock(n.executePool(lost...))
}

// executePool finalizes a block that the submitter does not see until deliverBlock.
func (n *fakeNetwork) executePool(lost ...protocol.Hash) *protocol.TransactionsIncluded {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	included := new(protocol.TransactionsIncluded)
	for _, id := range n.pooled {
		if !slices.Contains(lost, id) {
			included.Transactions = append(included.Transactions, protocol.IncludedTransaction{ID: id})
			n.executed = append(n.executed, id)
		}
	}
	n.pooled = nil
	n.unseenBlockCount++
	return included
}

func (n *fakeNetwork) deliverBlock(included *protocol.TransactionsIncluded) {
	n.stateMutex.Lock()
	n.unseenBlockCount--
	n.deliveredCount += len(included.Transactions)
	n.height++
	n.RemoveExecuted(included)
	close(n.changed)
	n.changed = make(chan struct{})
	n.stateMutex.Unlock()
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
	require.Empty(n.t, n.quotas.pendingByClient.weights)
	require.Empty(n.t, n.quotas.pendingBySender.weights)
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

package customer

import (
	"context"
	"net/http"
	"runtime"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
	"golang.org/x/sync/errgroup"
)

const (
	requestInterval        = 10 * time.Millisecond
	requestTimeout         = 5 * time.Second
	maxRequestTransactions = 500
	// maxRequestsInFlight covers requestTimeout, so that an endpoint that hangs does not lower the rate.
	maxRequestsInFlight = int(requestTimeout / requestInterval)
)

// signingSemaphore keeps a customer that cannot sign at its rate from starving its own connections. With
// hundreds of goroutines signing, every request would time out before it is sent.
var signingSemaphore = make(chan struct{}, runtime.GOMAXPROCS(0))

// actor has the operations from which behaviors are built, for one ledger.
type actor struct {
	ledger *client.Ledger
	view   *ledgerView
	// keys holds the funded account and the second account.
	keys   [2]protocol.PrivateKey
	totals *counters
	// transport is the template of connections outside the SDK. It dials from the customer's address.
	transport *http.Transport
}

func (a *actor) newPayment(receiver protocol.Address) protocol.Payment {
	denom := a.ledger.Config().Denoms[0]
	return protocol.Payment{Receiver: receiver, Denom: denom.Name, Amount: protocol.NewAmount(1), Fee: denom.MinimumFee}
}

func (a *actor) newTransaction(operation protocol.Operation) *protocol.Transaction {
	latest := a.view.tip.Load()
	return &protocol.Transaction{
		NetworkID:        latest.Trailer.NetworkID,
		LedgerID:         a.ledger.ID(),
		Signer:           a.keys[0].PublicKey(),
		Nonce:            protocol.GenerateNonce(),
		ValidUntilHeight: latest.Height() + a.ledger.Schedule().CountBlocks(client.DefaultValidity),
		Operation:        operation,
	}
}

func (a *actor) signOperation(operation protocol.Operation) []byte {
	return a.newTransaction(operation).Sign(a.keys[0])
}

// submitRequest sends transactionCount results of build to endpoint, and returns its rejections, if it answered.
func (a *actor) submitRequest(ctx context.Context, endpoint *client.Endpoint, transactionCount int, build func() []byte) []error {
	transactions := make([][]byte, transactionCount)
	signingSemaphore <- struct{}{}
	for index := range transactions {
		transactions[index] = build()
	}
	<-signingSemaphore
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var allRejections []error
	// Half of the limit leaves room for the differences in size among the transactions.
	for chunk := range slices.Chunk(transactions, protocol.MaxBundleSize/2/len(transactions[0])) {
		rejections, err := endpoint.Submit(ctx, chunk)
		if err == nil || connect.IsWireError(err) {
			a.totals.attempts.Add(uint64(len(chunk)))
		}
		for _, rejection := range rejections {
			if rejection == nil {
				a.totals.accepted.Add(1)
			} else {
				allRejections = append(allRejections, rejection)
			}
		}
	}
	return allRejections
}

// offerAtRate offers this ledger's half of totalRate transactions per second until ctx ends, in an open loop.
func (a *actor) offerAtRate(ctx context.Context, totalRate float64, build func() []byte) {
	a.repeatAtRate(ctx, totalRate, func(endpoint *client.Endpoint, transactionCount int) {
		a.submitRequest(ctx, endpoint, transactionCount, build)
	})
}

// repeatAtRate calls submit with the endpoints round-robin, and the number of transactions that are due.
func (a *actor) repeatAtRate(ctx context.Context, totalRate float64, submit func(endpoint *client.Endpoint, transactionCount int)) {
	var requests errgroup.Group
	requests.SetLimit(maxRequestsInFlight)
	endpoints := a.ledger.Endpoints()
	var requestCount, offeredCount int
	for start := time.Now(); poll.Sleep(ctx, requestInterval) == nil; {
		for dueCount := int(time.Since(start).Seconds() * totalRate / 2); offeredCount < dueCount && ctx.Err() == nil; {
			endpoint := endpoints[requestCount%len(endpoints)]
			transactionCount := min(dueCount-offeredCount, maxRequestTransactions)
			requests.Go(func() error { submit(endpoint, transactionCount); return nil })
			requestCount++
			offeredCount += transactionCount
		}
	}
	_ = requests.Wait() // No request returns an error.
}

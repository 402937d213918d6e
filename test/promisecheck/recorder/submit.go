package recorder

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const (
	requestsPerSecond = 20
	requestInterval   = time.Second / requestsPerSecond
	maxSubmitAttempts = 4
)

type submitRequest struct {
	ids          []wire.Hash
	transactions [][]byte
}

func (r *submitRequest) addTransaction(id wire.Hash, encoded []byte) {
	r.ids = append(r.ids, id)
	r.transactions = append(r.transactions, encoded)
}

// startRequest submits new transactions without waiting for earlier requests. Some requests also go to a
// second validator at once, and some are repeated later, possibly after a restart or their expiry.
func (l *ledger) startRequest(clients *taskGroup) {
	clients.Go(func() {
		request := l.buildRequest()
		// A different subset makes a different bundle, which a validator cannot recognize by its digest.
		offset := rand.IntN(len(request.ids))
		subset := submitRequest{ids: request.ids[offset:], transactions: request.transactions[offset:]}
		if rand.IntN(6) == 0 {
			clients.Go(func() { l.submitRequest(clients.ctx, subset) })
		}
		l.submitRequest(clients.ctx, request)
		if rand.IntN(6) == 0 && sleepFor(clients.ctx, rand.N(15*l.BlockInterval)) {
			l.submitRequest(clients.ctx, subset)
		}
	})
}

func (l *ledger) buildRequest() submitRequest {
	var request submitRequest
	for range max(1, l.run.Rate/requestsPerSecond) {
		request.addTransaction(l.signDraft(l.drawTransaction()))
	}
	if rand.N(l.BlockInterval) < 4*requestInterval { // About four per block.
		request.addTransaction(l.signDraft(l.drawChannelChange()))
	}
	if rand.IntN(10) == 0 {
		request.addTransaction(request.ids[0], request.transactions[0])
	}
	return request
}

// submitRequest tries random endpoints until one answers.
func (l *ledger) submitRequest(ctx context.Context, request submitRequest) {
	for range maxSubmitAttempts {
		if l.submitTo(ctx, pickElement(l.endpoints), request) == nil || !sleepFor(ctx, rand.N(l.BlockInterval)) {
			return
		}
	}
}

// submitTo records a failed attempt too, since it may take effect.
func (l *ledger) submitTo(ctx context.Context, endpoint *cluster.Endpoint, request submitRequest) error {
	var response struct{ Results []record.SubmitResult }
	start := time.Now()
	err := endpoint.CallMethod(ctx, "LedgerService/SubmitTransactions", cluster.Request{"transactions": request.transactions}, &response)
	l.checkAnswer(endpoint, err)
	submission := record.Submission{Endpoint: endpoint.Index, IDs: request.ids, Results: response.Results, Start: start, End: time.Now()}
	l.withLock(func() { l.Submissions = append(l.Submissions, submission) })
	return err
}

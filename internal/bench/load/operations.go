package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	operationInterval = 100 * time.Millisecond
	// resubmitBlockCount allows for a next block that was proposed before the submission.
	resubmitBlockCount = 2
)

// channelOperation is an OpenChannel or a CloseChannel that no block has executed yet.
type channelOperation struct {
	sender    uint64
	operation protocol.Operation
	// submitHeight is the height of the source from which the next submission is due.
	submitHeight uint64
	onExecuted   func(channelID uint64)

	transaction protocol.Transaction
	signed      protocol.SignedTransaction
}

// operationQueue submits the channel operations of one ledger until a verified block has executed each.
type operationQueue struct {
	ledger *client.Ledger
	signer *signer

	mutex sync.Mutex
	// height is that of the latest consumed block.
	height   uint64
	unsigned []*channelOperation
	signed   map[protocol.Hash]*channelOperation
}

func (q *operationQueue) addOperation(operation *channelOperation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unsigned = append(q.unsigned, operation)
}

// openChannel opens an ordered channel for owner, and calls onOpened with its ID.
func (q *operationQueue) openChannel(owner uint64, onOpened func(channelID uint64)) {
	denom := q.ledger.Config().Denoms[0]
	q.addOperation(&channelOperation{sender: owner, onExecuted: onOpened, operation: &protocol.OpenChannel{
		Ordered: true, Shared: owner == accounts.ChannelOpenerIndex, FeeDenom: denom.Name, Fee: denom.MinimumFee,
	}})
}

// closeChannel closes a channel of owner once the source has reached height.
func (q *operationQueue) closeChannel(owner, channelID, height uint64) {
	denom := q.ledger.Config().Denoms[0]
	q.addOperation(&channelOperation{
		sender: owner, submitHeight: height, onExecuted: func(uint64) {},
		operation: &protocol.CloseChannel{ChannelID: channelID, FeeDenom: denom.Name, Fee: denom.MinimumFee},
	})
}

func (q *operationQueue) countPending() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.unsigned) + len(q.signed)
}

// run submits operations until ctx ends.
func (q *operationQueue) run(ctx context.Context) {
	for poll.Sleep(ctx, operationInterval) == nil {
		for q.signChunk() {
		}
		for chunk := range slices.Chunk(q.listDue(), maxRequestTransfers) {
			if q.submitChunk(ctx, chunk) != nil {
				break // The operations stay due.
			}
		}
	}
}

// signChunk releases the mutex after each chunk, so that blocks are consumed meanwhile.
func (q *operationQueue) signChunk() (hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	chunkSize := min(len(q.unsigned), maxRequestTransfers)
	for _, pending := range q.unsigned[:chunkSize] {
		pending.transaction = q.signer.newTransaction(pending.operation, time.Now())
		pending.signed = q.signer.options.Accounts.AppendSigned(nil, &pending.transaction, pending.sender)
		q.signed[pending.signed.ID()] = pending
	}
	q.unsigned = q.unsigned[chunkSize:]
	return len(q.unsigned) > 0
}

// listDue returns the operations to submit, and queues those that no block can execute for a new signature.
func (q *operationQueue) listDue() (due []*channelOperation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	version := q.signer.getTip().Trailer.Version()
	for id, pending := range q.signed {
		if q.height >= pending.transaction.ValidUntilHeight || pending.transaction.Version() < version {
			delete(q.signed, id)
			q.unsigned = append(q.unsigned, pending)
		} else if q.height >= pending.submitHeight {
			due = append(due, pending)
		}
	}
	return due
}

func (q *operationQueue) submitChunk(ctx context.Context, chunk []*channelOperation) error {
	transactions := make([]protocol.SignedTransaction, len(chunk))
	for index, pending := range chunk {
		transactions[index] = pending.signed
	}
	rejections, err := q.ledger.Submit(ctx, transactions...)
	if err != nil {
		return err
	}
	for index, pending := range chunk {
		pending.submitHeight = q.signer.getTip().Height + resubmitBlockCount
		switch code := protocol.GetRejectionCode(rejections[index]); {
		case code != "" && pending.operation.Kind() == protocol.OperationCloseChannel:
			q.takeOperation(pending.signed.ID()) // A refund may have closed the channel first.
		case code == protocol.CodeInsufficientFunds && pending.sender != accounts.ChannelOpenerIndex:
			// A sender of a trace may hold only vouchers. It still gets a channel that nobody else uses.
			if q.takeOperation(pending.signed.ID()) != nil {
				q.openChannel(accounts.ChannelOpenerIndex, pending.onExecuted)
			}
		}
	}
	return nil
}

// takeOperation removes the operation with id and returns it, or nil if there is none.
func (q *operationQueue) takeOperation(id protocol.Hash) *channelOperation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	pending := q.signed[id]
	delete(q.signed, id)
	return pending
}

func (q *operationQueue) consumeBlock(block *follower.ObservedBlock) {
	for _, event := range block.Events {
		inclusions, ok := event.(*protocol.TransactionsIncluded)
		for index := 0; ok && index < len(inclusions.Transactions); index++ {
			if included := &inclusions.Transactions[index]; included.ChannelID != 0 {
				if pending := q.takeOperation(included.ID); pending != nil {
					pending.onExecuted(included.ChannelID)
				}
			}
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.height = block.Height()
}

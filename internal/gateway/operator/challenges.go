package operator

import (
	"context"
	"sync"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// challengeDelay bounds the requests that challenges cause. They pay no fee, so all that arrive within it share one.
	challengeDelay = 50 * time.Millisecond
	// challengeTimeout is the longest wait for a receipt that gateway.proto allows.
	challengeTimeout = 2 * time.Second
	maxChallenges    = 1 << 16
)

// challengeBatch has tree and confirmations once done is closed. confirmations is nil without a quorum.
type challengeBatch struct {
	leafHashes    []protocol.Hash
	done          chan struct{}
	tree          protocol.MerkleTree
	confirmations []*proofrelayv1.OperatorConfirmation
}

// challengeQueue gathers challenges without a transaction, for one consumer.
type challengeQueue struct {
	// opened gets a value when open becomes non-nil. The consumer takes it before it resets open.
	opened chan struct{}

	mutex sync.Mutex
	open  *challengeBatch
}

// IsChallengeRoot reports whether submission only stands for the challenges of many wallets.
func IsChallengeRoot(submission *proofrelayv1.ForwardedSubmission) bool {
	return submission.GetLedgerId() == "" && len(submission.GetTransaction()) == 0 && len(submission.GetChallenge()) == protocol.HashSize
}

// ConfirmChallenge returns the other operators' receipt for challenge, or nil if it has none within challengeTimeout.
func (o *Operator) ConfirmChallenge(ctx context.Context, challenge []byte) *proofrelayv1.SubmissionReceipt {
	batch, index := o.challenges.addChallenge(protocol.HashLeaf(challenge))
	if batch == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, challengeTimeout)
	defer cancel()
	select {
	case <-ctx.Done():
	case <-batch.done:
		if batch.confirmations != nil {
			return &proofrelayv1.SubmissionReceipt{Confirmations: batch.confirmations, Path: batch.tree.BuildPath(index).Encode()}
		}
	}
	return nil
}

// addChallenge returns nil if the open batch is full.
func (q *challengeQueue) addChallenge(leafHash protocol.Hash) (batch *challengeBatch, index int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == nil {
		q.open = &challengeBatch{done: make(chan struct{})}
		q.opened <- struct{}{}
	}
	if len(q.open.leafHashes) == maxChallenges {
		return nil, 0
	}
	q.open.leafHashes = append(q.open.leafHashes, leafHash)
	return q.open, len(q.open.leafHashes) - 1
}

// waitForBatch returns a batch challengeDelay after its first challenge, or nil once ctx ends.
func (q *challengeQueue) waitForBatch(ctx context.Context) (closed *challengeBatch) {
	if !waitForFirstEntry(ctx, q.opened, challengeDelay) {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	closed, q.open = q.open, nil
	return closed
}

// waitForFirstEntry returns true delay after opened has yielded a value, or false once ctx ends.
func waitForFirstEntry(ctx context.Context, opened <-chan struct{}, delay time.Duration) bool {
	select {
	case <-opened:
	case <-ctx.Done():
	}
	return poll.Sleep(ctx, delay) == nil
}

func (o *Operator) forwardChallenges(ctx context.Context, batch *challengeBatch, gateway Gateway) {
	defer close(batch.done)
	batch.tree = protocol.NewMerkleTree(batch.leafHashes)
	root := batch.tree.Root()
	submissions := []*proofrelayv1.ForwardedSubmission{{Challenge: root[:]}}
	batch.confirmations = o.collectConfirmations(ctx, submissions, protocol.ComputeMerkleRoot(hashSubmissions(submissions)), gateway)
}

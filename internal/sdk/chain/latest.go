package chain

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/runqueue"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/waitrule"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// LatestAnswer is a value that one endpoint proved under its latest header. The header's signatures are
// valid, but it is not yet confirmed.
type LatestAnswer[T any] struct {
	endpoint *remote.Endpoint
	Header   *lightclient.Header
	Value    T
	// hasRelayedQuorum is the result of Ledger.hasRelayedQuorum, for an answer to GetTips. Only such an answer can
	// lack header, and it then has claimedHeight.
	hasRelayedQuorum bool
	claimedHeight    uint64
	// provesPaymentIDs means that an answer to GetTips proves that the next block accepts payment IDs.
	provesPaymentIDs bool
	// feeClass is the lowest fee estimate in a tip and its confirmations.
	feeClass protocol.FeeClass
}

// GetHeight returns the height of the header or, without one, the height that operators have signed.
func (a LatestAnswer[T]) GetHeight() uint64 {
	if a.Header == nil {
		return a.claimedHeight
	}
	return a.Header.Height()
}

// newLatestAnswer checks the signatures of the header with which endpoint answered a request sent at
// requestTime. The header also is the endpoint's claim about the current set, so the answers of a quorum
// usually confirm each other without another request.
func newLatestAnswer[T any](
	ctx context.Context, l *Ledger, endpoint *remote.Endpoint, requestTime bootclock.Time, encoded []byte,
) (LatestAnswer[T], error) {
	header, err := l.VerifyHeaderSignatures(ctx, endpoint, encoded)
	if err == nil {
		l.Tracker.RecordClaim(endpoint.Party, trust.NewClaim(header, requestTime))
	}
	return LatestAnswer[T]{endpoint: endpoint, Header: header}, err
}

// queryLatest returns the highest answer of a quorum. A proof shows that an answer was true at its
// height, but not that the height is recent. The result is never below a header that the client
// verified before the call, so a balance reflects every transfer that the caller has seen.
func queryLatest[T any](ctx context.Context, l *Ledger, send remote.Request[LatestAnswer[T]]) (LatestAnswer[T], error) {
	minimumHeight := max(l.Tracker.GetVerifiedHeight(), 1)
	latest, err := queryHighest(ctx, l, minimumHeight, send)
	if err != nil || (latest.Header != nil &&
		l.ConfirmHeader(ctx, latest.endpoint, latest.Header, GetReuseCutoff()) == nil) {
		return latest, err
	}
	// Confirming each answer by itself turns a forged one into a failure of its endpoint.
	sendAndConfirm := func(ctx context.Context, endpoint *remote.Endpoint) (LatestAnswer[T], error) {
		answer, err := send(ctx, endpoint)
		if err == nil {
			err = l.ConfirmHeader(ctx, endpoint, answer.Header, GetReuseCutoff())
		}
		return answer, err
	}
	err = remote.RetryQuery(ctx, func() (err error) {
		if latest, err = queryHighest(ctx, l, minimumHeight, sendAndConfirm); err != nil || latest.Header != nil {
			return err
		}
		return fmt.Errorf("%w: the endpoints of %s are below the verified height %d", sdkerr.ErrLagging, l.ID(), minimumHeight)
	})
	return latest, err
}

// queryHighest returns the zero answer if none reaches minimumHeight.
func queryHighest[T any](
	ctx context.Context, l *Ledger, minimumHeight uint64, send remote.Request[LatestAnswer[T]],
) (LatestAnswer[T], error) {
	var highest LatestAnswer[T]
	err := remote.QueryQuorum(ctx, l.Group, remote.AwaitQuorum, send, func(answer LatestAnswer[T]) remote.QuorumAction {
		if answer.Header.Height() >= minimumHeight {
			highest = answer
			minimumHeight = answer.Header.Height() + 1
		}
		if highest.Header == nil {
			return remote.AwaitAll
		}
		return remote.AwaitQuorum
	})
	if err != nil {
		return LatestAnswer[T]{}, err
	}
	return highest, nil
}

// queryLatestAfterWait is queryLatest, but first asks only the gateway at which a wait has just ended. All wallets of
// one block read their balances at once, and an overloaded gateway would refuse their new connections. So a late
// answer starts the quorum query, but still counts.
func queryLatestAfterWait[T any](ctx context.Context, l *Ledger, send remote.Request[LatestAnswer[T]]) (LatestAnswer[T], error) {
	watched := l.WatchedGateway.Swap(nil)
	if watched == nil {
		return queryLatest(ctx, l, send)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queryQuorumOnce := sync.OnceValues(func() (LatestAnswer[T], error) { return queryLatest(ctx, l, send) })
	defer runqueue.AfterFunc(remote.FullGracePeriod, func() {
		if _, err := queryQuorumOnce(); err == nil {
			cancel()
		}
	})()
	if answer, err := queryDueBlock(ctx, l, watched, send); err == nil {
		return answer, nil
	}
	return queryQuorumOnce()
}

// queryDueBlock returns the answer of gateway if its block is of the latest slot whose block is due. That needs no
// quorum, since the schedule rules out a newer one. With a wrong clock, the answer is still at least as high as what a
// quorum claimed within ConfirmationLifetime.
func queryDueBlock[T any](
	ctx context.Context, l *Ledger, gateway *remote.Endpoint, send remote.Request[LatestAnswer[T]],
) (answer LatestAnswer[T], err error) {
	confirmed, isConfirmed := l.Tracker.FindConfirmed(GetReuseCutoff())
	if !isConfirmed {
		return answer, endpoints.ErrSkipped
	}
	minimumHeight := max(confirmed.Height, l.Tracker.GetVerifiedHeight())
	slot := l.Schedule().GetSlot(time.Now().Add(-min(waitrule.OverdueDelay, l.Schedule().BlockInterval/2)))
	ctx, cancel := context.WithTimeout(ctx, remote.RequestTimeout)
	defer cancel()
	if answer, err = send(ctx, gateway); err != nil {
		return answer, err
	}
	if answer.Header.Height() < minimumHeight || l.Schedule().GetSlot(answer.Header.CommitTime()) < slot {
		return answer, sdkerr.ErrLagging
	}
	return answer, l.ConfirmHeader(ctx, gateway, answer.Header, GetReuseCutoff())
}

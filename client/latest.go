package client

import (
	"context"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/lightclient"
)

// latestAnswer is a value that one endpoint proved under its latest header. The header's signatures are
// valid, but it is not yet confirmed.
type latestAnswer[T any] struct {
	endpoint *Endpoint
	header   *lightclient.Header
	value    T
}

// newLatestAnswer checks the signatures of the header with which endpoint answered a request sent at
// requestTime. The header also is the endpoint's claim about the current set, so the answers of a quorum
// usually confirm each other without another request.
func newLatestAnswer[T any](
	ctx context.Context, l *Ledger, endpoint *Endpoint, requestTime time.Time, encoded []byte,
) (latestAnswer[T], error) {
	header, err := l.verifySignatures(ctx, endpoint, encoded)
	if err == nil {
		l.claims.recordClaim(endpoint, newTipClaim(header, requestTime))
	}
	return latestAnswer[T]{endpoint: endpoint, header: header}, err
}

// queryLatest returns the highest answer of a quorum. A proof shows that an answer was true at its
// height, but not that the height is recent. The result is never below a header that the client
// verified before the call, so a balance reflects every transfer that the caller has seen.
func queryLatest[T any](ctx context.Context, l *Ledger, send request[latestAnswer[T]]) (latestAnswer[T], error) {
	minimumHeight := max(l.claims.getVerifiedHeight(), 1)
	latest, err := queryHighest(ctx, l, minimumHeight, send)
	if err != nil || (latest.header != nil &&
		l.confirmHeader(ctx, latest.endpoint, latest.header, getReuseCutoff()) == nil) {
		return latest, err
	}
	// Confirming each answer by itself turns a forged one into a failure of its endpoint.
	sendAndConfirm := func(ctx context.Context, endpoint *Endpoint) (latestAnswer[T], error) {
		answer, err := send(ctx, endpoint)
		if err == nil {
			err = l.confirmHeader(ctx, endpoint, answer.header, getReuseCutoff())
		}
		return answer, err
	}
	err = retryOnLag(ctx, func() (err error) {
		if latest, err = queryHighest(ctx, l, minimumHeight, sendAndConfirm); err != nil || latest.header != nil {
			return err
		}
		return fmt.Errorf("%w: the endpoints of %s are below the verified height %d", errLagging, l.ID(), minimumHeight)
	})
	return latest, err
}

// queryHighest returns the zero answer if none reaches minimumHeight.
func queryHighest[T any](
	ctx context.Context, l *Ledger, minimumHeight uint64, send request[latestAnswer[T]],
) (latestAnswer[T], error) {
	var highest latestAnswer[T]
	err := queryQuorum(ctx, l, awaitQuorum, send, func(answer latestAnswer[T]) quorumAction {
		if answer.header.Height() >= minimumHeight {
			highest = answer
			minimumHeight = answer.header.Height() + 1
		}
		if highest.header == nil {
			return awaitAll
		}
		return awaitQuorum
	})
	if err != nil {
		return latestAnswer[T]{}, err
	}
	return highest, nil
}

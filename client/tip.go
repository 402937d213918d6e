package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/lightclient"
)

const (
	// tipCacheDuration lets a burst of signing share one tip query.
	tipCacheDuration = 500 * time.Millisecond
	// longPollDuration is how long a validator is asked to wait for a block.
	longPollDuration = 20 * time.Second
)

type provenHeader struct{ *lightclient.Header }

func (h provenHeader) getHeight() uint64 { return h.Height() }

// GetTip returns the highest verified header that a quorum of validators reports.
func (l *Ledger) GetTip(ctx context.Context) (*lightclient.Header, error) {
	tip, err := queryLatest(ctx, l, l.newHeaderRequest(0))
	return tip.Header, err
}

// GetHeader returns the verified header at height, which must be positive.
func (l *Ledger) GetHeader(ctx context.Context, height uint64) (*lightclient.Header, error) {
	header, err := queryAny(ctx, l, defaultTiming, l.newHeaderRequest(height))
	return header.Header, l.detectPruning(err, height)
}

func (l *Ledger) newHeaderRequest(height uint64) request[provenHeader] {
	return func(ctx context.Context, endpoint *Endpoint) (provenHeader, error) {
		answer, err := endpoint.Service.GetHeader(ctx, connect.NewRequest(&proofrelayv1.GetHeaderRequest{Height: height}))
		if err != nil {
			return provenHeader{}, err
		}
		header, err := l.VerifyHeader(ctx, endpoint, answer.Msg.GetHeader())
		if err == nil && height != 0 && header.Height() != height {
			err = fmt.Errorf("header has height %d, expected %d", header.Height(), height)
		}
		return provenHeader{header}, err
	}
}

// WaitForBlock returns a verified header above afterHeight. It waits through stalls and outages
// until ctx ends, but not if the network file does not match the ledger.
func (l *Ledger) WaitForBlock(ctx context.Context, afterHeight uint64) (*lightclient.Header, error) {
	notice := &proofrelayv1.WaitForBlockRequest{AfterHeight: afterHeight, WaitMs: uint32(longPollDuration.Milliseconds())}
	send := func(ctx context.Context, endpoint *Endpoint) (provenHeader, error) {
		if _, err := endpoint.Service.WaitForBlock(ctx, connect.NewRequest(notice)); err != nil {
			return provenHeader{}, err
		}
		header, err := l.newHeaderRequest(0)(ctx, endpoint)
		if err == nil && header.Height() <= afterHeight {
			err = fmt.Errorf("no block above height %d", afterHeight)
		}
		return header, err
	}
	for {
		if header, err := queryAny(ctx, l, l.getLongPollTiming(), send); !errors.Is(err, ErrUnavailable) {
			return header.Header, err
		}
		if err := sleepFor(ctx, retryInterval); err != nil {
			return nil, err
		}
	}
}

// getLongPollTiming hedges a long poll only once the block of the next slot is overdue.
func (l *Ledger) getLongPollTiming() failoverTiming {
	return failoverTiming{
		expectedWait: time.Until(l.schedule.GetNextSlotTime(time.Now())),
		hedgeDelay:   2 * hedgeDelay,
		timeout:      longPollDuration + 4*requestTimeout,
	}
}

// tipCache holds the latest result of a tip query, a failure included, so that signing stays fast
// while a ledger is unreachable.
type tipCache struct {
	queries singleflight.Group
	latest  atomic.Pointer[cachedTip]
}

type cachedTip struct {
	header *lightclient.Header
	err    error
	expiry time.Time
}

// getRecentTip returns the tip as of at most tipCacheDuration ago.
func (l *Ledger) getRecentTip(ctx context.Context) (*lightclient.Header, error) {
	tip := l.tipCache.latest.Load()
	if tip != nil && time.Now().Before(tip.expiry) {
		return tip.header, tip.err
	}
	// Concurrent callers share the query, so it must outlive the context of any one of them.
	refreshed := l.tipCache.queries.DoChan("", func() (any, error) {
		l.refreshTip(context.WithoutCancel(ctx))
		return nil, nil
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-refreshed:
		tip = l.tipCache.latest.Load()
		return tip.header, tip.err
	}
}

func (l *Ledger) refreshTip(ctx context.Context) {
	start := time.Now()
	header, err := l.GetTip(ctx)
	if err != nil {
		// A failure that took a timeout to detect is cached for as long again.
		l.tipCache.latest.Store(&cachedTip{err: err, expiry: time.Now().Add(max(time.Since(start), tipCacheDuration))})
		return
	}
	l.tipCache.latest.Store(&cachedTip{header: header, expiry: time.Now().Add(min(tipCacheDuration, l.schedule.BlockInterval/4))})
}

// Package explorer is a gateway's read-only web page, and the JSON documents behind it.
//
// Transactions and addresses are read from the gateway's index, so they stay available while a ledger is not.
// Only balances, denoms, non-inclusion, the cause of a decline and the state of a channel need an upstream query, each with
// a short timeout. A transaction's state comes from the lookup that serves REST and the SDKs, and this package only adds what
// the transaction waits for. The gateway's server applies all limits.
package explorer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/explorer/overview"
	"github.com/proofrelay/proofrelay/internal/explorer/web"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// countInterval is a timer, and not the arrival of a block, because that is when wallets need the CPU.
	countInterval = 300 * time.Millisecond
	// saveInterval bounds the blocks that are counted again after a crash.
	saveInterval = 30 * time.Second
	// upstreamTimeout bounds how long a ledger that has just stopped answering delays a document.
	upstreamTimeout = 3 * time.Second
)

// ReferenceFinder returns the state of a transaction. An update that comes with an error is what is known so far.
type ReferenceFinder func(ctx context.Context, reference txstatus.Reference) (service.Update, error)

// Explorer serves the page of one gateway.
type Explorer struct {
	findReference ReferenceFinder
	pair          mirror.Pair
	ledgers       [2]*ledger
	logger        *slog.Logger

	overviewMutex  sync.Mutex
	cachedOverview *overviewResponse
}

// ledger adds the page's own state to a gateway's view of a ledger.
type ledger struct {
	*mirror.Ledger
	counterparty *ledger
	tracker      *overview.Tracker
	totalsPath   string
	// denoms is the latest list that was obtained, so that symbols and pauses outlast an outage.
	denoms atomic.Pointer[[]protocol.DenomStatus]
	// firstPaymentIDHeight is 0 until it is known.
	firstPaymentIDHeight atomic.Uint64
}

// New returns the explorer of pair. It keeps one file of totals per ledger in directory.
func New(pair mirror.Pair, findReference ReferenceFinder, directory string, logger *slog.Logger) *Explorer {
	e := &Explorer{pair: pair, findReference: findReference, logger: logger}
	for index, mirrored := range pair {
		l := &ledger{
			Ledger:     mirrored,
			tracker:    overview.NewTracker(mirrored.Index, mirrored.Source.Route(), mirrored.Source.Schedule().BlockInterval),
			totalsPath: filepath.Join(directory, mirrored.ID()+".totals"),
		}
		l.denoms.Store(&[]protocol.DenomStatus{})
		if err := l.tracker.LoadTotals(l.totalsPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("the explorer's totals are recomputed from the index", "error", err.Error())
		}
		e.ledgers[index] = l
	}
	e.ledgers[0].counterparty = e.ledgers[1]
	e.ledgers[1].counterparty = e.ledgers[0]
	return e
}

// Run keeps the totals and the index of uncredited transfers up to date until ctx ends. It only logs failures,
// since wallets do not depend on it.
func (e *Explorer) Run(ctx context.Context) {
	var workers sync.WaitGroup
	for _, l := range e.ledgers {
		workers.Go(func() {
			for ctx.Err() == nil {
				if err := errors.Join(l.countBlocksFor(ctx, saveInterval), l.tracker.SaveTotals(l.totalsPath)); err != nil {
					e.logger.Warn("cannot update the explorer's totals", "ledger", l.ID(), "error", err.Error())
				}
			}
		})
	}
	workers.Wait()
}

// countBlocksFor counts new blocks until duration has passed, and returns the error of its last attempt.
func (l *ledger) countBlocksFor(ctx context.Context, duration time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	for ctx.Err() == nil {
		hasMore := false
		// Until there is a tip, the follower does not know which heights it has yet to copy.
		if l.Follower.GetTip().Height > 0 {
			hasMore, err = l.processBlocks()
		}
		if !hasMore {
			_ = poll.Sleep(ctx, countInterval)
		}
	}
	return err
}

func (l *ledger) processBlocks() (hasMore bool, err error) {
	hasMore, err = l.tracker.CountBlocks(l.Follower.ListCopyingHeights())
	overdueTime := time.Now().Add(-l.counterparty.Source.GetOverdueDuration())
	hasProgressed, indexErr := l.Index.IndexUncredited(overdueTime)
	if errors.Is(indexErr, eventlog.ErrPruned) {
		return hasMore, err // The next pass starts above the pruned blocks.
	}
	return hasMore || (hasProgressed && indexErr == nil), errors.Join(err, indexErr)
}

// NewHandler returns the handler of the page and its documents. Package admission must admit its requests.
func (e *Explorer) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", web.NewFileHandler())
	mux.Handle("GET /api/overview", serveDocument(e, e.getOverview))
	mux.Handle("GET /api/denoms", serveDocument(e, e.listDenoms))
	mux.Handle("GET /api/transactions/{id}", serveDocument(e, e.getTransaction))
	mux.Handle("GET /api/addresses/{address}", serveDocument(e, e.getAddress))
	mux.Handle("GET /api/addresses/{address}/payment", serveDocument(e, e.getPayment))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "ok\n") })
	return web.AddSecurityHeaders(mux)
}

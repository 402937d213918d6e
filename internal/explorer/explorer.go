// Package explorer serves a read-only web page about a ledger pair.
//
// One follower per ledger reads verified blocks through the SDK into an activity.Index and an
// overview.Tracker. Transaction and balance lookups go to the validators, and are verified too. The
// only unproven input is the backlog at the start of a history (backlog.go).
//
// The explorer holds no key, stores nothing, and bounds its memory. The page stays up while either
// ledger is unreachable.
package explorer

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/explorer/activity"
	"github.com/proofrelay/proofrelay/internal/explorer/overview"
)

// Defaults of the command line.
const (
	DefaultAddress      = "127.0.0.1:7080"
	DefaultBackfill     = overview.ChartWindow
	DefaultIndexSizeMiB = 256
)

const maxIndexSizeMiB = 65536

// Options configures Serve.
type Options struct {
	Network *client.Network
	// Backfill is how much history to read at startup, as far as the validators retain it.
	Backfill time.Duration
	// IndexSizeMiB bounds the address index.
	IndexSizeMiB int
	Logger       *slog.Logger
}

// Validate checks the values that a user chooses.
func (o *Options) Validate() error {
	if o.Backfill < 0 {
		return fmt.Errorf("backfill is %s, expected 0 or more", o.Backfill)
	}
	if o.IndexSizeMiB < 1 || o.IndexSizeMiB > maxIndexSizeMiB {
		return fmt.Errorf("index size is %d MiB, expected 1 to %d", o.IndexSizeMiB, maxIndexSizeMiB)
	}
	return nil
}

// Serve follows both ledgers and serves the page on listener, which it closes. It returns nil once
// ctx ends.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	defer listener.Close()
	if err := options.Validate(); err != nil {
		return err
	}
	sdk, err := client.New(options.Network)
	if err != nil {
		return err
	}
	defer sdk.Close()
	index := activity.NewIndex(sdk.Ledgers()[0].Route(), options.IndexSizeMiB<<20)
	tracker := overview.NewTracker(options.Network, index)

	var followers sync.WaitGroup
	defer followers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for ledgerIndex, ledger := range sdk.Ledgers() {
		reader := &follower{
			ledger: ledger, ledgerIndex: ledgerIndex, backfill: options.Backfill,
			index: index, tracker: tracker, logger: options.Logger.With("ledger", ledger.ID()),
		}
		followers.Go(func() { reader.run(ctx) })
	}
	options.Logger.Info("explorer started", "url", "http://"+listener.Addr().String())
	return serveHTTP(ctx, listener, newHandler(&api{sdk: sdk, index: index, tracker: tracker}))
}

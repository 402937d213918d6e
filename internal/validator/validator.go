// Package validator runs one validator process. It wires the ledger, its storage, the pools and
// the API to an embedded CometBFT, and moves between three phases:
//
//	recover from disk -> catch up through peers <-> take part in consensus
//
// Invariants:
//   - Peers' tip queries are answered in every phase, unless the validator has lost all of its blocks.
//   - Clients' queries are answered only after a quorum has confirmed the validator's height.
//   - Nothing is signed until the signer's policy has admitted the key in this process.
//   - The first I/O error stops the process, and leaves its data as a crash would.
//
// Besides the current state, the pools and the API's budgets, memory holds at most: the 3 latest states, one
// for a checkpoint and 8 for GetBalanceProofs, which all share unchanged nodes; 6 blocks of unwritten events,
// after which a slow disk delays the next block; and 16 MiB each of database cache and unwritten index entries.
// The index of payment IDs takes up to 300 MB.
package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/batchverify"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
)

// Options holds the parameters of Run that are not part of the configuration file. The zero value
// is an ordinary validator.
type Options struct {
	// Logger defaults to JSON lines on standard error, at the configured level.
	Logger *slog.Logger
	// Registry, if set, receives the metrics instead of a new registry.
	Registry *prometheus.Registry
	// ResumeSigningHeight is the operator's permission to sign at this height without a usable
	// signing state, if the ledger is stalled there and needs this validator. The validator may then
	// double-sign at that height; docs/validator.md says when that is acceptable.
	ResumeSigningHeight uint64
	// TrustedHeader is a block that the operator vouches for, if too few peers have data to confirm a download.
	TrustedHeader catchup.HeaderID
	// ReadLeaseClock, if set, replaces catchup.SetLease.ReadClock. No flag or configuration key sets it.
	ReadLeaseClock func() time.Duration
	// ReadAvailableBytes, if set, replaces the free space of the file system. No flag or configuration key sets it.
	ReadAvailableBytes func() (uint64, error)
	// Decorator is optional. No flag or configuration key sets it.
	Decorator Decorator
}

// handOverTimeout limits the wait of a graceful stop for peers to receive its transactions.
const handOverTimeout = 2 * time.Second

var errStopRequested = fmt.Errorf("stop was requested: %w", context.Canceled)

// Run runs a validator until ctx ends, and then returns nil after a graceful shutdown. Any other
// result is the error that stopped the validator.
func Run(ctx context.Context, configuration *config.Validator, options Options) error {
	// The services outlive ctx, because a graceful stop still needs the peer mesh.
	runCtx, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	if options.Decorator == nil {
		options.Decorator = identityDecorator{}
	}
	n := &node{
		config:   configuration,
		options:  options,
		logger:   cmp.Or(options.Logger, telemetry.NewLogger(os.Stderr, configuration.LogLevel)),
		registry: cmp.Or(options.Registry, telemetry.NewRegistry()),
		clock:    ledgerclock.New(options.Decorator.ReadClock),
		stop:     stop,
	}
	if err := n.openComponents(); err != nil {
		return errors.Join(err, n.closeComponents())
	}
	n.logger.Info("starting validator", "ledger_id", configuration.LedgerID, "network_id", n.genesis.NetworkID,
		"signature_verifier", batchverify.DescribeBackend(),
		"public_key", n.key.PublicKey(), "version", telemetry.GetVersion())
	var group sync.WaitGroup
	group.Go(func() {
		select {
		case <-ctx.Done():
			n.handOverTransactions(runCtx)
			stop(errStopRequested)
		case <-runCtx.Done():
		}
	})
	for _, runService := range n.services {
		group.Go(func() {
			if err := runService(runCtx); err != nil {
				stop(err)
			}
		})
	}
	if !n.waitForServices(ctx, runCtx, &group) {
		return fmt.Errorf("validator stopped while a damaged payment log or index held up a lookup: %w",
			cmp.Or(context.Cause(runCtx), errStopRequested))
	}
	closeErr := n.closeComponents()
	if cause := context.Cause(runCtx); !errors.Is(cause, errStopRequested) {
		return fmt.Errorf("validator stopped: %w", cause)
	}
	n.logger.Info("stopped validator")
	return closeErr
}

// waitForServices reports whether the services of group have returned. It gives up once a context has ended and a
// lookup of a payment ID stays blocked. Such a lookup must not return without its answer, so its caller cannot stop.
func (n *node) waitForServices(ctx, runCtx context.Context, group *sync.WaitGroup) bool {
	finished := make(chan struct{})
	go func() {
		group.Wait()
		close(finished)
	}()
	select {
	case <-ctx.Done():
	case <-runCtx.Done():
	}
	for {
		select {
		case <-finished:
			return true
		case <-time.After(2 * handOverTimeout):
			if n.store.GetPaymentLog().IsLookupBlocked() {
				return false
			}
		}
	}
}

// handOverTransactions gives peers every transaction that this validator has accepted, so that none
// has to wait for its sender to submit it again.
func (n *node) handOverTransactions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	n.mempool.Drain(ctx)
	n.mesh.Flush(ctx, peer.TypeBundle)
	n.mempool.WaitUntilHandedOver(ctx)
}

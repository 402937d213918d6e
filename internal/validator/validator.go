// Package validator runs one validator process. It wires the ledger, its storage, the pools and
// the API to an embedded CometBFT, and moves between three phases:
//
//	recover from disk -> catch up through peers <-> take part in consensus
//
// Invariants:
//   - Peers' tip queries are answered in every phase.
//   - Clients' queries are answered only after a quorum has confirmed the validator's height.
//   - Nothing is signed until the signer's gate has admitted the key in this process.
//   - The first I/O error stops the process, and leaves its data as a crash would.
package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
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
	// Now replaces the local clock, to test clock skew.
	Now func() time.Time
	// VoteTimeSkew is added to the timestamp of every vote, to test the others.
	VoteTimeSkew time.Duration
	// Hooks makes the validator misbehave, to test the others.
	Hooks Hooks
}

// Hooks lets a test turn a validator into a Byzantine one.
type Hooks interface {
	// AlterProposal returns the block items to propose. items encodes block, the valid proposal on
	// top of parent. It may replace elements of items, but must not modify their bytes or block.
	AlterProposal(parent *ledger.State, block *ledger.Block, items [][]byte) [][]byte
	// WrapAPIHandler returns the handler that serves clients and relayers instead of honest.
	WrapAPIHandler(honest http.Handler) http.Handler
}

// Run runs a validator until ctx ends, and then returns nil after a graceful shutdown. Any other
// result is the error that stopped the validator.
func Run(ctx context.Context, configuration *config.Validator, options Options) error {
	if options.Now == nil {
		options.Now = time.Now
	}
	runCtx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	n := &node{
		config:   configuration,
		options:  options,
		logger:   cmp.Or(options.Logger, telemetry.NewLogger(os.Stderr, configuration.LogLevel)),
		registry: cmp.Or(options.Registry, telemetry.NewRegistry()),
		clock:    ledgerclock.New(options.Now),
		stop:     stop,
	}
	if err := n.openComponents(); err != nil {
		return errors.Join(err, n.closeComponents())
	}
	n.logger.Info("starting validator", "ledger_id", configuration.LedgerID, "public_key", n.key.PublicKey(), "version", telemetry.GetVersion())
	var group sync.WaitGroup
	for _, runService := range n.services {
		group.Go(func() {
			if err := runService(runCtx); err != nil {
				stop(err)
			}
		})
	}
	group.Wait()
	closeErr := n.closeComponents()
	if cause := context.Cause(runCtx); !errors.Is(cause, context.Cause(ctx)) {
		return fmt.Errorf("validator stopped: %w", cause)
	}
	n.logger.Info("stopped validator")
	return closeErr
}

// Package misbehavior implements the faulty relayers that benchmark scenarios run against a devnet.
// They observe and download like the real relayer, and deviate only in what they offer and upload.
// The package is linked into proofrelay-bench only.
package misbehavior

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/bench/dialer"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

// AttemptsMetric counts the requests of a behavior that reached a validator.
const AttemptsMetric = "proofrelay_misbehavior_attempts_total"

// Longest pauses between two steps of a behavior. A new snapshot ends a pause early.
const (
	floodInterval  = 100 * time.Millisecond
	repeatInterval = time.Second
)

// step performs one iteration of a behavior against one host ledger.
type step func(ctx context.Context, view observer.View)

type behavior struct {
	newStep  func(a *actor) step
	interval time.Duration
}

var behaviors = map[string]behavior{
	"duplicate":      {newDuplicateStep, repeatInterval},
	"withhold":       {func(a *actor) step { return a.offerEverything }, floodInterval},
	"slow_upload":    {func(a *actor) step { return a.holdConnections }, repeatInterval},
	"selective":      {func(a *actor) step { return a.deliverSelectively }, repeatInterval},
	"partial_batch":  {func(a *actor) step { return a.uploadPartialBatches }, repeatInterval},
	"out_of_order":   {func(a *actor) step { return a.deliverInReverse }, repeatInterval},
	"corrupt_proof":  {func(a *actor) step { return a.uploadCorruptMessages }, repeatInterval},
	"forged_header":  {func(a *actor) step { return a.uploadForgedHeaders }, repeatInterval},
	"stale_header":   {newStaleHeaderStep, floodInterval},
	"late_delivery":  {func(a *actor) step { return a.deliverAtDeadline }, repeatInterval},
	"early_timeout":  {func(a *actor) step { return a.requestEarlyRefunds }, repeatInterval},
	"replay":         {newReplayStep, repeatInterval},
	"pruned_timeout": {newPrunedTimeoutStep, repeatInterval},
}

// ListBehaviors returns the names that Run accepts, sorted.
func ListBehaviors() []string { return slices.Sorted(maps.Keys(behaviors)) }

// NewAttemptsCounter registers AttemptsMetric.
func NewAttemptsCounter(registry prometheus.Registerer) prometheus.Counter {
	return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: AttemptsMetric, Help: "Misbehaving requests or responses."})
}

// Run performs the behavior called name against both ledgers until ctx ends. It serves
// AttemptsMetric on options.MetricsAddress.
func Run(ctx context.Context, name string, options relayer.Options) error {
	selected, found := behaviors[name]
	if !found {
		return fmt.Errorf("behavior is %q, expected one of %q", name, ListBehaviors())
	}
	networkClient, err := options.OpenClient()
	if err != nil {
		return err
	}
	defer networkClient.Close()
	httpTransport, err := dialer.NewTransport(options.Network)
	if err != nil {
		return err
	}
	registry := telemetry.NewRegistry()
	attempts := NewAttemptsCounter(registry)
	observers := newObservers(networkClient.Ledgers())

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return options.ServeMetrics(ctx, registry, observers) })
	for _, host := range observers {
		actor := newActor(host, options.FeeReceivers[host.Pool.Ledger.ID()], attempts.Inc)
		actor.httpTransport = httpTransport
		group.Go(func() error {
			actor.runSteps(ctx, selected.newStep(actor), selected.interval)
			return nil
		})
	}
	return group.Wait()
}

func newObservers(ledgers [2]*chain.Ledger) [2]*observer.Observer {
	var pools [2]*upstream.Pool
	for index, ledger := range ledgers {
		pools[index] = upstream.NewPool(ledger, func(*upstream.Endpoint, error) {})
	}
	return observer.NewPair(pools)
}

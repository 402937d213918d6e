// Package relayer carries headers, batches, settlements and prunings between the two ledgers. It has
// no durable state, does not coordinate with other relayers, and trusts no single validator.
//
// Each ledger is the host of one independent pipeline:
//
//	observer    lists both ledgers' batches and receipts after every block, and on a timer
//	plan        derives the messages that the host's finalized state lacks
//	taskQueue   groups them into chunks, in classes that do not wait for each other
//	chunkSender offers and downloads a chunk, then verifies and uploads what is reported missing
//
// Invariants:
//
//   - A task ends only when a listing shows its effect. `known` and `accepted` merely postpone its
//     next offer to the next round, which goes to another validator.
//   - Apart from one prefetch, which the endpoint may refuse, a message is downloaded only after a validator
//     has reported it missing. It is uploaded only after its proof and its packets have been verified.
//   - Memory is bounded by the listing size and the classes' concurrency, whatever the backlog.
//   - While no endpoint of a ledger answers, the requests to it and the CPU time do not depend on the backlog.
package relayer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

// Run relays until ctx ends, and then returns nil. With options.Once it returns nil only when the
// transfers saved before its start are settled.
func Run(ctx context.Context, options Options) error {
	if err := checkFeeReceivers(options.Network, options.FeeReceivers); err != nil {
		return err
	}
	networkClient, err := options.OpenClient()
	if err != nil {
		return err
	}
	defer networkClient.Close()
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	registry := cmp.Or(options.Registry, telemetry.NewRegistry())
	metrics := newMetrics(registry)
	var pools [2]*upstream.Pool
	for index, ledger := range networkClient.Ledgers() {
		pools[index] = newPool(ledger, metrics, logger)
	}
	observers := observer.NewPair(pools)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return options.ServeMetrics(ctx, registry, observers) })
	var detectors [2]*forkDetector
	for index, host := range observers {
		detectors[index] = startPipeline(ctx, group, host, options, metrics, logger)
		if ledger := host.Pool.Ledger; options.MetricsAddress != "" || options.Registry != nil {
			group.Go(func() error {
				metrics.trackIncome(ctx, ledger, options.FeeReceivers[ledger.ID()])
				return nil
			})
		}
	}
	if options.Once {
		group.Go(func() error {
			defer cancel()
			return waitForCompletion(ctx, pools, detectors)
		})
	}
	return group.Wait()
}

func newPool(ledger *chain.Ledger, metrics *metrics, logger *slog.Logger) *upstream.Pool {
	return upstream.NewPool(ledger, func(endpoint *upstream.Endpoint, reason error) {
		metrics.suspensions.WithLabelValues(ledger.ID(), endpoint.URL).Inc()
		// The validator controls part of the reason, so its length is limited.
		logger.Warn("endpoint suspended", "ledger", ledger.ID(), "validator", endpoint.URL, "reason", fmt.Sprintf("%.400s", reason))
	})
}

// startPipeline relays to host's ledger, in group, until ctx ends.
func startPipeline(
	ctx context.Context, group *errgroup.Group, host *observer.Observer, options Options, metrics *metrics, logger *slog.Logger,
) *forkDetector {
	ledgerID := host.Pool.Ledger.ID()
	feeReceiver := options.FeeReceivers[ledgerID]
	logger = logger.With("ledger", ledgerID)
	logger.Info("relaying", "fee_receiver", protocol.FormatAddress(ledgerID, feeReceiver), "validator_count", len(host.Pool.Endpoints))
	sender := &chunkSender{host: host.Pool, downloader: transport.NewDownloader(host.Counterparty().Pool, feeReceiver), metrics: metrics, logger: logger}
	if options.Once {
		sender.blocked = new(blockedDeliveries)
	}
	queue := newTaskQueue(host.Counterparty().Pool.Ledger.Schedule().CountRecentBlocks(host.Pool.Ledger.Schedule()))
	dispatcher := &dispatcher{host: host, sender: sender, queue: queue, targets: host.Pool.NewRotation()}
	detector := newForkDetector(host, sender)
	detector.needsExhaustiveCheck = options.Once
	metrics.registerGauges(host, detector)
	for _, run := range []func(context.Context){host.Run, dispatcher.run, detector.run, detector.runHistoryScans} {
		group.Go(func() error {
			run(ctx)
			return nil
		})
	}
	return detector
}

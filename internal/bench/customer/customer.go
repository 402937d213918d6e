// Package customer implements the abusive customers that benchmark scenarios run against their own devnet.
// Each is a process with its own account and loopback address. It calls every endpoint of both ledgers, splits
// its rate evenly among them, and ignores retry delays. The package is linked into proofrelay-bench only.
package customer

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/dialer"
	"github.com/proofrelay/proofrelay/internal/bench/subprocess"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// Command is the subcommand of proofrelay-bench that calls RunProcess.
const Command = "customer-worker"

// behaviors holds what a customer does on each of the two ledgers until ctx ends.
var behaviors = map[string]func(a *actor, ctx context.Context){
	"overspend":          (*actor).overspendAfterEachBlock,
	"expiring":           (*actor).offerExpiringTransfers,
	"channel_flood":      (*actor).floodChannels,
	"dust":               (*actor).offerDust,
	"clustered_dust":     (*actor).offerClusteredDust,
	"invalid_signatures": (*actor).offerInvalidSignatures,
	"heavy_reads":        (*actor).holdLargeReads,
}

// ListBehaviors returns the valid values of Config.Behavior, sorted.
func ListBehaviors() []string { return slices.Sorted(maps.Keys(behaviors)) }

// Config describes one customer.
type Config struct {
	Behavior string
	// Index selects the accounts and the loopback addresses.
	Index       int
	NetworkPath string
	// The customer is active from Links.StartTime until EndTime.
	Links   dialer.Links
	EndTime time.Time
}

// Counts describes what a customer did.
type Counts struct {
	// Attempts counts the transactions, or the reads, that an endpoint answered or refused.
	Attempts uint64
	// Accepted counts the transactions that an endpoint admitted, or the reads that it began to serve.
	Accepted uint64
}

// Run runs a customer in a new process, until config.EndTime or the end of ctx.
func Run(ctx context.Context, config Config) (counts Counts, err error) {
	// The limit keeps a customer from taking the validators' cores, which it could not do from its own machine.
	child, err := subprocess.Start[Config, Counts](Command, fmt.Sprint("GOMAXPROCS=", max(1, runtime.GOMAXPROCS(0)/8)))
	if err != nil {
		return counts, err
	}
	defer context.AfterFunc(ctx, child.Close)()
	child.Send(config)
	_, err = child.Wait(func(final *Counts) {
		counts = *final
		child.Close()
	})
	return counts, err
}

// RunProcess serves Run until input ends.
func RunProcess(ctx context.Context, input io.Reader, output io.WriteCloser) error {
	stream := subprocess.NewStream[Counts, Config](input, output)
	defer stream.Close()
	return stream.Receive(func(config *Config) {
		go func() {
			var totals counters
			if err := runCustomer(ctx, config, &totals); err != nil {
				slog.Error("customer failed", "behavior", config.Behavior, "error", err)
			}
			stream.Send(Counts{Attempts: totals.attempts.Load(), Accepted: totals.accepted.Load()})
		}()
	})
}

type counters struct {
	attempts, accepted atomic.Uint64
}

func runCustomer(ctx context.Context, config *Config, totals *counters) error {
	ctx, cancel := context.WithDeadline(ctx, config.EndTime)
	defer cancel()
	network, err := dialer.LoadPublicNetwork(config.NetworkPath)
	if err != nil {
		return err
	}
	// Blocks are followed from a second address. Otherwise the quotas that the behavior exhausts would leave
	// it without a current height, and its transactions would be trivial to refuse.
	var clients [2]*client.Client
	connections := dialer.New(config.Links)
	bindAddress := func(index int) client.DialFunc {
		return connections.BindSource(dialer.SelectLoopbackAddress(uint32(1 + 2*config.Index + index)))
	}
	transport, err := dialer.NewTransport(network)
	if err != nil {
		return err
	}
	transport.DialContext = bindAddress(0)
	for index := range clients {
		if clients[index], err = client.New(network, client.WithDialer(bindAddress(index))); err != nil {
			return err
		}

		defer clients[index].Close()
	}
	var group sync.WaitGroup
	for index, ledger := range clients[0].Ledgers() {
		view := &ledgerView{ledger: clients[1].Ledgers()[index]}
		performer := &actor{ledger: ledger, view: view, keys: accounts.DeriveCustomerKeys(config.Index), totals: totals, transport: transport}
		group.Go(func() { view.followBlocks(ctx, performer.keys[0].Address()) })
		group.Go(func() {
			if view.waitForBlock(ctx, 0) == nil && poll.Sleep(ctx, time.Until(config.Links.StartTime)) == nil {
				behaviors[config.Behavior](performer, ctx)
			}
		})
	}
	group.Wait()
	return nil
}

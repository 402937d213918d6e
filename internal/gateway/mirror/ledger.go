package mirror

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/batchverify"
	"github.com/proofrelay/proofrelay/internal/gateway/follow"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/submit"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/gateway/watch"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// Options configures a Pair.
type Options struct {
	// Upstream reaches the validators or other gateways.
	Upstream *chain.Client
	// Indexes is in the order of Upstream.Ledgers.
	Indexes [2]*index.Index
	// Archives and ImportHistory are in the same order. See follow.Options.
	Archives      [2][]archive.Source
	ImportHistory [2]func(context.Context, *archivestore.Store) error
	Retention     time.Duration
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Ledger is a gateway's view of one ledger. To read every block, wait for Follower.GetTip().Replaced and
// call Index.ReadEvents for the heights of Index.GetRanges.
type Ledger struct {
	Source       *upstream.Source
	Index        *index.Index
	Follower     *follow.Follower
	Submitter    *submit.Submitter
	Hub          watch.Hub
	Counterparty *Ledger

	parameters atomic.Pointer[Parameters]
}

// Pair holds both ledgers, in the order of the network file.
type Pair [2]*Ledger

// NewPair returns the ledgers of options. Their background requests end with lifetime.
func NewPair(lifetime context.Context, options Options) (pair Pair) {
	verifier := batchverify.New()
	for position, remote := range options.Upstream.Ledgers() {
		registerer := prometheus.WrapRegistererWith(prometheus.Labels{"ledger": remote.ID()}, options.Registerer)
		l := &Ledger{Source: upstream.NewSource(lifetime, remote, registerer), Index: options.Indexes[position]}
		l.Follower = follow.New(follow.Options{
			Source: l.Source,
			Index:  l.Index,
			Observer: follow.Observer{
				OnOutcomes:   l.announceOutcomes,
				OnExecutions: l.announceExecutions,
			},
			Archives:      options.Archives[position],
			ImportHistory: options.ImportHistory[position],
			Retention:     options.Retention,
			Logger:        options.Logger.With("ledger", remote.ID()),
			Registerer:    registerer,
		})
		l.Submitter = submit.New(lifetime, submit.Options{
			Identity:   remote.Identity(),
			Schedule:   remote.Schedule(),
			Endpoints:  remote.Endpoints(),
			Chain:      l,
			Verifier:   verifier,
			Registerer: registerer,
		})
		pair[position] = l
	}
	pair[0].Counterparty = pair[1]
	pair[1].Counterparty = pair[0]
	return pair
}

// Run follows both ledgers until ctx ends or an index fails.
func (p Pair) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, l := range p {
		group.Go(func() error { return l.Follower.Run(ctx) })
	}
	return group.Wait()
}

// CheckCurrent returns nil if the gateway has the latest block of both ledgers.
func (p Pair) CheckCurrent() error {
	return errors.Join(p[0].Follower.CheckCurrent(), p[1].Follower.CheckCurrent())
}

// GetLedger returns the ledger ledgerID, or a rejection.
func (p Pair) GetLedger(ledgerID string) (*Ledger, error) {
	for _, l := range p {
		if l.ID() == ledgerID {
			return l, nil
		}
	}
	return nil, protocol.Rejectf(protocol.CodeWrongLedger, "ledger_id", ledgerID, "expected %q or %q", p[0].ID(), p[1].ID())
}

// ParseAddress returns the address that text encodes, and its ledger.
func (p Pair) ParseAddress(text string) (*Ledger, protocol.Address, error) {
	ledgerID, address, err := protocol.ParseAnyAddress("address", text)
	if err != nil {
		return nil, address, err
	}
	l, err := p.GetLedger(ledgerID)
	return l, address, err
}

// ID returns the ledger's ID.
func (l *Ledger) ID() string { return l.Source.ID() }

// WatchHeight returns the latest indexed height, and a channel that the next one closes.
func (l *Ledger) WatchHeight() (uint64, <-chan struct{}) {
	tip := l.Follower.GetTip()
	return tip.Height, tip.Replaced
}

// HasTransaction implements submit.Chain.
func (l *Ledger) HasTransaction(id protocol.Hash) bool { return l.Index.HasTransaction(id) }

func (l *Ledger) announceOutcomes(block *index.VerifiedBlock) {
	l.Hub.NotifyOutcomes(block.Events)
}

func (l *Ledger) announceExecutions(block *index.VerifiedBlock) {
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.TransactionsIncluded:
			l.Submitter.RemoveExecuted(event)
			l.Hub.NotifyExecutions(event)
		case *protocol.PaymentsRecorded:
			l.Hub.NotifyLosers(l.Submitter.RejectLosers(event))
		}
	}
}

package service

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/trust"
)

const (
	progressCheckInterval = time.Second
	progressChunkLength   = 1024
)

// watchSet holds the running watches.
type watchSet struct {
	mutex   sync.Mutex
	members map[*Watch]struct{}
}

func (s *watchSet) addWatch(w *Watch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.members[w] = struct{}{}
}

func (s *watchSet) removeWatch(w *Watch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.members, w)
}

func (s *watchSet) countWatches() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.members)
}

func (s *watchSet) listWatches() []*Watch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]*Watch, 0, len(s.members)), maps.Keys(s.members))
}

// Run tells the watches what no block announces, until ctx ends: a lost ledger, a refusal by the validators, or expiry.
func (g *Gateway) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, ledger := range g.ledgers {
		tasks.Go(func() { forEachBlock(ctx, ledger, func() { g.evidenceUpdates.NotifySubscribers(ledger) }) })
		if g.Operator != nil {
			tasks.Go(func() { renewParameters(ctx, ledger) })
		}
	}
	for poll.Sleep(ctx, progressCheckInterval) == nil {
		g.batchProofs.removeObsolete()
		g.releaseQueue.SampleCongestion()
		for watches := range slices.Chunk(g.watches.listWatches(), progressChunkLength) {
			g.checkWatches(watches)
		}
	}
}

// checkWatches reads each ledger's readiness once, since that takes system calls.
func (g *Gateway) checkWatches(watches []*Watch) {
	lagErrors := [2]error{checkCurrent(g.ledgers[0]), checkCurrent(g.ledgers[1])}
	getLagError := func(ledger *mirror.Ledger) error { return lagErrors[slices.Index(g.ledgers[:], ledger)] }
	// A gateway that lags because it is saturated keeps its watches, since they would saturate the next one.
	toleratesLag := g.capacity.IsSaturated()
	hasLostRoute := g.hasLostRoute(lagErrors)
	for _, w := range watches {
		// A watch that sends evidence is kept through a lag too, because its wallet asks other gateways by itself when
		// the evidence stops. If the ledger is down, those are no better, and this watch will push the result without a
		// further request. The watch ends if only this gateway lags, since a wallet that has backed off asks others
		// rarely.
		w.applyStep(func() error {
			err := w.checkProgress(getLagError, toleratesLag || (w.explanation != nil && !hasLostRoute))
			if err == nil {
				w.submitHeld()
			}
			return err
		})
	}
}

// hasLostRoute reports whether the gateway lags by its own fault. lagErrors has an entry for each ledger. That is so if
// it lags on both ledgers and neither is halted, or if it lags on one of which all confirming operators have at least
// two later blocks. One later block is not enough: those operators may get the first block after a halt a moment
// earlier, and that must not end the watch of every waiting wallet.
func (g *Gateway) hasLostRoute(lagErrors [2]error) bool {
	var confirmations []*trust.Confirmation
	if g.Operator != nil {
		confirmations = g.Operator.GetTipConfirmations()
	}
	lostCount := 0
	for index, ledger := range g.ledgers {
		if lagErrors[index] == nil || ledger.Follower.IsHalted() {
			continue
		}
		isNearOwnTip := func(confirmation *trust.Confirmation) bool {
			return trust.FindTip(confirmation.GetTips(), ledger.ID()).GetHeight() <= ledger.Source.GetTipHeight()+1
		}
		if len(confirmations) > 0 && !slices.ContainsFunc(confirmations, isNearOwnTip) {
			return true
		}
		lostCount++
	}
	return lostCount == len(g.ledgers)
}

// forEachBlock calls handle at once and after each new block of ledger, until ctx ends. It skips blocks during a call.
func forEachBlock(ctx context.Context, ledger *mirror.Ledger, handle func()) {
	for ctx.Err() == nil {
		replaced := ledger.Follower.GetHead().Replaced
		handle()
		select {
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

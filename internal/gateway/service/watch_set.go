package service

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const progressCheckInterval = time.Second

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
		tasks.Go(func() { g.announceBlocks(ctx, ledger) })
	}
	for poll.Sleep(ctx, progressCheckInterval) == nil {
		g.batchProofs.removeObsolete()
		g.releaseQueue.SampleCongestion()
		for _, w := range g.watches.listWatches() {
			// A gateway that lags because it is saturated keeps its watches, since they would saturate the next one.
			w.applyStep(func() error { return w.checkProgress(g.capacity.IsSaturated()) })
		}
	}
}

// announceBlocks wakes the watches that wait for better evidence about ledger, until ctx ends.
func (g *Gateway) announceBlocks(ctx context.Context, ledger *mirror.Ledger) {
	for ctx.Err() == nil {
		_, replaced := ledger.WatchHeight()
		g.evidenceUpdates.NotifySubscribers(ledger)
		select {
		case <-replaced:
		case <-ctx.Done():
		}
	}
}

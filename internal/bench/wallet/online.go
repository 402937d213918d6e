package wallet

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
)

const (
	// maxConcurrentConnects bounds the online wallets of one worker that connect at once.
	maxConcurrentConnects = 64
	// firstOnlineID keeps the addresses of online wallets apart from those of the first 3 million other wallets.
	firstOnlineID = 3 << 20
)

// onlineShare tells a worker which online wallets it holds.
type onlineShare struct {
	FirstIndex, Count int
}

// connectOnlineWallets returns once each wallet of share is connected. They stay so until the process exits.
func (w *worker) connectOnlineWallets(ctx context.Context, share onlineShare) error {
	w.onlineClients = make([]*client.Client, share.Count)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentConnects)
	for index := range w.onlineClients {
		sdk, _, err := w.openClient(uint64(firstOnlineID + share.FirstIndex + index))
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		w.onlineClients[index] = sdk
		group.Go(func() error {
			return new(wallet).retryWhileUnavailable(ctx, func() error { return sdk.Connect(ctx) })
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("connect an online wallet: %w", err)
	}
	return nil
}

// startOnlineWorkers spreads the online wallets evenly over workers of their own, which together have about one
// thread per core.
func (p *Pool) startOnlineWorkers() {
	p.onlineWorkerCount = (p.config.OnlineCount + p.workerCapacity - 1) / p.workerCapacity
	counts := make([]int, p.onlineWorkerCount)
	for index := range p.config.OnlineCount {
		workerIndex, _ := p.locateOnlineWallet(index)
		counts[workerIndex]++
	}
	var share onlineShare
	for _, count := range counts {
		share = onlineShare{FirstIndex: share.FirstIndex + share.Count, Count: count}
		if !p.startWorker(share, (runtime.GOMAXPROCS(0)+len(counts)-1)/len(counts)) {
			return
		}
	}
}

// locateOnlineWallet deals the online wallets to the workers in runs of jobsPerWrite.
func (p *Pool) locateOnlineWallet(index int) (workerIndex, indexInWorker int) {
	runIndex := index / jobsPerWrite
	return runIndex % p.onlineWorkerCount, runIndex/p.onlineWorkerCount*jobsPerWrite + index%jobsPerWrite
}

// assignOnlineWallet gives job to the next online wallet, and returns that wallet's worker.
func (p *Pool) assignOnlineWallet(job *Job) *workerProcess {
	index := p.onlineTurns[job.OnlineCount] % job.OnlineCount
	p.onlineTurns[job.OnlineCount]++
	workerIndex, indexInWorker := p.locateOnlineWallet(index)
	job.OnlineIndex = indexInWorker
	return p.workers[workerIndex]
}

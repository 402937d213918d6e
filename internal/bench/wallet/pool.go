package wallet

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/subprocess"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
)

const (
	// maxSockets is the share of a process's 20,000 open files that its wallets may use.
	maxSockets = 16_000
	// maxWalletsPerWorker keeps the garbage collection of one process short.
	maxWalletsPerWorker = 8000
	// spareWorkerCount workers' capacity is kept free, so that no job waits for a process to start.
	spareWorkerCount = 1
	maxWorkerCount   = 512
	// maxWorkerThreads keeps the idle threads of many workers from spinning on the validators' cores.
	maxWorkerThreads = 8
	// crowdedNiceness gives a worker 0.4 of a server's share of the CPU time. It applies once the online wallets need more
	// than one process per two cores. Equal shares would then leave a gateway less than its average need while it pushes results.
	crowdedNiceness = 4
	// jobsPerWrite consecutive jobs go to one worker. They then share a write, and often the check of a receipt's signatures.
	jobsPerWrite = 16
)

// Pool runs wallets in worker processes, and passes what they report to a tracker. It is safe for
// concurrent use.
type Pool struct {
	tracker *tracker.Tracker
	// abort ends the run after a worker has failed.
	abort     func(error)
	receivers sync.WaitGroup

	// synchronizedUntil is a time at which barriers were sent that all workers have answered, or nil.
	synchronizedUntil atomic.Pointer[time.Time]

	mutex  sync.Mutex
	config Config
	// workerCapacity is the number of wallets whose sockets fit one process.
	workerCapacity int
	// workers begins with the onlineWorkerCount workers that hold the online wallets.
	workers           []*workerProcess
	onlineWorkerCount int
	// onlineTurns counts the jobs so far by Job.OnlineCount.
	onlineTurns map[int]int
	// activeCount counts the running jobs, and newWalletCount those of them that have sockets of their own.
	activeCount, newWalletCount int
	isStopped                   bool
	statistics                  Statistics
}

// Statistics describes all wallets of a Pool.
type Statistics struct {
	Usage
	ProcessCount, PeakConcurrent int
	CPUTime                      time.Duration
}

type workerProcess struct {
	child       *subprocess.Child[request, response]
	activeCount int
	usage       Usage
	isOnline    bool
	// isReady is set by the first response.
	isReady bool
	// barriers holds one channel per unanswered request for Usage, in order.
	barriers []chan struct{}
}

// NewPool returns a pool without workers, which the caller must Stop.
func NewPool(transfers *tracker.Tracker, abort func(error)) *Pool {
	return &Pool{tracker: transfers, abort: abort, onlineTurns: make(map[int]int)}
}

// Start starts the first workers. A job may have connectionCount connections at once.
func (p *Pool) Start(config Config, connectionCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.config = config
	p.workerCapacity = min(maxWalletsPerWorker, maxSockets*config.WalletsPerConnection/connectionCount)
	p.startOnlineWorkers()
	p.addWorkers()
}

// SetStartTime tells the workers the time of offset 0. It precedes the first job.
func (p *Pool) SetStartTime(startTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.config.Links.StartTime = startTime
	for _, worker := range p.workers {
		worker.child.Send(request{StartTime: startTime})
	}
}

func (p *Pool) addWorkers() {
	for len(p.workers)-p.onlineWorkerCount <= min(p.newWalletCount/p.workerCapacity+spareWorkerCount, maxWorkerCount) {
		if !p.startWorker(onlineShare{}, maxWorkerThreads) {
			return
		}
	}
}

func (p *Pool) startWorker(online onlineShare, threadCount int) (ok bool) {
	child, err := subprocess.Start[request, response](WorkerCommand,
		"GOGC=200", fmt.Sprint("GOMAXPROCS=", min(threadCount, runtime.GOMAXPROCS(0), maxWorkerThreads)))
	if err != nil {
		p.isStopped = true
		p.abort(fmt.Errorf("start a wallet process: %w", err))
		return false
	}
	worker := &workerProcess{child: child, isOnline: online.Count > 0}
	p.workers = append(p.workers, worker)
	child.Send(request{Config: new(p.config), Online: online})
	worker.sendBarrier()
	hasLowPriority := 2*p.onlineWorkerCount > runtime.GOMAXPROCS(0)
	p.receivers.Go(func() {
		if hasLowPriority {
			if err := child.LowerPriority(crowdedNiceness); err != nil {
				slog.Warn("a process of wallets keeps the priority of the servers", "error", err)
			}
		}
		p.receiveResponses(worker)
	})
	return true
}

func (w *workerProcess) sendBarrier() <-chan struct{} {
	barrier := make(chan struct{})
	w.barriers = append(w.barriers, barrier)
	w.child.Send(request{})
	return barrier
}

// StartWallets starts jobs. It does not block.
func (p *Pool) StartWallets(jobs []*Job) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped || len(p.workers) == 0 {
		return
	}
	var leastBusy *workerProcess
	newJobCount := 0
	for _, job := range jobs {
		var selected *workerProcess
		if job.OnlineCount > 0 {
			selected = p.assignOnlineWallet(job)
		} else {
			if newJobCount%jobsPerWrite == 0 {
				leastBusy = p.selectLeastBusyWorker()
			}
			selected = leastBusy
			newJobCount++
		}
		selected.child.Queue(request{Job: job})
		selected.activeCount++
	}
	for _, worker := range p.workers {
		worker.child.Flush()
	}
	p.newWalletCount += newJobCount
	p.activeCount += len(jobs)
	p.statistics.PeakConcurrent = max(p.statistics.PeakConcurrent, p.activeCount)
	p.addWorkers()
}

func (p *Pool) selectLeastBusyWorker() *workerProcess {
	selected := p.workers[p.onlineWorkerCount]
	for _, worker := range p.workers[p.onlineWorkerCount:] {
		if worker.isReady && worker.activeCount < selected.activeCount {
			selected = worker
		}
	}
	return selected
}

func (p *Pool) receiveResponses(worker *workerProcess) {
	cpuTime, err := worker.child.Wait(func(message *response) { p.handleResponse(worker, message) })
	if err != nil {
		p.abort(err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.statistics.CPUTime += cpuTime
	for _, barrier := range worker.barriers {
		close(barrier)
	}
}

func (p *Pool) handleResponse(worker *workerProcess, message *response) {
	if message.Signature != nil {
		p.tracker.RecordWalletSignature(message.WalletID, *message.Signature)
		return
	}
	if message.Result != nil {
		p.tracker.RecordWalletResult(message.WalletID, *message.Result)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if message.Result != nil {
		worker.activeCount--
		p.activeCount--
		if !worker.isOnline {
			p.newWalletCount--
		}
		return
	}
	worker.usage = *message.Usage
	worker.isReady = true
	close(worker.barriers[0])
	worker.barriers = worker.barriers[1:]
}

// Synchronize returns once the tracker knows every signature that a wallet made before instant, which must not be in the
// future. A saturated worker can take longer than a block interval to answer. One answer therefore serves all blocks that
// arrived before its request, or else the tracker would fall ever further behind.
func (p *Pool) Synchronize(ctx context.Context, instant time.Time) error {
	if until := p.synchronizedUntil.Load(); until != nil && instant.Before(*until) {
		return nil
	}
	requestTime := time.Now()
	for _, barrier := range p.sendBarriers() {
		select {
		case <-barrier:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	p.synchronizedUntil.Store(&requestTime)
	return nil
}

func (p *Pool) sendBarriers() (barriers []<-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped {
		return nil
	}
	for _, worker := range p.workers {
		barriers = append(barriers, worker.sendBarrier())
	}
	return barriers
}

// Stop ends all workers, with the wallets that still run. Their traffic counts too.
func (p *Pool) Stop(ctx context.Context) Statistics {
	_ = p.Synchronize(ctx, time.Now()) // It fails only in an aborted run, whose report states the cause.
	p.mutex.Lock()
	p.isStopped = true
	p.statistics.ProcessCount = len(p.workers)
	for _, worker := range p.workers {
		worker.child.Close()
		p.statistics.Requests += worker.usage.Requests
		p.statistics.Bytes += worker.usage.Bytes
		p.statistics.Connections += worker.usage.Connections
		p.statistics.LoadCPUTime += worker.usage.LoadCPUTime
	}
	p.mutex.Unlock()
	p.receivers.Wait()
	return p.statistics
}

package eventloop

import (
	"sync"
	"sync/atomic"
)

// maxIdleWorkers covers the TLS handshakes that wait for their clients, at 2,500 per second and a round trip of 100 ms.
const maxIdleWorkers = 256

// workerPool reuses goroutines, the most recently used first. It never queues a task, so the process's run queue shows
// any backlog.
type workerPool struct {
	mutex    sync.Mutex
	idle     []chan func()
	isClosed bool
}

func (p *workerPool) startTask(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- task
		p.idle = p.idle[:last]
		return
	}
	go p.runWorker(task)
}

func (p *workerPool) runWorker(task func()) {
	tasks := make(chan func(), 1)
	for ; task != nil; task = <-tasks {
		task()
		if !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(tasks chan func()) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

// close ends the idle workers. A later task gets a goroutine that ends with it.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle = nil
	p.isClosed = true
}

// taskBatch holds the tasks of one poll. A few workers run them in turn, since each further one would wake a thread.
type taskBatch struct {
	tasks      []func()
	takenCount atomic.Int32
}

// takeTask returns nil once every task is taken.
func (b *taskBatch) takeTask() func() {
	if count := int(b.takenCount.Add(1)); count <= len(b.tasks) {
		return b.tasks[count-1]
	}
	return nil
}

func (b *taskBatch) runTasks() {
	for task := b.takeTask(); task != nil; task = b.takeTask() {
		task()
	}
}

// startRemaining gives each task that is not taken yet a worker of its own.
func (b *taskBatch) startRemaining(workers *workerPool) {
	for task := b.takeTask(); task != nil; task = b.takeTask() {
		workers.startTask(task)
	}
}

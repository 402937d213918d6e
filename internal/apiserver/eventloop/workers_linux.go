package eventloop

import "sync"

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

package watch

import (
	"container/heap"
	"runtime"
	"sync"
	"sync/atomic"
)

// tasksPerYield bounds the work that a worker puts ahead of other goroutines. Each push causes a write, a balance
// read and a close. If a whole block's were runnable at once, followers and relayers would wait behind them.
const tasksPerYield = 64

// Queue runs scheduled tasks in the order of their creation, so the wallet that has waited longest is served first.
type Queue struct {
	maxWorkers int
	// runChunk runs some of the scheduled tasks.
	runChunk     func()
	lastSequence atomic.Uint64
	// burst is written under the mutex, and nil outside a burst.
	burst atomic.Pointer[burst]

	mutex       sync.Mutex
	scheduled   taskHeap
	workerCount int
}

// NewQueue returns a Queue that runs at most maxWorkers tasks at once. It has no goroutine while it is empty.
func NewQueue(maxWorkers int) *Queue {
	q := &Queue{maxWorkers: maxWorkers}
	q.runChunk = func() { q.runTasks(tasksPerYield) }
	return q
}

// Task is a function that can be scheduled repeatedly. It gets no data: it reads the index, so a run can be
// spurious or merged with another without harm.
type Task struct {
	queue    *Queue
	sequence uint64
	run      func()
	// isScheduled is guarded by the queue's mutex.
	isScheduled bool
}

// NewTask returns a task of q. run must not block for long, and may be called concurrently with itself.
func (q *Queue) NewTask(run func()) *Task {
	return &Task{queue: q, sequence: q.lastSequence.Add(1), run: run}
}

// Schedule makes a run of t start after this call.
func (t *Task) Schedule() {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if t.isScheduled {
		return
	}
	t.isScheduled = true
	heap.Push(&q.scheduled, t)
	q.updateBurst()
	if q.workerCount < q.maxWorkers && q.workerCount*tasksPerYield < len(q.scheduled) {
		q.workerCount++
		go q.runWorker()
	}
}

func (q *Queue) runWorker() {
	for q.checkBacklog() > 0 {
		q.runChunk()
		runtime.Gosched()
	}
}

func (q *Queue) countScheduled() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.scheduled)
}

// checkBacklog returns the number of scheduled tasks. If that is 0, the calling worker must end.
func (q *Queue) checkBacklog() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.scheduled) == 0 {
		q.workerCount--
	}
	return len(q.scheduled)
}

func (q *Queue) runTasks(maxCount int) (runCount int) {
	for ; runCount < maxCount; runCount++ {
		task := q.popTask()
		if task == nil {
			break
		}
		task.run()
	}
	return runCount
}

// popTask returns the oldest scheduled task, or nil.
func (q *Queue) popTask() *Task {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.scheduled) == 0 {
		return nil
	}
	task := heap.Pop(&q.scheduled).(*Task)
	task.isScheduled = false
	q.updateBurst()
	return task
}

// taskHeap implements heap.Interface.
type taskHeap []*Task

func (h *taskHeap) Len() int                  { return len(*h) }
func (h *taskHeap) Less(left, right int) bool { return (*h)[left].sequence < (*h)[right].sequence }
func (h *taskHeap) Swap(left, right int)      { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }
func (h *taskHeap) Push(task any)             { *h = append(*h, task.(*Task)) }

func (h *taskHeap) Pop() any {
	lastIndex := len(*h) - 1
	task := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return task
}

package withdrawals

import (
	"context"
	"slices"
	"sync"
)

// queue passes tasks to one loop.
type queue struct {
	mutex  sync.Mutex
	tasks  []*task
	signal chan struct{}
}

func newQueue() *queue { return &queue{signal: make(chan struct{}, 1)} }

func (q *queue) pushTasks(tasks ...*task) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.tasks = append(q.tasks, tasks...); len(tasks) > 0 {
		notify(q.signal)
	}
}

func (q *queue) listTasks() []*task {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.tasks)
}

// takeTasks appends the queued tasks to kept. It waits for one if kept is empty.
func (q *queue) takeTasks(ctx context.Context, kept []*task) ([]*task, error) {
	for ctx.Err() == nil {
		q.mutex.Lock()
		kept, q.tasks = append(kept, q.tasks...), nil
		select {
		case <-q.signal:
		default:
		}
		if q.mutex.Unlock(); len(kept) > 0 {
			return kept, nil
		}
		select {
		case <-q.signal:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

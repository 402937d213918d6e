package senders

import (
	"context"
	"runtime"
	"slices"
	"sync"
)

// Queue hands out verification slots in round-robin order: by address, within an address by
// priority, and within a priority by connection. PriorityLow holds at most one slot in total.
type Queue struct {
	lowPrioritySlot chan struct{}

	mutex sync.Mutex
	// freeSlots is positive only while nobody waits.
	freeSlots int
	waiters   queueNode
}

type waiter struct {
	granted chan struct{}
}

// NewQueue returns a queue that runs at most slotCount tasks at once.
func NewQueue(slotCount int) *Queue {
	return &Queue{lowPrioritySlot: make(chan struct{}, 1), freeSlots: slotCount}
}

// RunTask calls task once it is the sender's turn. It fails without calling task if ctx ends first.
func (q *Queue) RunTask(ctx context.Context, sender *Sender, priority Priority, task func()) error {
	if priority == PriorityLow {
		select {
		case q.lowPrioritySlot <- struct{}{}:
			defer func() { <-q.lowPrioritySlot }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err := q.acquireSlot(ctx, sender.id, priority); err != nil {
		return err
	}
	defer q.releaseSlot()
	task()
	return nil
}

func (q *Queue) acquireSlot(ctx context.Context, id ID, priority Priority) error {
	q.mutex.Lock()
	if q.freeSlots > 0 {
		q.freeSlots--
		q.mutex.Unlock()
		return nil
	}
	queued := &waiter{granted: make(chan struct{})}
	q.waiters.pushWaiter(queued, id.Address, priority, id.ConnectionID)
	q.mutex.Unlock()

	select {
	case <-queued.granted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-queued.granted:
		return nil
	default:
		q.waiters.removeWaiter(queued, id.Address, priority, id.ConnectionID)
		return ctx.Err()
	}
}

func (q *Queue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.waiters.isEmpty() {
		close(q.waiters.popWaiter().granted)
		return
	}
	q.freeSlots++
}

// queueNode is a node of the round-robin tree. A leaf has waiters, and an inner node has children,
// none of them empty.
type queueNode struct {
	waiters  []*waiter
	children map[any]*queueNode
	// order lists the keys of children, the next to be served first.
	order []any
}

func (n *queueNode) isEmpty() bool { return len(n.waiters) == 0 && len(n.order) == 0 }

func (n *queueNode) pushWaiter(queued *waiter, path ...any) {
	if len(path) == 0 {
		n.waiters = append(n.waiters, queued)
		return
	}
	if n.children == nil {
		n.children = make(map[any]*queueNode)
	}
	if n.children[path[0]] == nil {
		n.children[path[0]] = new(queueNode)
		n.order = append(n.order, path[0])
	}
	n.children[path[0]].pushWaiter(queued, path[1:]...)
}

// removeWaiter undoes pushWaiter.
func (n *queueNode) removeWaiter(queued *waiter, path ...any) {
	if len(path) == 0 {
		n.waiters = slices.DeleteFunc(n.waiters, func(other *waiter) bool { return other == queued })
		return
	}
	child := n.children[path[0]]
	if child.removeWaiter(queued, path[1:]...); child.isEmpty() {
		delete(n.children, path[0])
		n.order = slices.DeleteFunc(n.order, func(key any) bool { return key == path[0] })
	}
}

// popWaiter requires that n is not empty.
func (n *queueNode) popWaiter() *waiter {
	if len(n.waiters) > 0 {
		next := n.waiters[0]
		n.waiters = n.waiters[1:]
		return next
	}
	key := n.order[0]
	n.order = n.order[1:]
	next := n.children[key].popWaiter()
	if n.children[key].isEmpty() {
		delete(n.children, key)
	} else {
		n.order = append(n.order, key)
	}
	return next
}

// CountVerificationSlots returns the number of concurrent verifications. It leaves one core to consensus.
func CountVerificationSlots() int { return min(max(runtime.GOMAXPROCS(0)-1, 2), 8) }

package watch

import (
	"sync"

	"github.com/proofrelay/proofrelay/protocol"
)

// subscription is an element of a doubly linked list, which needs no allocation per key.
type subscription struct {
	task           *Task
	previous, next *subscription
}

// Topics maps keys to their subscribers. The zero value is ready for concurrent use.
type Topics[K comparable] struct {
	mutex sync.Mutex
	heads map[K]*subscription
}

// Subscribe makes each occurrence of key schedule task, until unsubscribe is called, once. To miss nothing,
// the caller subscribes first and then reads the index.
func (t *Topics[K]) Subscribe(key K, task *Task) (unsubscribe func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.heads == nil {
		t.heads = make(map[K]*subscription)
	}
	added := &subscription{task: task, next: t.heads[key]}
	if added.next != nil {
		added.next.previous = added
	}
	t.heads[key] = added
	return func() { t.removeSubscription(key, added) }
}

func (t *Topics[K]) removeSubscription(key K, removed *subscription) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if removed.next != nil {
		removed.next.previous = removed.previous
	}
	switch {
	case removed.previous != nil:
		removed.previous.next = removed.next
	case removed.next != nil:
		t.heads[key] = removed.next
	default:
		delete(t.heads, key)
	}
}

// NotifySubscribers schedules the tasks that are subscribed to key.
func (t *Topics[K]) NotifySubscribers(key K) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for subscriber := t.heads[key]; subscriber != nil; subscriber = subscriber.next {
		subscriber.task.Schedule()
	}
}

// Hub holds the subscriptions to one ledger's blocks.
type Hub struct {
	// Executions is keyed by transaction ID.
	Executions Topics[protocol.Hash]
	// Deliveries is keyed by a batch of the other ledger, and Settlements by one of this ledger.
	Deliveries  Topics[protocol.BatchID]
	Settlements Topics[protocol.BatchID]
}

// NotifyOutcomes wakes the subscribers of the batches that events deliver or settle.
func (h *Hub) NotifyOutcomes(events []protocol.Event) {
	for _, event := range events {
		switch event := event.(type) {
		case *protocol.BatchReceived:
			h.Deliveries.NotifySubscribers(event.Batch.BatchID)
		case *protocol.BatchSettled:
			h.Settlements.NotifySubscribers(event.Batch.BatchID)
		}
	}
}

// NotifyExecutions wakes the subscribers of the transactions of included.
func (h *Hub) NotifyExecutions(included *protocol.TransactionsIncluded) {
	for index := range included.Transactions {
		h.Executions.NotifySubscribers(included.Transactions[index].ID)
	}
}

// NotifyLosers wakes the subscribers of transactions whose payment ID another transaction has used.
func (h *Hub) NotifyLosers(ids []protocol.Hash) {
	for _, id := range ids {
		h.Executions.NotifySubscribers(id)
	}
}

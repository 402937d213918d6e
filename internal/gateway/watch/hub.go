// Package watch wakes the clients that wait for a transaction or a batch. A block costs one map lookup per
// transaction and per batch, however many clients wait for something else.
package watch

import (
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// minCreditRate is the fewest wallets per second that hear of a block's credits.
const minCreditRate = 3000

// Signal holds a value if something that its owner subscribed to has occurred. It carries no data: the
// owner reads the index, so a wakeup can be spurious or merged with another without harm.
type Signal chan struct{}

// NewSignal returns an empty Signal.
func NewSignal() Signal { return make(Signal, 1) }

// subscription is an element of a doubly linked list, which needs no allocation per key.
type subscription struct {
	signal         Signal
	previous, next *subscription
	// startTime is when the subscriber's wait began, or zero.
	startTime time.Time
}

// Topics maps keys to their subscribers. The zero value is ready for concurrent use.
type Topics[K comparable] struct {
	mutex sync.Mutex
	heads map[K]*subscription
}

// Subscribe makes each occurrence of key fill signal, until unsubscribe is called, once. To miss nothing,
// the caller subscribes first and then reads the index.
func (t *Topics[K]) Subscribe(key K, signal Signal) (unsubscribe func()) {
	return t.SubscribeSince(key, signal, time.Time{})
}

// SubscribeSince is Subscribe for a client that has waited since startTime, possibly at other gateways.
func (t *Topics[K]) SubscribeSince(key K, signal Signal, startTime time.Time) (unsubscribe func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.heads == nil {
		t.heads = make(map[K]*subscription)
	}
	added := &subscription{signal: signal, startTime: startTime, next: t.heads[key]}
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

func (t *Topics[K]) notifySubscribers(key K) (subscriberCount int, startTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for subscriber := t.heads[key]; subscriber != nil; subscriber = subscriber.next {
		select {
		case subscriber.signal <- struct{}{}:
		default:
		}
		subscriberCount++
		startTime = subscriber.startTime
	}
	return subscriberCount, startTime
}

// Hub holds the subscriptions to one ledger's blocks.
type Hub struct {
	// Executions is keyed by transaction ID.
	Executions Topics[protocol.Hash]
	// Deliveries is keyed by a batch of the other ledger, and Settlements by one of this ledger.
	Deliveries  Topics[protocol.BatchID]
	Settlements Topics[protocol.BatchID]
}

// NotifyOutcomes wakes the subscribers of the batches that events deliver or settle. It sleeps for at most
// maxDuration in all, unless pacer requires more.
//
// A block credits a whole interval's wallets, and each then reads a balance. Woken together, they share the
// processors and all finish late, also those that have waited longest. A block lists the oldest batch first, so
// pacing serves those at once, and delays only wallets that have seconds to spare.
func (h *Hub) NotifyOutcomes(events []protocol.Event, maxDuration time.Duration, pacer *Pacer) {
	var delivered, settled []protocol.BatchID
	for _, event := range events {
		switch event := event.(type) {
		case *protocol.BatchReceived:
			delivered = append(delivered, event.Batch.BatchID)
		case *protocol.BatchSettled:
			settled = append(settled, event.Batch.BatchID)
		}
	}
	// The settlements of a backlog follow its deliveries within seconds, and wake the same wallets.
	var settlements sync.WaitGroup
	defer settlements.Wait()
	settlements.Go(func() {
		for _, id := range settled {
			walletCount, startTime := h.Settlements.notifySubscribers(id)
			time.Sleep(time.Until(pacer.chargeCredits(walletCount, startTime, time.Now())))
		}
	})
	dueTime := time.Now()
	for _, id := range delivered {
		time.Sleep(time.Until(dueTime))
		walletCount, startTime := h.Deliveries.notifySubscribers(id)
		time.Sleep(time.Until(pacer.chargeCredits(walletCount, startTime, time.Now())))
		pause := time.Duration(walletCount) * time.Second / minCreditRate
		dueTime = dueTime.Add(min(pause, maxDuration/time.Duration(len(delivered))))
	}
}

// NotifyExecutions wakes the subscribers of the transactions of included.
func (h *Hub) NotifyExecutions(included *protocol.TransactionsIncluded) {
	for index := range included.Transactions {
		h.Executions.notifySubscribers(included.Transactions[index].ID)
	}
}

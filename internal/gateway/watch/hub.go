// Package watch wakes the clients that wait for a transaction or a batch. A block costs one map lookup per
// transaction and per batch, however many clients wait for something else.
package watch

import (
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// minCreditRate is the fewest wallets per second that hear of a block's credits.
const minCreditRate = 3000

// wakeupGroupSize is the number of wallets that hear of their credits at the same instant.
const wakeupGroupSize = 100

// Signal holds a value if something that its owner subscribed to has occurred. It carries no data: the
// owner reads the index, so a wakeup can be spurious or merged with another without harm.
type Signal chan struct{}

// NewSignal returns an empty Signal.
func NewSignal() Signal { return make(Signal, 1) }

// subscription is an element of a doubly linked list, which needs no allocation per key.
type subscription struct {
	signal         Signal
	previous, next *subscription
	times          WaitTimes
	isRemoved      bool
}

// WaitTimes describes a wait that may have begun at other gateways.
type WaitTimes struct {
	// Start is the client's claim, and so decides only the order of wakeups.
	Start time.Time
	// Saved is when the transfer was saved.
	Saved time.Time
}

// Topics maps keys to their subscribers. The zero value is ready for concurrent use.
type Topics[K comparable] struct {
	mutex sync.Mutex
	heads map[K]*subscription
}

// Subscribe makes each occurrence of key fill signal, until unsubscribe is called, once. To miss nothing,
// the caller subscribes first and then reads the index.
func (t *Topics[K]) Subscribe(key K, signal Signal) (unsubscribe func()) {
	return t.SubscribeSince(key, signal, WaitTimes{})
}

// SubscribeSince is Subscribe for a client that waits for the outcome of a saved transfer.
func (t *Topics[K]) SubscribeSince(key K, signal Signal, times WaitTimes) (unsubscribe func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.heads == nil {
		t.heads = make(map[K]*subscription)
	}
	added := &subscription{signal: signal, times: times, next: t.heads[key]}
	if added.next != nil {
		added.next.previous = added
	}
	t.heads[key] = added
	return func() { t.removeSubscription(key, added) }
}

func (t *Topics[K]) removeSubscription(key K, removed *subscription) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	removed.isRemoved = true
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

func (s Signal) wakeOwner() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (t *Topics[K]) visitSubscribers(key K, visit func(*subscription)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for subscriber := t.heads[key]; subscriber != nil; subscriber = subscriber.next {
		visit(subscriber)
	}
}

func (t *Topics[K]) notifySubscribers(key K) {
	t.visitSubscribers(key, func(subscriber *subscription) { subscriber.signal.wakeOwner() })
}

// notifyOldestFirst wakes the subscribers of keys. It sleeps for at most maxDuration in all, unless pacer requires more.
func (t *Topics[K]) notifyOldestFirst(keys []K, maxDuration time.Duration, pacer *Pacer) {
	var subscribers []*subscription
	for _, key := range keys {
		t.visitSubscribers(key, func(subscriber *subscription) { subscribers = append(subscribers, subscriber) })
	}
	slices.SortFunc(subscribers, func(left, right *subscription) int { return left.times.Start.Compare(right.times.Start) })
	pausePerWallet := min(time.Second/minCreditRate, maxDuration/time.Duration(max(len(subscribers), 1)))
	dueTime := time.Now()
	for group := range slices.Chunk(subscribers, wakeupGroupSize) {
		time.Sleep(time.Until(dueTime))
		walletCount, resumeTime := t.notifyGroup(group, pacer)
		time.Sleep(time.Until(resumeTime))
		dueTime = dueTime.Add(time.Duration(walletCount) * pausePerWallet)
	}
}

// notifyGroup wakes the subscribers of group that remain, and returns when pacer allows the next group.
func (t *Topics[K]) notifyGroup(group []*subscription, pacer *Pacer) (walletCount int, resumeTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, subscriber := range group {
		if subscriber.isRemoved {
			continue
		}
		subscriber.signal.wakeOwner()
		walletCount++
		if chargedTime := pacer.chargeCredit(subscriber.times.Saved, now); chargedTime.After(resumeTime) {
			resumeTime = chargedTime
		}
	}
	return walletCount, resumeTime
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
// processors and all finish late, also those that have waited longest. Pacing serves those at once, and delays
// only wallets that have seconds to spare. The order of the block would not do, since it interleaves validators' queues.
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
	settlements.Go(func() { h.Settlements.notifyOldestFirst(settled, 0, pacer) })
	h.Deliveries.notifyOldestFirst(delivered, maxDuration, pacer)
}

// NotifyExecutions wakes the subscribers of the transactions of included.
func (h *Hub) NotifyExecutions(included *protocol.TransactionsIncluded) {
	for index := range included.Transactions {
		h.Executions.notifySubscribers(included.Transactions[index].ID)
	}
}

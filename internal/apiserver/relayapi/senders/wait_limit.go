package senders

import (
	"net/netip"
	"sync"
)

// WaitLimit bounds the requests of one address that are being delayed. Each pins request memory, and an address that
// pins half of that gets all its requests refused, also those of its honest relayers. It is safe for concurrent use.
type WaitLimit struct {
	maxPerAddress, exemptPerConnection int

	// The maps have no zero values.
	mutex            sync.Mutex
	addressCounts    map[netip.Addr]int
	connectionCounts map[ID]int
}

// NewWaitLimit returns a limit of maxPerAddress requests, above which a connection may still have exemptPerConnection.
func NewWaitLimit(maxPerAddress, exemptPerConnection int) *WaitLimit {
	return &WaitLimit{
		maxPerAddress:       maxPerAddress,
		exemptPerConnection: exemptPerConnection,
		addressCounts:       map[netip.Addr]int{},
		connectionCounts:    map[ID]int{},
	}
}

// TryAcquire reports whether one more request of sender may wait. If so, the caller must call Release.
func (l *WaitLimit) TryAcquire(sender *Sender) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.addressCounts[sender.id.Address] >= l.maxPerAddress && l.connectionCounts[sender.id] >= l.exemptPerConnection {
		return false
	}
	l.addressCounts[sender.id.Address]++
	l.connectionCounts[sender.id]++
	return true
}

// Release undoes TryAcquire.
func (l *WaitLimit) Release(sender *Sender) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	decrementCount(l.addressCounts, sender.id.Address)
	decrementCount(l.connectionCounts, sender.id)
}

func decrementCount[K comparable](counts map[K]int, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

// Package senders ranks the connections that feed a relay pool, and shares verification time,
// upload memory and upload bandwidth among them.
//
// Invariants:
//   - A penalty applies to one connection, never to its address, so an honest relayer behind the
//     same address keeps its priority.
//   - Reconnecting yields at most PriorityNew, and each priority of an address has its own share of
//     the verification slots, so new connections cannot starve an established one.
//   - All state is bounded.
package senders

import (
	"context"
	"errors"
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	maxSenders = 4096
	// maxRequestedKeys is the size of each of a sender's two generations of requested keys.
	maxRequestedKeys = 2048
	// withholdingThreshold is how long a sender may leave all requests unanswered and stay responsive.
	withholdingThreshold = time.Second
	// freeUnresponsiveOffers is how many offers of an unresponsive sender are answered at once. It
	// covers an honest relayer whose downloads failed for a few rounds.
	freeUnresponsiveOffers = 64
	// unresponsiveOfferDelay postpones the answer to each further offer.
	unresponsiveOfferDelay = time.Second
	// maxThrottledOffers is how many offers of one address may be postponed at once. Others are refused.
	maxThrottledOffers = 128
)

// ErrOffersThrottled is retryable.
var ErrOffersThrottled = errors.New("too many offers from this address are delayed; upload the messages that OfferRelay reported as missing")

// How long a connection keeps PriorityLow after invalid data, and after a useless message that nobody
// asked for.
const (
	InvalidPenalty     = time.Minute
	UnsolicitedPenalty = 5 * time.Second
)

// Priority is a sender's class in the verification queue and the upload budget.
type Priority uint8

// Priorities, in ascending order.
const (
	// PriorityLow is for a penalized sender, and for an upload that nobody asked for.
	PriorityLow Priority = iota
	// PriorityNew is for a sender that has not yet delivered a requested message.
	PriorityNew
	// PriorityEstablished is for a sender that has.
	PriorityEstablished
)

// ID identifies one connection.
type ID struct {
	Address      netip.Addr
	ConnectionID uint64
}

// Sender is the record of one connection. It is safe for concurrent use.
type Sender struct {
	id   ID
	seed maphash.Seed
	// throttledOffers is shared by the senders of a Registry.
	throttledOffers *WaitLimit

	mutex          sync.Mutex
	isEstablished  bool
	penalizedUntil time.Time
	// unansweredSince is the time of the first request after the sender's last requested upload.
	unansweredSince time.Time
	// unresponsiveOfferCount counts the offers since the sender's last one in a responsive state.
	unresponsiveOfferCount int
	// requested counts, by fingerprint of the key, the requests that the sender has not answered.
	// When generation 0 is full, it replaces generation 1.
	requested [2]map[uint32]uint32
}

// NewSender returns the record of a connection without history.
func NewSender(id ID) *Sender {
	return newSender(id, NewWaitLimit(maxThrottledOffers, 0))
}

func newSender(id ID, throttledOffers *WaitLimit) *Sender {
	return &Sender{id: id, seed: maphash.MakeSeed(), throttledOffers: throttledOffers}
}

// GetPriority returns the priority of an upload that starts now.
func (s *Sender) GetPriority() Priority {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case time.Now().Before(s.penalizedUntil) || len(s.requested[0])+len(s.requested[1]) == 0:
		return PriorityLow
	case s.isEstablished:
		return PriorityEstablished
	default:
		return PriorityNew
	}
}

// IsEstablished reports whether the sender has delivered a requested message since its last penalty.
func (s *Sender) IsEstablished() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isEstablished
}

// IsResponsive reports whether other senders should wait for this one's upload: it is not
// penalized, and it is not withholding what it was asked for.
func (s *Sender) IsResponsive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isWithholding := !s.unansweredSince.IsZero() && time.Since(s.unansweredSince) > withholdingThreshold
	return !isWithholding && !time.Now().Before(s.penalizedUntil)
}

// ThrottleOffer delays a sender that keeps offering while it is unresponsive. It returns early if
// ctx ends, and ErrOffersThrottled above maxThrottledOffers.
func (s *Sender) ThrottleOffer(ctx context.Context) error {
	isResponsive := s.IsResponsive()
	s.mutex.Lock()
	if s.unresponsiveOfferCount++; isResponsive {
		s.unresponsiveOfferCount = 0
	}
	isThrottled := s.unresponsiveOfferCount > freeUnresponsiveOffers
	s.mutex.Unlock()
	if !isThrottled {
		return nil
	}
	if !s.throttledOffers.TryAcquire(s) {
		return ErrOffersThrottled
	}
	defer s.throttledOffers.Release(s)
	select {
	case <-time.After(unresponsiveOfferDelay):
	case <-ctx.Done():
	}
	return nil
}

// RecordRequest records that the sender was asked to upload key.
func (s *Sender) RecordRequest(key protocol.RelayKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requested[0] == nil || len(s.requested[0]) >= maxRequestedKeys {
		s.requested = [2]map[uint32]uint32{{}, s.requested[0]}
	}
	s.requested[0][s.computeFingerprint(key)]++
	if s.unansweredSince.IsZero() {
		s.unansweredSince = time.Now()
	}
}

// ConsumeRequest reports whether the sender was asked for key. One request covers one upload.
func (s *Sender) ConsumeRequest(key protocol.RelayKey) (wasRequested bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fingerprint := s.computeFingerprint(key)
	for _, generation := range s.requested {
		if generation[fingerprint] == 0 {
			continue
		}
		if generation[fingerprint]--; generation[fingerprint] == 0 {
			delete(generation, fingerprint)
		}
		s.unansweredSince = time.Time{}
		return true
	}
	return false
}

// RecordDelivery records that the pool accepted a requested message from the sender.
func (s *Sender) RecordDelivery() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEstablished = true
}

// Penalize gives the sender PriorityLow for at least duration, and PriorityNew after that.
func (s *Sender) Penalize(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEstablished = false
	if until := time.Now().Add(duration); until.After(s.penalizedUntil) {
		s.penalizedUntil = until
	}
}

func (s *Sender) computeFingerprint(key protocol.RelayKey) uint32 {
	return uint32(maphash.Comparable(s.seed, key))
}

// Registry holds the records of the most recently active connections.
type Registry struct {
	senders         *lru.Cache[ID, *Sender]
	throttledOffers *WaitLimit
}

// NewRegistry returns an empty registry.
func NewRegistry() *Registry {
	return &Registry{senders: newCache[ID, *Sender](), throttledOffers: NewWaitLimit(maxThrottledOffers, 0)}
}

// GetSender returns the record of id, which it creates if necessary.
func (r *Registry) GetSender(id ID) *Sender {
	return getOrCreate(r.senders, id, func() *Sender { return newSender(id, r.throttledOffers) })
}

func newCache[K comparable, V any]() *lru.Cache[K, V] {
	cache, _ := lru.New[K, V](maxSenders) // fails only for a size below 1
	return cache
}

func getOrCreate[K comparable, V any](cache *lru.Cache[K, V], key K, create func() V) V {
	if value, found := cache.Get(key); found {
		return value
	}
	value := create()
	if previous, found, _ := cache.PeekOrAdd(key, value); found {
		return previous
	}
	return value
}

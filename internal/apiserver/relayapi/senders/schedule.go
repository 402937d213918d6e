package senders

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// OfferInterval is how long one sender that was asked for a key has before the next is asked.
	OfferInterval = 150 * time.Millisecond
	// MaxOfferDelay is the time after the first request for a key from which everybody is asked.
	MaxOfferDelay = 2 * OfferInterval
	// offerWindowLifetime is the time after which a key that nobody uploaded counts as new again.
	offerWindowLifetime = 10 * time.Second
	maxOfferWindows     = 1 << 15
)

// offerWindow spaces out the requests for one missing key.
type offerWindow struct {
	startTime    time.Time
	requestCount int
}

// RequestSchedule decides when the next sender is asked for a missing key, so that a message is
// normally uploaded once. It is not safe for concurrent use.
type RequestSchedule struct {
	windows *simplelru.LRU[protocol.RelayKey, offerWindow]
}

// NewRequestSchedule returns a schedule in which no key was requested.
func NewRequestSchedule() RequestSchedule {
	windows, _ := simplelru.NewLRU[protocol.RelayKey, offerWindow](maxOfferWindows, nil) // The size is positive.
	return RequestSchedule{windows: windows}
}

// ScheduleRequest returns 0 if a sender may be asked for a missing key now, and otherwise the time to
// wait. Only a request to a responsive sender delays the following ones.
func (s RequestSchedule) ScheduleRequest(key protocol.RelayKey, isResponsive bool, now time.Time) time.Duration {
	window, found := s.windows.Get(key)
	if !found || now.Sub(window.startTime) > offerWindowLifetime {
		window = offerWindow{startTime: now}
	}
	earliest := window.startTime.Add(min(time.Duration(window.requestCount)*OfferInterval, MaxOfferDelay))
	if now.Before(earliest) {
		return earliest.Sub(now)
	}
	if isResponsive {
		window.requestCount++
		s.windows.Add(key, window)
	}
	return 0
}

// RemoveKey records that the message of key has arrived.
func (s RequestSchedule) RemoveKey(key protocol.RelayKey) { s.windows.Remove(key) }

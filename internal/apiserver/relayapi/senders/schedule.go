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
	// offerWindowLifetime is the time after which a key that is still missing counts as new again.
	offerWindowLifetime = 10 * time.Second
	maxOfferWindows     = 1 << 15
)

// Claim identifies the offers that compete for one upload. A settlement or pruning with more progress than an
// earlier one is another claim.
type Claim struct {
	key      protocol.RelayKey
	progress uint64
}

// HasProgress reports whether a later proof of a key of this kind can do more than an earlier one.
func HasProgress(kind protocol.RelayKind) bool { return kind >= protocol.RelayAcknowledgeBatch }

// NewClaim ignores progress for the kinds that have none.
func NewClaim(key protocol.RelayKey, progress uint64) Claim {
	if !HasProgress(key.Kind) {
		progress = 0
	}
	return Claim{key: key, progress: progress}
}

// offerWindow spaces out the requests for one Claim.
type offerWindow struct {
	startTime    time.Time
	requestCount int
}

// RequestSchedule decides when the next sender is asked for a missing key, so that a message is
// normally uploaded once. It is not safe for concurrent use.
//
// Only time ends a window, because a sender that could restart one could delay the others without limit.
// While the schedule is full, a claim without a window delays nobody.
type RequestSchedule struct {
	// windows is ordered by startTime.
	windows *simplelru.LRU[Claim, *offerWindow]
}

// NewRequestSchedule returns a schedule in which no key was requested.
func NewRequestSchedule() RequestSchedule {
	windows, _ := simplelru.NewLRU[Claim, *offerWindow](maxOfferWindows, nil) // The size is positive.
	return RequestSchedule{windows: windows}
}

// ScheduleRequest returns 0 if a sender may be asked for a missing claim now, and otherwise the time to
// wait. Only a request to a responsive sender delays the following ones.
func (s RequestSchedule) ScheduleRequest(claim Claim, isResponsive bool, now time.Time) time.Duration {
	window := s.findWindow(claim, now)
	if window == nil {
		if oldest, _, found := s.windows.GetOldest(); found {
			s.findWindow(oldest, now)
		}
		if isResponsive && s.windows.Len() < maxOfferWindows {
			s.windows.Add(claim, &offerWindow{startTime: now, requestCount: 1})
		}
		return 0
	}
	earliest := window.startTime.Add(min(time.Duration(window.requestCount)*OfferInterval, MaxOfferDelay))
	if now.Before(earliest) {
		return earliest.Sub(now)
	}
	if isResponsive {
		window.requestCount++
	}
	return 0
}

// IsFirstRequestRecent reports whether claim has a window that is younger than maxAge.
func (s RequestSchedule) IsFirstRequestRecent(claim Claim, maxAge time.Duration, now time.Time) bool {
	window := s.findWindow(claim, now)
	return window != nil && now.Sub(window.startTime) < maxAge
}

// findWindow returns the window of claim, or nil. It removes one that has expired.
func (s RequestSchedule) findWindow(claim Claim, now time.Time) *offerWindow {
	window, found := s.windows.Peek(claim)
	if found && now.Sub(window.startTime) > offerWindowLifetime {
		s.windows.Remove(claim)
		return nil
	}
	return window
}

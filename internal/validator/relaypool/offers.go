package relaypool

import (
	"errors"
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/relaypool/senders"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// offerInterval is how long one sender that was asked for a key has before the next is asked.
	offerInterval = 150 * time.Millisecond
	// maxOfferDelay is the time after the first request for a key from which everybody is asked.
	maxOfferDelay = 2 * offerInterval
	// offerWindowLifetime is the time after which a key that nobody uploaded counts as new again.
	offerWindowLifetime = 10 * time.Second

	// FullPoolRetryDelay is how long a sender should wait after ErrPoolFull.
	FullPoolRetryDelay = 500 * time.Millisecond
)

// Offer is a relayer's claim that it can upload a message.
type Offer struct {
	Key protocol.RelayKey
	// Progress is defined by ledger.State.CheckRelay.
	Progress uint64
	// SourceHeight is the source height of a delivery's batch.
	SourceHeight uint64
}

// Answer is the pool's advice on an Offer. The zero value means that the message is known.
type Answer struct {
	// IsMissing asks for the upload.
	IsMissing bool
	// RetryAfter, if positive, asks for the same offer after this delay.
	RetryAfter time.Duration
}

// offerWindow spaces out the requests for one missing key.
type offerWindow struct {
	startTime    time.Time
	requestCount int
}

// AnswerOffers returns one answer for each offer.
func (p *Pool) AnswerOffers(sender *senders.Sender, offers []Offer) ([]Answer, error) {
	if !p.lockAtTip() {
		return nil, ErrNotReady
	}
	defer p.mutex.Unlock()
	isResponsive, now := sender.IsResponsive(), time.Now()
	answers := make([]Answer, len(offers))
	for index, offer := range offers {
		answer := &answers[index]
		claimed := rankedKey{key: offer.Key, rank: newRank(offer.Key.Kind, offer.Progress, true), sourceHeight: offer.SourceHeight}
		switch err := p.checkKey(claimed); {
		case errors.Is(err, ErrPoolFull):
			answer.RetryAfter = FullPoolRetryDelay
		case err == nil:
			if answer.RetryAfter = p.scheduleRequest(offer.Key, isResponsive, now); answer.RetryAfter == 0 {
				answer.IsMissing = true
				sender.RecordRequest(offer.Key)
			}
		}
	}
	return answers, nil
}

// scheduleRequest returns 0 if a relayer or a peer may be asked for a missing key now, and otherwise
// the time to wait. Only a request to a responsive sender delays the following ones.
func (p *Pool) scheduleRequest(key protocol.RelayKey, isResponsive bool, now time.Time) time.Duration {
	window, found := p.offerWindows.Get(key)
	if !found || now.Sub(window.startTime) > offerWindowLifetime {
		window = offerWindow{startTime: now}
	}
	earliest := window.startTime.Add(min(time.Duration(window.requestCount)*offerInterval, maxOfferDelay))
	if now.Before(earliest) {
		return earliest.Sub(now)
	}
	if isResponsive {
		window.requestCount++
		p.offerWindows.Add(key, window)
	}
	return 0
}

package relaypool

import (
	"errors"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
)

const maxOffersPerLock = 64

// AnswerOffers returns one answer for each offer.
func (p *Pool) AnswerOffers(sender *senders.Sender, offers []relayapi.Offer) ([]relayapi.Answer, error) {
	if !p.hasState() {
		return nil, ErrNotReady
	}
	isResponsive := sender.IsResponsive()
	answers := make([]relayapi.Answer, 0, len(offers))
	for chunk := range slices.Chunk(offers, maxOffersPerLock) {
		answers = append(answers, p.answerChunk(sender, isResponsive, chunk)...)
	}
	return answers, nil
}

func (p *Pool) answerChunk(sender *senders.Sender, isResponsive bool, offers []relayapi.Offer) []relayapi.Answer {
	p.lockAtTip()
	defer p.mutex.Unlock()
	now := time.Now()
	answers := make([]relayapi.Answer, len(offers))
	for index, offer := range offers {
		answer := &answers[index]
		claimed := rankedKey{key: offer.Key, rank: newRank(offer.Key.Kind, offer.Progress, true), sourceHeight: offer.SourceHeight}
		switch err := p.checkKey(claimed); {
		case errors.Is(err, relayapi.ErrPoolFull):
			answer.RetryAfter = relayapi.FullPoolRetryDelay
		case err == nil:
			*answer = relayapi.AnswerMissingKey(p.requests, sender, isResponsive, offer, now)
		}
	}
	return answers
}

package relayproxy

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
)

// maxInconclusiveDelay covers an upload, a validator's request for a retry, and the repeated attempt.
const maxInconclusiveDelay = 2 * time.Second

// OfferRelay implements RelayService.
func (p *Proxy) OfferRelay(ctx context.Context, request *connect.Request[proofrelayv1.OfferRelayRequest]) (*connect.Response[proofrelayv1.OfferRelayResponse], error) {
	sender, offers, err := relayapi.AdmitOffers(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	if err := p.repeatStaleItems(ctx, offers); err != nil {
		return nil, err
	}
	return relayapi.BuildOfferResponse(p.getHeight(), p.forwarded.answerOffers(sender, offers)), nil
}

// repeatStaleItems forwards again the offered items whose answer is old. That a relayer still offers one
// means that no block has it yet, perhaps because the validator lied or failed.
func (p *Proxy) repeatStaleItems(ctx context.Context, offers []relayapi.Offer) error {
	table := p.forwarded
	visitStale := func(visit func(item *forwardedItem)) {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		for _, offer := range offers {
			if item := table.findCovering(offer); item != nil && !item.isInFlight && time.Since(item.sendTime) >= p.refreshInterval {
				visit(item)
			}
		}
	}
	staleCount := 0
	if visitStale(func(*forwardedItem) { staleCount++ }); staleCount == 0 {
		return nil
	}
	if err := p.waitForQueryTokens(ctx, 0); err != nil {
		return err
	}
	var items []*forwardedItem
	var tasks []plan.Task
	visitStale(func(item *forwardedItem) {
		items = append(items, item)
		tasks = append(tasks, item.beginAttempt(time.Now()))
	})
	if len(items) > 0 {
		go p.forwardItems(items, tasks)
	}
	return nil
}

func (f *forwardedItem) isRejected() bool {
	return f.result.GetStatus() == proofrelayv1.RelayStatus_RELAY_STATUS_REJECTED
}

// findCovering returns the item that makes an upload for offer unnecessary, or nil. It requires t.mutex.
func (t *forwardedTable) findCovering(offer relayapi.Offer) *forwardedItem {
	item := t.items.findValue(offer.Key)
	if item == nil || item.isRejected() || (senders.HasProgress(offer.Key.Kind) && offer.Progress > item.progress) {
		return nil
	}
	return item
}

// defersOffer reports whether the relayer of offer should rely on item, which covers it. Valid proofs can be useless,
// so a series of items without a conclusive answer must not keep the others from uploading. It requires t.mutex.
func (t *forwardedTable) defersOffer(item *forwardedItem, offer relayapi.Offer, now time.Time) bool {
	claim := senders.NewClaim(offer.Key, offer.Progress)
	return item.isConclusive || (!item.followsInconclusive && t.requests.IsFirstRequestRecent(claim, maxInconclusiveDelay, now))
}

func (t *forwardedTable) answerOffers(sender *senders.Sender, offers []relayapi.Offer) []relayapi.Answer {
	isResponsive := sender.IsResponsive()
	now := time.Now()
	answers := make([]relayapi.Answer, len(offers))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, offer := range offers {
		switch item := t.findCovering(offer); {
		case item == nil && now.Before(t.pooledUntil.findValue(offer.Key)):
		case item == nil || !t.defersOffer(item, offer, now):
			answers[index] = relayapi.AnswerMissingKey(t.requests, sender, isResponsive, offer, now)
		case item.result == nil:
			answers[index].RetryAfter = senders.OfferInterval
		case item.result.GetStatus() == proofrelayv1.RelayStatus_RELAY_STATUS_RETRY_AFTER:
			answers[index].RetryAfter = relayapi.FullPoolRetryDelay
		}
	}
	return answers
}

// deferUnrequested returns the candidates that are still needed after the relayers that offer first have had
// one round. A validator lets a requested upload take the fee from an unrequested one, but everything that the
// gateway forwards counts as requested there.
func (u *upload) deferUnrequested(ctx context.Context, candidates []*uploadItem) []*uploadItem {
	claimsUnrequestedFee := func(candidate *uploadItem) bool {
		return plan.PaysFee(candidate.message.Kind) && !candidate.isRequested
	}
	if u.hasInvalidItem || !slices.ContainsFunc(candidates, claimsUnrequestedFee) {
		return candidates
	}
	_ = poll.Sleep(ctx, u.proxy.refreshInterval) // Nothing is forwarded once ctx has ended.
	return slices.DeleteFunc(candidates, u.answerFromTable)
}

package relayrpc

import (
	"cmp"
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool"
)

// OfferRelay implements RelayService.
func (s *service) OfferRelay(ctx context.Context, request *connect.Request[proofrelayv1.OfferRelayRequest]) (*connect.Response[proofrelayv1.OfferRelayResponse], error) {
	s.pool.RecordIngress(proto.Size(request.Msg))
	if err := checkLength("offers", len(request.Msg.Offers), maxListLength); err != nil {
		return nil, err
	}
	offers := make([]relaypool.Offer, len(request.Msg.Offers))
	for index, offer := range request.Msg.Offers {
		key, err := parseKey("offers", index, offer.GetKey())
		if err != nil {
			return nil, err
		}
		offers[index] = relaypool.Offer{Key: key, Progress: offer.GetProgress(), SourceHeight: offer.GetSourceHeight()}
	}
	sender := s.getSender(ctx)
	sender.ThrottleOffer(ctx)
	answers, err := s.pool.AnswerOffers(sender, offers)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	response := &proofrelayv1.OfferRelayResponse{Height: s.tip.Latest().Height}
	for _, answer := range answers {
		response.Answers = append(response.Answers, convertAnswer(answer))
	}
	return connect.NewResponse(response), nil
}

func convertAnswer(answer relaypool.Answer) *proofrelayv1.OfferAnswer {
	switch {
	case answer.IsMissing:
		return &proofrelayv1.OfferAnswer{Status: proofrelayv1.OfferStatus_OFFER_STATUS_MISSING}
	case answer.RetryAfter > 0:
		return &proofrelayv1.OfferAnswer{Status: proofrelayv1.OfferStatus_OFFER_STATUS_RETRY_AFTER, RetryAfterMs: roundUpMilliseconds(answer.RetryAfter)}
	default:
		return &proofrelayv1.OfferAnswer{Status: proofrelayv1.OfferStatus_OFFER_STATUS_KNOWN}
	}
}

func roundUpMilliseconds(duration time.Duration) uint32 {
	return uint32((duration + time.Millisecond - 1) / time.Millisecond)
}

// SubmitRelay implements RelayService.
func (s *service) SubmitRelay(ctx context.Context, request *connect.Request[proofrelayv1.SubmitRelayRequest]) (*connect.Response[proofrelayv1.SubmitRelayResponse], error) {
	upload := getUpload(ctx)
	upload.FinishReceiving()
	headers, messages := request.Msg.Headers, request.Msg.Messages
	if err := cmp.Or(checkLength("headers", len(headers), maxUploadHeaders), checkLength("messages", len(messages), maxListLength)); err != nil {
		return nil, err
	}
	results, err := s.pool.SubmitUpload(ctx, relaypool.Upload{Sender: upload.Sender, Priority: upload.Priority, Headers: headers, Messages: messages})
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	response := &proofrelayv1.SubmitRelayResponse{
		HeaderResults:  convertOutcomes(results.Headers),
		MessageResults: convertOutcomes(results.Messages),
		Height:         s.tip.Latest().Height,
	}
	return connect.NewResponse(response), nil
}

func convertOutcomes(outcomes []error) []*proofrelayv1.RelayResult {
	results := make([]*proofrelayv1.RelayResult, len(outcomes))
	for index, outcome := range outcomes {
		result := &proofrelayv1.RelayResult{Reason: relaypool.GetReason(outcome)}
		switch relaypool.GetStatus(outcome) {
		case relaypool.StatusAccepted:
			result.Status = proofrelayv1.RelayStatus_RELAY_STATUS_ACCEPTED
		case relaypool.StatusKnown:
			result.Status = proofrelayv1.RelayStatus_RELAY_STATUS_KNOWN
		case relaypool.StatusRetry:
			result.Status, result.RetryAfterMs = proofrelayv1.RelayStatus_RELAY_STATUS_RETRY_AFTER, roundUpMilliseconds(relaypool.FullPoolRetryDelay)
		default:
			result.Status, result.Detail = proofrelayv1.RelayStatus_RELAY_STATUS_REJECTED, strings.ToValidUTF8(outcome.Error(), "?")
		}
		results[index] = result
	}
	return results
}

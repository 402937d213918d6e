package relayapi

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/protocol"
)

// CheckLength refuses a request whose list field has more than limit elements.
func CheckLength(field string, length, limit int) error {
	if length > limit {
		err := fmt.Errorf("%s has %d elements, which exceeds the limit of %d", field, length, limit)
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

// NewHeightError returns the error for a query of a height that the server does not have.
func NewHeightError(height, latestHeight uint64) error {
	if height > latestHeight {
		err := fmt.Errorf("height %d is above the latest height %d", height, latestHeight)
		return connect.NewError(connect.CodeUnavailable, err)
	}
	err := fmt.Errorf("height %d is no longer retained; the latest height is %d", height, latestHeight)
	return connect.NewError(connect.CodeOutOfRange, err)
}

// ParseKeys validates the keys of a GetRelayMessages request.
func ParseKeys(request *proofrelayv1.GetRelayMessagesRequest) (keys []protocol.RelayKey, err error) {
	if err := CheckLength("keys", len(request.GetKeys()), apilimits.MaxRelayListLength); err != nil {
		return nil, err
	}
	keys = make([]protocol.RelayKey, len(request.GetKeys()))
	for index, key := range request.GetKeys() {
		if keys[index], err = parseKey("keys", index, key); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// Offer is a relayer's claim that it can upload a message.
type Offer struct {
	Key protocol.RelayKey
	// Progress is defined by ledger.State.CheckRelay.
	Progress uint64
	// SourceHeight is the source height of a delivery's batch.
	SourceHeight uint64
}

// AdmitOffers validates an OfferRelay request, and returns its sender and its offers. It delays a sender that keeps
// offering while it is unresponsive.
func AdmitOffers(ctx context.Context, request *proofrelayv1.OfferRelayRequest) (*senders.Sender, []Offer, error) {
	offers, err := parseOffers(request)
	if err != nil {
		return nil, nil, err
	}
	sender := GetSender(ctx)
	if err := sender.ThrottleOffer(ctx); err != nil {
		return nil, nil, admission.NewRetryError(err, FullPoolRetryDelay)
	}
	return sender, offers, nil
}

func parseOffers(request *proofrelayv1.OfferRelayRequest) ([]Offer, error) {
	if err := CheckLength("offers", len(request.GetOffers()), apilimits.MaxRelayListLength); err != nil {
		return nil, err
	}
	offers := make([]Offer, len(request.GetOffers()))
	for index, offer := range request.GetOffers() {
		key, err := parseKey("offers", index, offer.GetKey())
		if err != nil {
			return nil, err
		}
		offers[index] = Offer{Key: key, Progress: offer.GetProgress(), SourceHeight: offer.GetSourceHeight()}
	}
	return offers, nil
}

// Answer is the advice on an Offer. The zero value means that the message is known.
type Answer struct {
	// IsMissing asks for the upload.
	IsMissing bool
	// RetryAfter, if positive, asks for the same offer after this delay.
	RetryAfter time.Duration
}

// AnswerMissingKey asks sender for the message of offer, unless requests says that another sender was just asked.
func AnswerMissingKey(requests senders.RequestSchedule, sender *senders.Sender, isResponsive bool, offer Offer, now time.Time) Answer {
	if delay := requests.ScheduleRequest(senders.NewClaim(offer.Key, offer.Progress), isResponsive, now); delay > 0 {
		return Answer{RetryAfter: delay}
	}
	sender.RecordRequest(offer.Key)
	return Answer{IsMissing: true}
}

// BuildOfferResponse returns the API form of answers.
func BuildOfferResponse(height uint64, answers []Answer) *connect.Response[proofrelayv1.OfferRelayResponse] {
	response := &proofrelayv1.OfferRelayResponse{Height: height}
	for _, answer := range answers {
		converted := &proofrelayv1.OfferAnswer{Status: proofrelayv1.OfferStatus_OFFER_STATUS_KNOWN}
		if answer.IsMissing {
			converted.Status = proofrelayv1.OfferStatus_OFFER_STATUS_MISSING
		} else if answer.RetryAfter > 0 {
			converted.Status = proofrelayv1.OfferStatus_OFFER_STATUS_RETRY_AFTER
			converted.RetryAfterMs = roundUpMilliseconds(answer.RetryAfter)
		}
		response.Answers = append(response.Answers, converted)
	}
	return connect.NewResponse(response)
}

// CheckWatermarksRequest validates the list lengths of a GetWatermarks request.
func CheckWatermarksRequest(request *proofrelayv1.GetWatermarksRequest) error {
	return cmp.Or(
		CheckLength("send_stream_ids", len(request.GetSendStreamIds()), apilimits.MaxRelayListLength),
		CheckLength("receive_stream_ids", len(request.GetReceiveStreamIds()), apilimits.MaxRelayListLength))
}

// CheckUpload validates the list lengths of a SubmitRelay request.
func CheckUpload(request *proofrelayv1.SubmitRelayRequest) error {
	return cmp.Or(
		CheckLength("headers", len(request.GetHeaders()), apilimits.MaxRelayHeaders),
		CheckLength("messages", len(request.GetMessages()), apilimits.MaxRelayListLength))
}

// SelectOfferable returns the items of an upload that need an offer. The headers that lead to its messages or to its
// last header need none.
func SelectOfferable[T any](headers, messages []T) []T {
	if len(messages) > 0 || len(headers) == 0 {
		return messages
	}
	return headers[len(headers)-1:]
}

// DecodeMessage parses the envelope of one uploaded message, and neither its proof nor its body.
func DecodeMessage(encoded []byte) (item protocol.BlockItem, message protocol.RelayMessage, err error) {
	if item, err = protocol.DecodeBlockItem(encoded); err != nil {
		return item, message, err
	}
	switch kind := item.Kind; {
	case !kind.IsRelay() || protocol.RelayKind(kind) == protocol.RelayHeader:
		err = protocol.Rejectf(protocol.CodeMalformed, "kind", uint8(kind), "expected a relay message other than a header")
	case kind.HasBody() && item.Body == nil:
		err = protocol.Rejectf(protocol.CodeMalformed, "inline", false, "an uploaded batch must carry its body")
	default:
		message, err = protocol.DecodeRelayMessage(item.Envelope)
	}
	return item, message, err
}

// parseKey validates the key at index of the request field.
func parseKey(field string, index int, key *proofrelayv1.RelayKey) (protocol.RelayKey, error) {
	// The API's RelayKind has the values of protocol.RelayKind.
	parsed := protocol.RelayKey{Kind: protocol.RelayKind(key.GetKind()), StreamID: key.GetStreamId(), Index: key.GetIndex()}
	var err error
	switch {
	case key.GetKind() < proofrelayv1.RelayKind_RELAY_KIND_HEADER || key.GetKind() > proofrelayv1.RelayKind_RELAY_KIND_PRUNE_RECEIPTS:
		err = fmt.Errorf("kind %d is not a relay message kind", key.GetKind())
	case parsed.Kind <= protocol.RelayEvidence && parsed.StreamID != 0:
		err = fmt.Errorf("stream_id is %d, expected 0 for kind %s", parsed.StreamID, parsed.Kind)
	case parsed.Kind == protocol.RelayPruneReceipts && parsed.Index != 0:
		err = fmt.Errorf("index is %d, expected 0 for kind %s", parsed.Index, parsed.Kind)
	default:
		return parsed, nil
	}
	return protocol.RelayKey{}, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s[%d]: %w", field, index, err))
}

func roundUpMilliseconds(duration time.Duration) uint32 {
	return uint32((duration + time.Millisecond - 1) / time.Millisecond)
}

package transport

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// EncodeKey returns the API form of key.
func EncodeKey(key protocol.RelayKey) *proofrelayv1.RelayKey {
	return &proofrelayv1.RelayKey{Kind: proofrelayv1.RelayKind(key.Kind), StreamId: key.StreamID, Index: key.Index}
}

// Offer asks validator which of tasks its pool lacks. It returns one answer per task.
func Offer(ctx context.Context, endpoint *upstream.Endpoint, tasks []plan.Task) ([]*proofrelayv1.OfferAnswer, error) {
	request := new(proofrelayv1.OfferRelayRequest)
	for _, task := range tasks {
		offer := &proofrelayv1.RelayOffer{Key: EncodeKey(task.Key), Progress: task.Progress}
		if task.Key.Kind == protocol.RelayReceiveBatch {
			offer.SourceHeight = task.Batch.SourceHeight
		}
		request.Offers = append(request.Offers, offer)
	}
	response, err := endpoint.Relay.OfferRelay(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	answers := response.Msg.GetAnswers()
	if len(answers) != len(tasks) {
		return nil, fmt.Errorf("response has %d answers for %d offers", len(answers), len(tasks))
	}
	return answers, nil
}

// BuildRequest encodes the payload for Upload.
func (p Payload) BuildRequest() *proofrelayv1.SubmitRelayRequest {
	request := &proofrelayv1.SubmitRelayRequest{Headers: p.Headers}
	for index := range p.Messages {
		request.Messages = append(request.Messages, p.Messages[index].Encode())
	}
	return request
}

// Upload submits request to validator. The response has one result per header and per message.
func Upload(ctx context.Context, endpoint *upstream.Endpoint, request *proofrelayv1.SubmitRelayRequest) (*proofrelayv1.SubmitRelayResponse, error) {
	response, err := endpoint.Relay.SubmitRelay(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	headerCount := len(response.Msg.GetHeaderResults())
	messageCount := len(response.Msg.GetMessageResults())
	if headerCount != len(request.GetHeaders()) || messageCount != len(request.GetMessages()) {
		return nil, fmt.Errorf("response has %d header_results and %d message_results, expected %d and %d",
			headerCount, messageCount, len(request.GetHeaders()), len(request.GetMessages()))
	}
	return response.Msg, nil
}

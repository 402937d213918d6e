package relayrpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetRelayMessages implements RelayService.
func (s *service) GetRelayMessages(_ context.Context, request *connect.Request[proofrelayv1.GetRelayMessagesRequest]) (*connect.Response[proofrelayv1.GetRelayMessagesResponse], error) {
	if err := checkLength("keys", len(request.Msg.Keys), maxListLength); err != nil {
		return nil, err
	}
	block, err := s.findBlock(request.Msg.Height)
	if err != nil {
		return nil, err
	}
	response, byteCount := &proofrelayv1.GetRelayMessagesResponse{Height: block.Height}, 0
	if !request.Msg.OmitHeader {
		response.Header = block.SignedHeader
	}
	for index := 0; index < len(request.Msg.Keys) && byteCount <= maxResponseBytes; index++ {
		key, err := parseKey("keys", index, request.Msg.Keys[index])
		if err != nil {
			return nil, err
		}
		encoded, err := s.encodeMessage(block.State, key)
		if err != nil {
			return nil, connect.NewError(connect.CodeInternal, err)
		}
		response.Messages = append(response.Messages, encoded)
		byteCount += len(encoded)
	}
	return connect.NewResponse(response), nil
}

// encodeMessage returns the message for key as a block item, or nil if state does not prove key.
func (s *service) encodeMessage(state *ledger.State, key protocol.RelayKey) ([]byte, error) {
	item, err := s.caches.getCache(state.Height()).messages.getOrCompute(key, func() (protocol.BlockItem, error) {
		startTime := time.Now()
		message, body, err := state.BuildRelayMessage(key)
		if err != nil {
			return protocol.BlockItem{}, err
		}
		s.proofStage.ObserveSince(startTime)
		return protocol.BlockItem{Kind: protocol.ItemKind(key.Kind), Envelope: message.Encode(), Body: body}, nil
	})
	switch {
	case errors.Is(err, ledger.ErrNotProvable):
		return nil, nil
	case err != nil:
		return nil, err
	default:
		return item.Encode(), nil
	}
}

// parseKey validates the key at index of the request field.
func parseKey(field string, index int, key *proofrelayv1.RelayKey) (protocol.RelayKey, error) {
	// The API's RelayKind has the values of protocol.RelayKind.
	parsed := protocol.RelayKey{Kind: protocol.RelayKind(key.GetKind()), StreamID: key.GetChannelId(), Index: key.GetIndex()}
	var err error
	switch {
	case key.GetKind() < proofrelayv1.RelayKind_RELAY_KIND_HEADER || key.GetKind() > proofrelayv1.RelayKind_RELAY_KIND_PRUNE_RECEIPTS:
		err = fmt.Errorf("kind %d is not a relay message kind", key.GetKind())
	case parsed.Kind <= protocol.RelayEvidence && parsed.StreamID != 0:
		err = fmt.Errorf("channel_id is %d, expected 0 for kind %s", parsed.StreamID, parsed.Kind)
	case parsed.Kind == protocol.RelayPruneReceipts && parsed.Index != 0:
		err = fmt.Errorf("index is %d, expected 0 for kind %s", parsed.Index, parsed.Kind)
	default:
		return parsed, nil
	}
	return protocol.RelayKey{}, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s[%d]: %w", field, index, err))
}

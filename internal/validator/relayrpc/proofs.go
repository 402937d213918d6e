package relayrpc

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetRelayMessages implements RelayService.
func (s *service) GetRelayMessages(ctx context.Context, request *connect.Request[proofrelayv1.GetRelayMessagesRequest]) (*connect.Response[proofrelayv1.GetRelayMessagesResponse], error) {
	keys, err := relayapi.ParseKeys(request.Msg)
	if err != nil {
		return nil, err
	}
	if err := admission.BeginBuild(ctx); err != nil {
		return nil, err
	}
	block, err := s.findBlock(request.Msg.Height)
	if err != nil {
		return nil, err
	}
	response := &proofrelayv1.GetRelayMessagesResponse{Height: block.Height}
	if !request.Msg.OmitHeader {
		response.Header = block.SignedHeader
	}
	byteCount := 0
	for _, key := range keys {
		if byteCount > apilimits.RelayMessagesBytes {
			break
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

package upstream

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// The methods in this file return messages that other callers share, and that nobody may modify.

func buildQueryKey(method string, query proto.Message, height uint64) queryKey {
	encoded, _ := proto.Marshal(query) // The query was decoded or built from valid fields.
	digest := protocol.HashBytes(encoded)
	return queryKey{method: method, arguments: string(digest[:]), height: height}
}

// forwardQuery returns the answer of send, which is called once per query and height.
func forwardQuery[T proto.Message](
	ctx context.Context, s *Source, key queryKey, send endpoints.SendFunc[*remote.Endpoint, T],
) (T, error) {
	return shareAnswer(ctx, s, key, func(ctx context.Context) (T, int, error) {
		answer, err := callUpstream(ctx, s, key.method, send)
		return answer, proto.Size(answer), err
	})
}

func unwrapResponse[T any](response *connect.Response[T], err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func checkMinHeight(height, minHeight uint64) error {
	if height < minHeight {
		return fmt.Errorf("the answer is of height %d, expected at least %d", height, minHeight)
	}
	return nil
}

// StateProof is a verified entry of the protocol tree.
type StateProof struct {
	Header *Header
	// Value is nil if the key is absent.
	Value []byte
	Proof []byte
	// FeeClass is the unproven fee estimate of the endpoint that answered.
	FeeClass protocol.FeeClass
}

// ProveState returns the entry of key at minHeight or later.
func (s *Source) ProveState(ctx context.Context, key []byte, minHeight uint64) (*StateProof, error) {
	query := &proofrelayv1.GetStateProofRequest{Key: key}
	sharedKey := buildQueryKey("GetStateProof", query, minHeight)
	send := func(ctx context.Context, endpoint *remote.Endpoint) (*StateProof, error) {
		answer, err := unwrapResponse(endpoint.Service.GetStateProof(ctx, connect.NewRequest(query)))
		if err != nil {
			return nil, err
		}
		proven := &StateProof{Proof: answer.GetProof(), FeeClass: protocol.ConvertFeeClass(answer.GetFeeClass())}
		if len(answer.GetValue()) > 0 {
			proven.Value = answer.GetValue()
		}
		if proven.Header, err = s.resolveHeader(ctx, endpoint, answer.GetHeight(), answer.GetHeader()); err != nil {
			return nil, err
		}
		if err := checkMinHeight(proven.Header.Height(), minHeight); err != nil {
			return nil, err
		}
		entry := lightclient.Entry{Key: key, Value: proven.Value}
		return proven, lightclient.VerifyEntry(proven.Header.Trailer.ProtocolRoot, entry, proven.Proof)
	}
	return shareAnswer(ctx, s, sharedKey, func(ctx context.Context) (*StateProof, int, error) {
		proven, err := callUpstream(ctx, s, sharedKey.method, send)
		if err != nil {
			return nil, 0, err
		}
		return proven, max(protocol.MaxProofSize, len(proven.Value)+len(proven.Proof)), nil
	})
}

// ForwardStatus returns one endpoint's unproven status at minHeight or later.
func (s *Source) ForwardStatus(ctx context.Context, minHeight uint64) (*proofrelayv1.GetStatusResponse, error) {
	query := new(proofrelayv1.GetStatusRequest)
	return forwardQuery(ctx, s, buildQueryKey("GetStatus", query, minHeight),
		func(ctx context.Context, endpoint *remote.Endpoint) (*proofrelayv1.GetStatusResponse, error) {
			answer, err := unwrapResponse(endpoint.Service.GetStatus(ctx, connect.NewRequest(query)))
			if err != nil {
				return nil, err
			}
			return answer, checkMinHeight(answer.GetHeight(), minHeight)
		})
}

// ForwardChannels returns one endpoint's unproven page of channels. tipHeight is the gateway's.
func (s *Source) ForwardChannels(
	ctx context.Context, query *proofrelayv1.ListChannelsRequest, tipHeight uint64,
) (*proofrelayv1.ListChannelsResponse, error) {
	return forwardQuery(ctx, s, buildQueryKey("ListChannels", query, tipHeight),
		func(ctx context.Context, endpoint *remote.Endpoint) (*proofrelayv1.ListChannelsResponse, error) {
			// The page names no height, and an older one would lack a channel that the client saw opened.
			if err := waitForEndpoint(ctx, endpoint, tipHeight); err != nil {
				return nil, err
			}
			return unwrapResponse(endpoint.Service.ListChannels(ctx, connect.NewRequest(query)))
		})
}

func waitForEndpoint(ctx context.Context, endpoint *remote.Endpoint, height uint64) error {
	if height == 0 {
		return nil
	}
	query := &proofrelayv1.WaitForBlockRequest{AfterHeight: height - 1, WaitMs: 1000}
	answer, err := unwrapResponse(endpoint.Service.WaitForBlock(ctx, connect.NewRequest(query)))
	if err != nil {
		return err
	}
	return checkMinHeight(answer.GetHeight(), height)
}

// ForwardBlock returns one endpoint's unproven items of a block. tipHeight is the gateway's.
func (s *Source) ForwardBlock(
	ctx context.Context, query *proofrelayv1.GetBlockRequest, tipHeight uint64,
) (*proofrelayv1.GetBlockResponse, error) {
	key := buildQueryKey("GetBlock", query, tipHeight)
	send := func(ctx context.Context, endpoint *remote.Endpoint) (*proofrelayv1.GetBlockResponse, error) {
		return unwrapResponse(endpoint.BlockService.GetBlock(ctx, connect.NewRequest(query)))
	}
	// These answers are small, and a relayer's fork detection must not wait behind another client's blocks.
	if query.GetHeadersOnly() {
		return forwardQuery(ctx, s, key, send)
	}
	release, err := s.shared.acquireBlockSlot(ctx, key)
	if err != nil {
		return nil, err
	}
	defer release()
	return shareAnswer(ctx, s, key, func(ctx context.Context) (*proofrelayv1.GetBlockResponse, int, error) {
		if s.blockSlot.Acquire(ctx, 1) != nil {
			return nil, 0, newBlockQueueError()
		}
		defer s.blockSlot.Release(1)
		block, err := callUpstream(ctx, s, key.method, send)
		return block, proto.Size(block), err
	})
}

package relayproxy

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// retainedHeightCount is the number of heights that validators answer queries for.
const retainedHeightCount = 3

type relayClient = proofrelayv1connect.RelayServiceClient

// resolveHeight replaces a request's height of 0 by the latest one.
func (p *Proxy) resolveHeight(height *uint64) error {
	latestHeight := p.getHeight()
	if latestHeight == 0 {
		return newUnavailableError(errors.New("the ledger has no block yet"))
	}
	*height = cmp.Or(*height, latestHeight)
	if *height > latestHeight || *height+retainedHeightCount <= latestHeight {
		return relayapi.NewHeightError(*height, latestHeight)
	}
	return nil
}

// shareQuery is shareAnswer with the answer of the next validator.
func shareQuery[Request, Response any](
	ctx context.Context, p *Proxy, request *Request, height *uint64, lifetime time.Duration,
	method func(relayClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (*connect.Response[Response], error) {
	return shareAnswer(ctx, p, request, height, lifetime, func(methodName string) (*connect.Response[Response], error) {
		return callUpstream(p, upstream.Request[*connect.Response[Response]]{
			Timing:    endpoints.Timing{Latency: &p.queryLatency},
			Preferred: p.targets.selectNext(methodName),
			Send: func(ctx context.Context, endpoint *upstream.Endpoint) (*connect.Response[Response], error) {
				return method(endpoint.Relay, ctx, connect.NewRequest(request))
			},
		})
	})
}

// shareAnswer answers request, whose field height it resolves, with the result of fetchAnswer for an equal one
// that is at most lifetime old.
func shareAnswer[Request, Response any](
	ctx context.Context, p *Proxy, request *Request, height *uint64, lifetime time.Duration,
	fetchAnswer func(methodName string) (*connect.Response[Response], error),
) (*connect.Response[Response], error) {
	if err := p.resolveHeight(height); err != nil {
		return nil, err
	}
	message := any(request).(proto.Message)
	arguments, _ := proto.Marshal(message) // The requests have no string that could be invalid.
	key := answerKey{height: *height, method: string(proto.MessageName(message)), arguments: protocol.HashBytes(arguments)}
	// A method has one query per height that sets no other field, and relayers need it without delay.
	isDefault := len(arguments) == proto.Size(&proofrelayv1.ListVerifiedRootsRequest{Height: *height})
	if !isDefault && !p.answers.hasAnswer(key) {
		if err := p.waitForQueryTokens(ctx, 0); err != nil {
			return nil, err
		}
	}
	shared, isNew := p.answers.joinAnswer(key)
	if isNew {
		expiryTime := time.Now().Add(lifetime)
		response, err := fetchAnswer(key.method)
		byteCount := 0
		if shared.err = err; err == nil {
			const memoryPerWireByte = 4
			shared.value = response.Msg
			byteCount = memoryPerWireByte * proto.Size(shared.value.(proto.Message))
			p.recordListedKeys(key.height, response.Msg)
		} else {
			expiryTime = time.Now()
		}
		p.answers.finishAnswer(key, shared, byteCount, expiryTime)
	}
	value, err := shared.waitForValue(ctx)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(value.(*Response)), nil
}

func (p *Proxy) recordListedKeys(height uint64, response any) {
	addKey := func(kind protocol.RelayKind, streamID, batchIndex uint64) {
		p.listedKeys.Add(answerKey{height: height, message: protocol.RelayKey{Kind: kind, StreamID: streamID, Index: batchIndex}}, struct{}{})
	}
	switch page := response.(type) {
	case *proofrelayv1.ListOutgoingBatchesResponse:
		for _, batch := range page.GetBatches() {
			addKey(protocol.RelayReceiveBatch, batch.GetStreamId(), batch.GetBatchIndex())
		}
	case *proofrelayv1.ListReceiptsResponse:
		for _, receipt := range page.GetReceipts() {
			addKey(protocol.RelayAcknowledgeBatch, receipt.GetStreamId(), receipt.GetBatchIndex())
		}
	}
}

// normalizeStart gives the first page one cache key.
func normalizeStart(start *proofrelayv1.BatchPosition) *proofrelayv1.BatchPosition {
	if start.GetStreamId() == 0 && start.GetBatchIndex() == 0 {
		return nil
	}
	return start
}

// ListOutgoingBatches implements RelayService.
func (p *Proxy) ListOutgoingBatches(ctx context.Context, request *connect.Request[proofrelayv1.ListOutgoingBatchesRequest]) (*connect.Response[proofrelayv1.ListOutgoingBatchesResponse], error) {
	request.Msg.Start = normalizeStart(request.Msg.Start)
	return shareQuery(ctx, p, request.Msg, &request.Msg.Height, p.refreshInterval, relayClient.ListOutgoingBatches)
}

// ListReceipts implements RelayService.
func (p *Proxy) ListReceipts(ctx context.Context, request *connect.Request[proofrelayv1.ListReceiptsRequest]) (*connect.Response[proofrelayv1.ListReceiptsResponse], error) {
	request.Msg.Start = normalizeStart(request.Msg.Start)
	return shareQuery(ctx, p, request.Msg, &request.Msg.Height, p.refreshInterval, relayClient.ListReceipts)
}

// ListVerifiedRoots implements RelayService. Before version 4 a relayer cannot verify the roots. It counts each gateway as an
// independent endpoint, so the answer is that of more than a third of the validators.
func (p *Proxy) ListVerifiedRoots(ctx context.Context, request *connect.Request[proofrelayv1.ListVerifiedRootsRequest]) (*connect.Response[proofrelayv1.ListVerifiedRootsResponse], error) {
	// A false list of roots cannot cost a slot, so it is refreshed less often.
	const lifetimeFactor = 8
	fetchAnswer := func(string) (*connect.Response[proofrelayv1.ListVerifiedRootsResponse], error) {
		p.upstreamRequests.Add(float64(len(p.pool.Endpoints)))
		roots, err := p.pool.ListVerifiedRoots(p.lifetime, request.Msg.Height)
		response := &proofrelayv1.ListVerifiedRootsResponse{Height: request.Msg.Height}
		for _, root := range roots {
			response.Roots = append(response.Roots, &proofrelayv1.VerifiedRoot{Height: root.Height, ProtocolRoot: root.ProtocolRoot[:]})
		}
		return connect.NewResponse(response), err
	}
	return shareAnswer(ctx, p, request.Msg, &request.Msg.Height, lifetimeFactor*p.refreshInterval, fetchAnswer)
}

// GetWatermarks implements RelayService.
func (p *Proxy) GetWatermarks(ctx context.Context, request *connect.Request[proofrelayv1.GetWatermarksRequest]) (*connect.Response[proofrelayv1.GetWatermarksResponse], error) {
	if err := relayapi.CheckWatermarksRequest(request.Msg); err != nil {
		return nil, err
	}
	return shareQuery(ctx, p, request.Msg, &request.Msg.Height, p.refreshInterval, relayClient.GetWatermarks)
}

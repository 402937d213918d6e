package relayproxy

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetRelayMessages implements RelayService.
func (p *Proxy) GetRelayMessages(ctx context.Context, request *connect.Request[proofrelayv1.GetRelayMessagesRequest]) (*connect.Response[proofrelayv1.GetRelayMessagesResponse], error) {
	keys, err := relayapi.ParseKeys(request.Msg)
	if err != nil {
		return nil, err
	}
	response := &proofrelayv1.GetRelayMessagesResponse{Height: request.Msg.Height}
	if err := p.resolveHeight(&response.Height); err != nil {
		return nil, err
	}
	header, messages, err := p.joinMessages(ctx, response.Height, keys)
	if err != nil {
		return nil, err
	}
	value, err := header.waitForValue(ctx)
	if err != nil {
		return nil, err
	}
	if !request.Msg.OmitHeader {
		response.Header = value.([]byte)
	}
	byteCount := 0
	for _, message := range messages {
		value, err := message.waitForValue(ctx)
		if err != nil {
			return nil, err
		}
		encoded, wasReturned := value.([]byte)
		if !wasReturned || byteCount > apilimits.RelayMessagesBytes {
			break
		}
		response.Messages = append(response.Messages, encoded)
		byteCount += len(encoded)
	}
	return connect.NewResponse(response), nil
}

// joinMessages returns the answers for the header of height and for keys. It downloads, in one request,
// those that no other relayer has asked for.
func (p *Proxy) joinMessages(ctx context.Context, height uint64, keys []protocol.RelayKey) (header *answer, messages []*answer, err error) {
	unlistedCount := 0
	for _, key := range keys {
		if cacheKey := (answerKey{height: height, message: key}); !p.answers.hasAnswer(cacheKey) && !p.listedKeys.Contains(cacheKey) {
			unlistedCount++
		}
	}
	if unlistedCount > 0 {
		if err := p.waitForQueryTokens(ctx, unlistedCount); err != nil {
			return nil, nil, err
		}
	}
	var missingKeys []protocol.RelayKey
	var missing []*answer
	for _, key := range keys {
		joined, isNew := p.answers.joinAnswer(answerKey{height: height, message: key})
		messages = append(messages, joined)
		if isNew {
			missingKeys = append(missingKeys, key)
			missing = append(missing, joined)
		}
	}
	header, isHeaderNew := p.answers.joinAnswer(answerKey{height: height})
	if !isHeaderNew && len(missing) == 0 {
		return header, messages, nil
	}
	response, downloadErr := p.downloadMessages(height, missingKeys)
	if isHeaderNew {
		p.finishMessage(answerKey{height: height}, header, [][]byte{response.GetHeader()}, downloadErr)
	}
	encoded := response.GetMessages()
	for index, key := range missingKeys {
		p.finishMessage(answerKey{height: height, message: key}, missing[index], encoded[min(index, len(encoded)):], downloadErr)
	}
	return header, messages, nil
}

// finishMessage answers key with the first of remaining, which is empty if the upstream's response ended early.
func (p *Proxy) finishMessage(key answerKey, finished *answer, remaining [][]byte, err error) {
	if err != nil || len(remaining) == 0 {
		finished.err = err
		p.answers.finishAnswer(key, finished, 0, time.Now())
		return
	}
	var expiryTime time.Time
	if len(remaining[0]) == 0 {
		expiryTime = time.Now().Add(p.refreshInterval) // Nothing proves that the state lacks the key.
	}
	finished.value = remaining[0]
	p.answers.finishAnswer(key, finished, len(remaining[0]), expiryTime)
}

// downloadMessages verifies what it returns, because relayers would blame the gateway for a validator's lie.
func (p *Proxy) downloadMessages(height uint64, keys []protocol.RelayKey) (*proofrelayv1.GetRelayMessagesResponse, error) {
	const typicalBatchSize = 96 << 10
	request := transport.BuildDownloadRequest(height, keys)
	return callUpstream(p, upstream.Request[*proofrelayv1.GetRelayMessagesResponse]{
		Timing:    endpoints.Timing{Latency: &p.downloadLatency, Size: min(len(keys)*typicalBatchSize, transport.MaxChunkSize)},
		Preferred: p.targets.selectNext("messages"),
		Send: func(ctx context.Context, endpoint *upstream.Endpoint) (*proofrelayv1.GetRelayMessagesResponse, error) {
			response, err := endpoint.Relay.GetRelayMessages(ctx, connect.NewRequest(request))
			if err != nil {
				return nil, err
			}
			header, err := transport.VerifyHeader(ctx, p.pool, endpoint, response.Msg.GetHeader(), height)
			if err != nil {
				return nil, fmt.Errorf("header: %w", err)
			}
			_, err = transport.VerifyMessages(response.Msg.GetMessages(), keys, header, p.pool.Ledger.Route())
			return response.Msg, err
		},
	})
}

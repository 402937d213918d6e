package transport

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/protocol"
)

// Prefetch is a download that runs beside the offer of its tasks. FinishDownload verifies only the part that
// it uses, so a lost race costs no hashing.
type Prefetch struct {
	keys []protocol.RelayKey
	done chan struct{}
	// response stays nil if the endpoint refuses or fails.
	response *proofrelayv1.GetRelayMessagesResponse
}

// StartPrefetch requests the messages of one chunk of tasks from the endpoint of source, until ctx ends.
func StartPrefetch(ctx context.Context, source *observer.Snapshot, tasks []plan.Task) *Prefetch {
	prefetch := &Prefetch{keys: listMessageKeys(tasks), done: make(chan struct{})}
	request := BuildDownloadRequest(source.Height, prefetch.keys)
	request.IsPrefetch = true
	go func() {
		defer close(prefetch.done)
		if response, err := source.Endpoint.Relay.GetRelayMessages(ctx, connect.NewRequest(request)); err == nil {
			prefetch.response = response.Msg
		}
	}()
	return prefetch
}

// waitForResponse returns the part of the response that answers keys, or nil if it lacks one of them.
func (p *Prefetch) waitForResponse(ctx context.Context, keys []protocol.RelayKey) *proofrelayv1.GetRelayMessagesResponse {
	select {
	case <-p.done:
	case <-ctx.Done():
		return nil
	}
	if p.response == nil {
		return nil
	}
	selected := &proofrelayv1.GetRelayMessagesResponse{Header: p.response.GetHeader()}
	for _, key := range keys {
		index := slices.Index(p.keys, key)
		if index < 0 || index >= len(p.response.GetMessages()) {
			return nil
		}
		selected.Messages = append(selected.Messages, p.response.GetMessages()[index])
	}
	return selected
}

package upstream

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/protocol"
)

// outgoingBatchTiming applies to all requests to one endpoint. A later attempt skips what an earlier one has stored.
var outgoingBatchTiming = endpoints.Timing{HedgeDelay: time.Second, Timeout: time.Minute}

// CopyOutgoingBatches adds to store the unsettled batches that blocks up to lastHeight sent. A listing has no proof,
// so it uses those of a quorum.
func (s *Source) CopyOutgoingBatches(ctx context.Context, lastHeight uint64, store *index.Index) error {
	send := func(ctx context.Context, endpoint *client.Endpoint) (struct{}, error) {
		return struct{}{}, s.copyListedBatches(ctx, endpoint, lastHeight, store)
	}
	var finished []*client.Endpoint
	var lastFailure error
	for response := range endpoints.Ask(ctx, s.pool.ListInOrder(nil), outgoingBatchTiming, send) {
		if response.Err != nil {
			lastFailure = response.Err
		} else if finished = append(finished, response.Endpoint); s.IsQuorum(finished) {
			return nil
		}
	}
	return errors.Join(errors.New("too few endpoints served their unsettled batches"), lastFailure)
}

func (s *Source) copyListedBatches(ctx context.Context, endpoint *client.Endpoint, lastHeight uint64, store *index.Index) error {
	if err := waitForEndpoint(ctx, endpoint, lastHeight); err != nil {
		return err
	}
	relay := proofrelayv1connect.NewRelayServiceClient(
		apicodec.LimitErrors(endpoint.HTTPClient), endpoint.URL, apicodec.WithClientCodec(2*apilimits.RelayMessagesBytes))
	// A listed batch that no endpoint serves fails the attempt, but not the other copies. Either it has been settled and
	// the next listing omits it, or the endpoints' release lacks GetSentBatch.
	var errUnserved error
	for query := new(proofrelayv1.ListOutgoingBatchesRequest); ; {
		page, err := unwrapResponse(relay.ListOutgoingBatches(ctx, connect.NewRequest(query)))
		for _, listed := range page.GetBatches() {
			if height := listed.GetSourceHeight(); height <= lastHeight && err == nil {
				err = s.copyBatch(ctx, height, protocol.BatchID{StreamID: listed.GetStreamId(), BatchIndex: listed.GetBatchIndex()}, store)
			}
			if errors.Is(err, client.ErrHistoryPruned) {
				errUnserved, err = err, nil
			}
		}
		if query.Start = page.GetNext(); query.Start == nil || err != nil {
			return cmp.Or(err, errUnserved)
		}
	}
}

func (s *Source) copyBatch(ctx context.Context, height uint64, id protocol.BatchID, store *index.Index) error {
	if _, err := store.FindSentBatch(height, id); !errors.Is(err, eventlog.ErrPruned) {
		return err
	}
	sent, err := s.GetSentBatch(ctx, height, id, nil)
	if err != nil {
		return err
	}
	return store.AddCopiedBatch(sent)
}

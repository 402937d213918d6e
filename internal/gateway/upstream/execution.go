package upstream

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/protocol"
)

// executionQueryTimeout bounds the delay that silent endpoints add to FindExecutionHeight.
const executionQueryTimeout = 2 * time.Second

// FindExecutionHeight returns the height at which a quorum reports the transaction id as executed, or 0 if none does.
// The answer may be from earlier at the same tip. It fails if the endpoints that have not answered may complete a quorum.
func (s *Source) FindExecutionHeight(ctx context.Context, id protocol.Hash) (uint64, error) {
	return s.queryExecutionHeight(ctx, id, "")
}

// FindCurrentExecutionHeight is FindExecutionHeight with requests that start after the call.
func (s *Source) FindCurrentExecutionHeight(ctx context.Context, id protocol.Hash) (uint64, error) {
	return s.queryExecutionHeight(ctx, id, rand.Text())
}

// queryExecutionHeight shares its answer only with calls that have the same keySuffix.
func (s *Source) queryExecutionHeight(ctx context.Context, id protocol.Hash, keySuffix string) (uint64, error) {
	query := &proofrelayv1.GetTransactionRequest{Id: id.String()}
	send := func(ctx context.Context, endpoint *remote.Endpoint) (nonInclusionAnswer, error) {
		return s.requestAttestations(ctx, endpoint, query)
	}
	key := buildQueryKey("GetTransaction", query, s.GetTipHeight())
	key.arguments += keySuffix
	return shareAnswer(ctx, s, key, func(ctx context.Context) (height uint64, byteCount int, _ error) {
		s.requestCounts.WithLabelValues(key.method).Inc()
		ctx, cancel := context.WithTimeout(ctx, executionQueryTimeout)
		defer cancel()
		// candidates holds the endpoints that have reported an execution, or still may.
		candidates := slices.Clone(s.Endpoints())
		endpointsByHeight := make(map[uint64][]*remote.Endpoint)
		for response := range endpoints.AskAll(ctx, s.Endpoints(), send) {
			if response.Err != nil {
				continue
			}
			if height = response.Value.executedHeight; height == 0 {
				candidates = slices.DeleteFunc(candidates, func(endpoint *remote.Endpoint) bool { return endpoint == response.Endpoint })
			} else if endpointsByHeight[height] = append(endpointsByHeight[height], response.Endpoint); s.IsQuorum(endpointsByHeight[height]) {
				return height, 0, nil
			}
			if !s.IsQuorum(candidates) {
				return 0, 0, nil
			}
		}
		return 0, 0, connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("too few endpoints of ledger %s answer whether transaction %s was executed", s.ID(), id))
	})
}

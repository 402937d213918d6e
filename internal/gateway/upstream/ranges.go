package upstream

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/lightclient"
)

const (
	maxGatewayResponseBytes = 2 * lightclient.MaxTransferProofSize
	rangeQueryTimeout       = 5 * time.Second
)

func (s *Source) newGatewayClient(endpoint *client.Endpoint) proofrelayv1connect.GatewayServiceClient {
	baseURL := strings.TrimSuffix(endpoint.URL, s.ID())
	return proofrelayv1connect.NewGatewayServiceClient(
		apicodec.LimitErrors(endpoint.HTTPClient),
		baseURL,
		apicodec.WithClientCodec(maxGatewayResponseBytes),
	)
}

// FollowsGateways reports whether the endpoints are gateways instead of validators.
func (s *Source) FollowsGateways() bool { return s.Endpoints()[0].IsGateway() }

// RangeEnd is the last height of a range that Endpoint claims to have.
type RangeEnd struct {
	Height   uint64
	Endpoint *client.Endpoint
}

// ListRangeEnds returns, in ascending order, the end of each range of each endpoint.
// Below a pruned height, only those can start more history. silentCount is the number of endpoints that did not answer,
// each of which may have the only copy of a range.
func (s *Source) ListRangeEnds(ctx context.Context) (ends []RangeEnd, silentCount int) {
	ctx, cancel := context.WithTimeout(ctx, rangeQueryTimeout)
	defer cancel()
	answerCount := 0
	for response := range endpoints.AskAll(ctx, s.Endpoints(), s.ListClaimedRanges) {
		if response.Err == nil {
			answerCount++
		}
		for _, claimed := range response.Value {
			ends = append(ends, RangeEnd{Height: claimed.GetLastHeight(), Endpoint: response.Endpoint})
		}
	}
	slices.SortFunc(ends, func(left, right RangeEnd) int { return cmp.Compare(left.Height, right.Height) })
	return ends, len(s.Endpoints()) - answerCount
}

package upstream

import (
	"strings"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
)

const maxGatewayResponseBytes = 2 * lightclient.MaxTransferProofSize

func (s *Source) newGatewayClient(endpoint *remote.Endpoint) proofrelayv1connect.GatewayServiceClient {
	baseURL := strings.TrimSuffix(endpoint.URL, s.ID())
	return proofrelayv1connect.NewGatewayServiceClient(
		apicodec.LimitErrors(endpoint.HTTPClient),
		baseURL,
		apicodec.WithClientCodec(maxGatewayResponseBytes),
	)
}

// FollowsGateways reports whether the endpoints are gateways instead of validators.
func (s *Source) FollowsGateways() bool { return s.Endpoints()[0].IsGateway() }

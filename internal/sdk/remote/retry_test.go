package remote

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
)

func TestQuorumWaitsForALaggingGatewayUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &Endpoint{gatewayURL: "gateway", Party: trust.Party{IsOperator: true}}
		validator := new(Endpoint)
		all := []*Endpoint{validator, gateway}
		group := &Group{Connections: new(Connections), Validators: all[:1], Gateways: all[1:], Pool: endpoints.NewPool(all, endpoints.Options[*Endpoint]{})}
		group.Roster = trust.Roster{ValidatorCount: 1, OperatorCount: 1}
		queryDuringLag := func(ctx context.Context, lag time.Duration) (visited []*Endpoint, _ time.Duration, _ error) {
			start := time.Now()
			send := func(_ context.Context, endpoint *Endpoint) (*Endpoint, error) {
				if endpoint == gateway && time.Since(start) < lag {
					return nil, connect.NewWireError(connect.CodeUnavailable, errors.New("the gateway is catching up"))
				}
				return endpoint, nil
			}
			err := QueryQuorum(ctx, group, AwaitQuorum, send, func(endpoint *Endpoint) QuorumAction {
				visited = append(visited, endpoint)
				return AwaitQuorum
			})
			return visited, time.Since(start), err
		}

		visited, _, err := queryDuringLag(t.Context(), retryTimeout)
		require.NoError(t, err)
		require.Equal(t, all, visited, "each endpoint must be visited once")

		_, duration, err := queryDuringLag(t.Context(), time.Hour)
		require.ErrorIs(t, err, sdkerr.ErrUnavailable)
		require.Equal(t, retryTimeout, duration)
	})
}

package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/trust"
)

func TestQuorumWaitsForALaggingGatewayUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &Endpoint{gatewayURL: "gateway", party: trust.Party{IsOperator: true}}
		validator := new(Endpoint)
		all := []*Endpoint{validator, gateway}
		ledger := &Ledger{client: &Client{connections: new(connections)}, validators: all[:1], gateways: all[1:], pool: endpoints.NewPool(all, endpoints.Options[*Endpoint]{})}
		ledger.roster = trust.Roster{ValidatorCount: 1, OperatorCount: 1}
		queryDuringLag := func(ctx context.Context, lag time.Duration) (visited []*Endpoint, _ time.Duration, _ error) {
			start := time.Now()
			send := func(_ context.Context, endpoint *Endpoint) (*Endpoint, error) {
				if endpoint == gateway && time.Since(start) < lag {
					return nil, connect.NewWireError(connect.CodeUnavailable, errors.New("the gateway is catching up"))
				}
				return endpoint, nil
			}
			err := queryQuorum(ctx, ledger, awaitQuorum, send, func(endpoint *Endpoint) quorumAction {
				visited = append(visited, endpoint)
				return awaitQuorum
			})
			return visited, time.Since(start), err
		}

		visited, _, err := queryDuringLag(t.Context(), retryTimeout)
		require.NoError(t, err)
		require.Equal(t, all, visited, "each endpoint must be visited once")

		_, duration, err := queryDuringLag(t.Context(), time.Hour)
		require.ErrorIs(t, err, ErrUnavailable)
		require.Equal(t, retryTimeout, duration)
	})
}

package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
)

func TestGatewaysWithoutReservedCoresShareTheThreads(t *testing.T) {
	for gatewayCount, expected := range map[int][]string{1: nil, 3: {"GOMAXPROCS=11"}, 12: {"GOMAXPROCS=4"}} {
		gateways := []*devnet.Process{new(devnet.Process)}
		for range gatewayCount - 1 {
			gateways = append(gateways, &devnet.Process{Cores: []int{0}})
		}
		ShareThreads(gateways, 32)
		require.Equal(t, expected, gateways[0].Environment)
		require.Empty(t, gateways[gatewayCount-1].Environment)
	}
}

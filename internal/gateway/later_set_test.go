package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestGatewayWithALaterSetCopiesOlderBlocks(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	d.testSetChange(t)
	ctx := newTestContext(t)
	laterFile, err := client.LoadNetwork(d.NetworkPath())
	require.NoError(t, err)
	for index := range laterFile.Ledgers[0].Validators {
		laterFile.Ledgers[0].Validators[index].Power++ // As in testSetChange.
	}
	// The upstreams are the validators, a gateway with the genesis file, and one with the later file.
	startGateway(t, Options{Network: laterFile}).waitForCoverage(ctx, t, hasAllHistory)
	g := d.gateway
	for range 2 {
		g = startGateway(t, Options{Network: laterFile, Upstreams: []string{g.url}})
		g.waitForCoverage(ctx, t, hasAllHistory)
	}
	_, err = d.openWallet(t, g.url).GetEncodedBlocks(ctx, nil, 1, 1)
	require.NoError(t, err, "a client with the genesis file verifies the copy")
}

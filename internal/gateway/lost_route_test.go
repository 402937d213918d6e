package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// startExplainedWatch returns a socket whose watch for a future transaction of Kestrel has sent its first evidence.
func startExplainedWatch(t *testing.T, g *testGateway) *testSocket {
	g.waitForCoverage(newTestContext(t), t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 3}))
	socket := g.openSocket(t, "")
	socket.sendWatch(1, &proofrelayv1.WatchTransactionRequest{Id: deriveTransferID(100).String(), ExplainAfterMs: new(uint32(0))})
	readEvidence(t, socket)
	return socket
}

func requireUnavailable(t *testing.T, socket *testSocket) {
	response := socket.readResponse()
	for response.GetHasMore() {
		response = socket.readResponse()
	}
	require.Equal(t, "unavailable", describeResponse(response))
}

func TestExplainedWatchEndsIfBothLedgersAreSilent(t *testing.T) {
	t.Parallel()
	g, network := startCurrentGateway(t, Options{})
	socket := startExplainedWatch(t, g)
	for index := range network.faults {
		network.faults[index].isPaused.Store(true)
	}
	requireUnavailable(t, socket)
}

func TestExplainedWatchEndsIfOtherOperatorsAreAhead(t *testing.T) {
	t.Parallel()
	// The two sets of validators serve the same ledgers.
	own, other := startFakeNetwork(t, smallBlocks, 3), startFakeNetwork(t, smallBlocks, 3)
	keys := []protocol.PrivateKey{protocol.GeneratePrivateKey(), protocol.GeneratePrivateKey()}
	listOperators := func(file *client.Network, urls ...string) *client.Network {
		file.Gateways = urls
		for index, url := range urls {
			file.GatewayKeys = append(file.GatewayKeys, client.GatewayKey{URL: url, PublicKey: keys[index].PublicKey()})
		}
		return file
	}
	// No gateway calls its own operator, and only the first needs an answer from the other.
	firstURL, secondURL := own.file.Ledgers[0].Endpoints[0], other.file.Ledgers[0].Endpoints[0]
	peer := startGateway(t, Options{Network: listOperators(other.file, firstURL, secondURL), OperatorKey: &keys[1]})
	socket := startExplainedWatch(t, startGateway(t, Options{Network: listOperators(own.file, firstURL, peer.url), OperatorKey: &keys[0]}))
	own.isSourcePaused.Store(true)
	own.setHeights(1, 5)
	other.setHeights(1, 5)
	requireUnavailable(t, socket)
}

package validator_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
)

// getHealth returns the answers of the two endpoints that a load balancer asks.
func (n *testNode) getHealth() (readiness, grpcHealth string) {
	readBody := func(response *http.Response, err error) string {
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	healthURL := "http://" + n.config.APIAddress + "/grpc.health.v1.Health/Check"
	return readBody(http.Get("http://" + n.config.MetricsAddress + "/readyz")),
		readBody(http.Post(healthURL, "application/json", strings.NewReader("{}")))
}

func (n *testNode) waitForHealth(expectedReadiness, expectedStatus string) {
	n.t.Helper()
	require.Eventually(n.t, func() bool {
		readiness, grpcHealth := n.getHealth()
		return strings.Contains(readiness, expectedReadiness) && strings.Contains(grpcHealth, expectedStatus)
	}, waitTimeout, pollInterval, "readiness %q and status %s", expectedReadiness, expectedStatus)
}

func (n *testNode) answersQueries() bool {
	url := "http://" + n.config.APIAddress + "/proofrelay.v1.LedgerService/GetHeader"
	response, err := http.Post(url, "application/json", strings.NewReader(`{"height": 1}`))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func TestHealthNeedsAQuorumAndQueriesNeedAThird(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	node := c.nodes[0]
	stopNodes(c.nodes[2:]...)
	node.waitForHealth("voting power 20 of 40", "NOT_SERVING")
	require.True(t, node.answersQueries(), "the other half cannot have advanced, so the proofs are current")

	stopNodes(c.nodes[1])
	require.Eventually(t, func() bool { return !node.answersQueries() }, waitTimeout, pollInterval)

	startNodes(c.nodes[1:]...)
	node.waitForHealth("ok", "STATUS_SERVING")
	require.True(t, node.answersQueries())
	for _, restarted := range c.nodes {
		require.NotContains(t, restarted.log.String(), string(signer.DecisionUnusable))
	}
}

func TestConnectedValidatorsOfAHaltedLedgerAreUnhealthy(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	c.isolateVotes(c.nodes[0], c.nodes[3])
	startNodes(c.nodes[:3]...)
	c.nodes[1].waitForHealth("the ledger is halted", "NOT_SERVING")
}

func TestGenesisMismatchIsNamed(t *testing.T) {
	t.Parallel()
	for _, version := range []protocol.Version{protocol.Version1, protocol.Version2} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			c := createCluster(t, clusterOptions{
				validatorCount: 2, blockInterval: time.Second, genesisVersion: version,
			})
			node := c.nodes[0]
			document, err := genesis.Load(node.config.GenesisFile)
			require.NoError(t, err)
			document.Time = document.Time.Add(time.Second)
			node.config.GenesisFile += ".other"
			require.NoError(t, document.Save(node.config.GenesisFile))
			startNodes(c.nodes...)
			for _, node := range c.nodes {
				waitForLog(node, "peer has another genesis")
				require.Zero(t, node.getMetric("proofrelay_peers_connected"))
			}
		})
	}
}

func TestSecondProcessWithOneKeyStopsBeforeItSigns(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.spareCount = 1
	c := createCluster(t, options)
	startNodes(c.nodes[:4]...)
	waitForHeight(3, c.nodes[:4]...)
	second := c.nodes[4]
	second.config.KeyFile = c.nodes[0].config.KeyFile
	startNodes(second)
	require.ErrorContains(t, second.waitForExit(), "the key is in use by another process")
	require.False(t, second.log.containsText("signer: "))
	c.requireVoting(c.nodes[0], c.nodes[1])
}

func TestGracefulStopHandsOverAnAcceptedTransaction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	payment := newPayment()
	signed, err := c.ledger.SignOperation(t.Context(), c.sender, &protocol.Send{Payment: payment}, 0)
	require.NoError(t, err)
	index := slices.IndexFunc(c.ledger.Endpoints(), func(endpoint *client.Endpoint) bool {
		return strings.HasSuffix(endpoint.URL, c.nodes[0].config.APIAddress)
	})
	_, err = c.ledger.Endpoints()[index].Submit(t.Context(), [][]byte{signed})
	require.NoError(t, err)
	stopNodes(c.nodes[0])
	require.Eventually(t, func() bool {
		return c.nodes[1].getMetric(`proofrelay_finalized_transactions_total{outcome="executed"}`) == 1
	}, waitTimeout, pollInterval)
}

func TestValidatorWithoutConsensusConnectionsIsUnhealthy(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.spareCount = 1
	c := createCluster(t, options)
	c.isolateVotes(c.nodes[0], c.nodes[4])
	startNodes(c.nodes[:4]...)
	waitForHeight(3, c.nodes[1:4]...)
	c.nodes[0].waitForHealth("is connected by consensus_address", "NOT_SERVING")
}

func TestValidatorThatRestartsOnAHaltedLedgerIsNeverHealthy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	c.requireVoting(c.nodes[0], c.nodes[3])
	stopNodes(c.nodes[0])
	c.nodes[0].wipeData()
	startNodes(c.nodes[0])
	node := c.nodes[1]
	node.waitForHealth("the ledger is halted", "NOT_SERVING")
	stopNodes(node)
	startNodes(node)
	require.Eventually(t, node.answersQueries, waitTimeout, pollInterval)
	require.False(t, node.isReady())
}

package validator_test

import (
	"bufio"
	"context"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/internal/validator/validatortest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	ledgerID     = "kestrel"
	waitTimeout  = 90 * time.Second
	pollInterval = 25 * time.Millisecond
)

type clusterOptions struct {
	validatorCount int
	// spareCount is the number of additional nodes whose keys are not in the genesis set.
	spareCount     int
	blockInterval  time.Duration
	retention      time.Duration
	genesisVersion protocol.Version
}

var defaultCluster = clusterOptions{validatorCount: 4, blockInterval: 300 * time.Millisecond}

// clusterSlots bounds the number of clusters that run at once. Validators work at a fixed rate, so
// with too many for the available CPU, as under the race detector, no cluster finalizes a block.
var clusterSlots = make(chan struct{}, 4)

// cluster runs the validators of one ledger in this process, with real sockets and files.
type cluster struct {
	t         *testing.T
	nodes     []*testNode
	ledger    *client.Ledger
	sender    protocol.PrivateKey
	networkID protocol.Hash
}

type testNode struct {
	t       *testing.T
	config  *config.Validator
	key     protocol.PrivateKey
	options validator.Options
	hooks   validatortest.Hooks
	log     logBuffer
	cancel  context.CancelFunc
	result  chan error
}

func createCluster(t *testing.T, options clusterOptions) *cluster {
	t.Helper()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	layout := devnet.NewOptions(t.TempDir())
	layout.SetValidatorCount(options.validatorCount + options.spareCount)
	layout.GenesisVersion = options.genesisVersion
	layout.Ledgers[0].BlockInterval = options.blockInterval
	basePort, releasePorts, err := devnet.ReservePorts(layout.CountPorts())
	require.NoError(t, err)
	t.Cleanup(releasePorts)
	layout.BasePort = basePort
	created, err := devnet.Create(layout)
	require.NoError(t, err)

	c := &cluster{t: t, sender: readKey(t, created.GetAccountKeyPath("alice"))}
	for _, process := range created.ListValidators(ledgerID) {
		node := &testNode{t: t, key: readKey(t, process.KeyPath())}
		node.config, err = config.LoadValidator(process.ConfigPath())
		require.NoError(t, err)
		node.config.HistoryRetention.Duration = options.retention
		node.config.AllowHistoryLoss = true
		node.options.Logger = telemetry.NewLogger(&node.log, slog.LevelInfo)
		c.nodes = append(c.nodes, node)
	}
	c.connectClient(created.GenesisPath(), buildValidatorSet(t, c.nodes[:options.validatorCount]))
	t.Cleanup(func() {
		stopNodes(c.nodes...)
		for index, node := range c.nodes {
			if t.Failed() {
				t.Logf("log of node %d:\n%s", index, node.log.String())
			}
		}
	})
	return c
}

// connectClient restricts the genesis to validators, and creates a client that trusts them.
func (c *cluster) connectClient(genesisPath string, validators protocol.ValidatorSet) {
	document, err := genesis.Load(genesisPath)
	require.NoError(c.t, err)
	document.Ledgers[0].Validators = validators
	require.NoError(c.t, document.Save(genesisPath))
	c.networkID = document.ComputeNetworkID()
	var endpoints []string
	for _, node := range c.nodes {
		endpoints = append(endpoints, "http://"+node.config.APIAddress)
	}
	connected, err := client.New(networkfile.Build(document, map[string][]string{ledgerID: endpoints, document.Ledgers[1].ID: endpoints}))
	require.NoError(c.t, err)
	c.ledger, err = connected.GetLedger(ledgerID)
	require.NoError(c.t, err)
}

func startCluster(t *testing.T, options clusterOptions) *cluster {
	t.Helper()
	c := createCluster(t, options)
	startNodes(c.nodes...)
	waitForHeight(3, c.nodes...)
	return c
}

func readKey(t *testing.T, path string) protocol.PrivateKey {
	t.Helper()
	key, err := keyfile.Read(path, nil)
	require.NoError(t, err)
	return key
}

func buildValidatorSet(t *testing.T, nodes []*testNode) protocol.ValidatorSet {
	t.Helper()
	var members []protocol.Validator
	for _, node := range nodes {
		members = append(members, protocol.Validator{PublicKey: node.key.PublicKey(), Power: 10})
	}
	set, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	return set
}

// selectPeers returns the entries of peers that belong to nodes.
func selectPeers(peers []config.Peer, nodes ...*testNode) []config.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer config.Peer) bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.key.PublicKey() == peer.PublicKey })
	})
}

// executeOperation returns the height of the block that executed operation.
func (c *cluster) executeOperation(operation protocol.Operation) uint64 {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	signed, err := c.ledger.SignOperation(ctx, c.sender, operation, 0)
	require.NoError(c.t, err)
	status, err := c.ledger.SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateSaved})
	require.NoError(c.t, err)
	require.NotZero(c.t, status.Included.Height, "state is %v", status.State)
	return status.Included.Height
}

func newPayment() protocol.Payment {
	return protocol.Payment{Receiver: protocol.GeneratePrivateKey().Address(), Denom: "uusd", Amount: protocol.NewAmount(70), Fee: protocol.NewAmount(3)}
}

// sendPayment pays a new account, and returns a function that verifies that account's balance.
func (c *cluster) sendPayment() (requireBalance func()) {
	c.t.Helper()
	payment := newPayment()
	c.executeOperation(&protocol.Send{Payment: payment})
	return func() {
		balances, err := c.ledger.GetBalances(c.t.Context(), payment.Receiver)
		require.NoError(c.t, err)
		require.Equal(c.t, payment.Amount, balances.GetAmount(payment.Denom))
	}
}

// requireVoting stops another member of a set of four, so that progress needs the vote of node.
func (c *cluster) requireVoting(node, stopped *testNode) {
	c.t.Helper()
	stopNodes(stopped)
	waitForHeight(node.getHeight()+5, node)
	for _, other := range c.nodes {
		require.Zero(c.t, other.getMetric("proofrelay_conflicting_votes_total"))
	}
}

func startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		node.cancel = cancel
		node.result = result
		node.log.startSection()
		options := node.options
		options.Decorator = node.hooks
		go func() { result <- validator.Run(ctx, node.config, options) }()
	}
}

func stopNodes(nodes ...*testNode) {
	for _, node := range nodes {
		if node.result != nil {
			node.cancel()
		}
	}
	for _, node := range nodes {
		if node.result == nil {
			continue
		}
		if err := <-node.result; err != nil {
			node.t.Errorf("Run returned %v, expected nil", err)
		}
		node.result = nil
	}
}

// waitForExit returns the error with which the node has stopped by itself.
func (n *testNode) waitForExit() error {
	n.t.Helper()
	require.Eventually(n.t, func() bool { return len(n.result) > 0 }, waitTimeout, pollInterval, "Run did not return")
	err := <-n.result
	n.result = nil
	return err
}

func (n *testNode) wipeData() { require.NoError(n.t, os.RemoveAll(n.config.DataDirectory)) }

func (n *testNode) initializeState() { require.NoError(n.t, signer.Initialize(n.config.DataDirectory)) }

// metricsClient requests no compression, which is most of the cost of a scrape.
var metricsClient = &http.Client{Transport: &http.Transport{DisableCompression: true}}

// getMetric returns the value of one series, or 0 if the node does not report it.
func (n *testNode) getMetric(series string) float64 {
	response, err := metricsClient.Get("http://" + n.config.MetricsAddress + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	var value float64
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if text, isFound := strings.CutPrefix(lines.Text(), series+" "); isFound {
			value, _ = strconv.ParseFloat(text, 64)
		}
	}
	return value
}

func (n *testNode) getHeight() uint64 { return uint64(n.getMetric("proofrelay_height")) }
func (n *testNode) isReady() bool     { return n.getMetric("proofrelay_ready") == 1 }

func waitForHeight(height uint64, nodes ...*testNode) {
	for _, node := range nodes {
		node.t.Helper()
		require.Eventually(node.t, func() bool { return node.isReady() && node.getHeight() >= height }, waitTimeout, pollInterval, "height %d", height)
	}
}

// waitForTipEvaluations waits until the node has compared its height with its peers' ten more times.
// Each comparison is an opportunity to become ready or to start signing.
func (n *testNode) waitForTipEvaluations() {
	n.t.Helper()
	const series = "proofrelay_tip_evaluations_total"
	expected := n.getMetric(series) + 10
	require.Eventually(n.t, func() bool { return n.getMetric(series) >= expected }, waitTimeout, pollInterval)
}

// waitForLog waits until the node has logged text since its latest start.
func waitForLog[T ~string](node *testNode, text T) {
	node.t.Helper()
	require.Eventually(node.t, func() bool { return node.log.containsText(string(text)) }, waitTimeout, pollInterval, "log line %q", text)
}

type logBuffer struct {
	mutex        sync.Mutex
	text         strings.Builder
	sectionStart int
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(line)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

func (b *logBuffer) startSection() { b.sectionStart = len(b.String()) }

func (b *logBuffer) containsText(text string) bool {
	return strings.Contains(b.String()[b.sectionStart:], text)
}

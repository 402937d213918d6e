package validator_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
)

const fetchedRecordsSeries = "proofrelay_payment_log_fetched_records_total"

// paymentCluster starts with a payment log that is one record short of two segments.
type paymentCluster struct {
	*cluster
	genesisLog *genesis.PaymentLog
	// useHeights has the height at which the sender used each of some identifiers.
	useHeights map[string]uint64
}

func createPaymentCluster(t *testing.T, options clusterOptions) *paymentCluster {
	options.genesisVersion = protocol.Version4
	c := &paymentCluster{cluster: createCluster(t, options), useHeights: make(map[string]uint64)}
	keys := make([]paymentlog.Key, 2*paymentlog.ChunkRecordCount-1)
	for index := range keys {
		identifier := "genesis " + strconv.Itoa(index)
		keys[index] = paymentlog.ComputeKey(c.sender.Address(), protocol.DerivePaymentID(identifier))
		if index < 30 {
			c.useHeights[identifier] = 0
		}
	}
	slices.SortFunc(keys, func(a, b paymentlog.Key) int { return bytes.Compare(a[:], b[:]) })
	path := filepath.Join(t.TempDir(), "kestrel.payments")
	genesisPath := c.nodes[0].config.GenesisFile
	document, err := genesis.Load(genesisPath)
	require.NoError(t, err)
	c.genesisLog, err = genesis.WritePaymentLog(path, slices.Values(keys))
	require.NoError(t, err)
	c.genesisLog.File = path
	document.Ledgers[0].PaymentLog = c.genesisLog
	require.NoError(t, document.Save(genesisPath))
	c.connectClient(genesisPath, document.Ledgers[0].Validators)
	return c
}

func (c *paymentCluster) signPayment(identifier string, height uint64) protocol.SignedTransaction {
	payment := newPayment()
	payment.Fee = protocol.NewAmount(6)
	transaction := protocol.Transaction{
		NetworkID: c.networkID, LedgerID: ledgerID, PaymentID: protocol.DerivePaymentID(identifier),
		ValidUntilHeight: height + 500, Operation: &protocol.Send{Payment: payment},
	}
	return transaction.Sign(c.sender)
}

// payOnce uses new identifiers. Node 1 must be running.
func (c *paymentCluster) payOnce(identifiers ...string) {
	for _, identifier := range identifiers {
		signed := c.signPayment(identifier, c.nodes[1].getHeight())
		status, err := c.ledger.SubmitAndWait(c.t.Context(), signed, client.WaitOptions{Until: client.StateSaved})
		require.NoError(c.t, err)
		require.NotZero(c.t, status.Included.Height, "state is %v", status.State)
		c.useHeights[identifier] = status.Included.Height
	}
}

// requireRefusals checks that node alone reports every used ID with its height, and refuses to pay it again.
func (c *paymentCluster) requireRefusals(node *testNode) {
	c.t.Helper()
	waitForHeight(c.nodes[1].getHeight()+1, node)
	c.requireRefusalsAtTip(node)
}

// requireRefusalsAtTip needs no new block. It retries until node has caught up and answers.
func (c *paymentCluster) requireRefusalsAtTip(node *testNode) {
	c.t.Helper()
	service := proofrelayv1connect.NewLedgerServiceClient(http.DefaultClient, "http://"+node.config.APIAddress)
	sender := c.sender.Address()
	findUse := func(identifier string) *proofrelayv1.PaymentUse {
		id := protocol.DerivePaymentID(identifier)
		var response *connect.Response[proofrelayv1.GetPaymentsResponse]
		require.Eventually(c.t, func() bool {
			var err error // A validator that falls behind on a busy machine is unavailable for a moment.
			response, err = service.GetPayments(c.t.Context(), connect.NewRequest(&proofrelayv1.GetPaymentsRequest{Sender: sender[:], PaymentIds: [][]byte{id[:]}}))
			return connect.CodeOf(err) != connect.CodeUnavailable
		}, waitTimeout, pollInterval)
		require.NotNil(c.t, response)
		return response.Msg.GetLookups()[0].GetUses()[0]
	}
	require.False(c.t, findUse("unused").GetUsed())
	var repeated [][]byte
	for identifier, height := range c.useHeights {
		use := findUse(identifier)
		require.True(c.t, use.GetUsed(), identifier)
		require.Equal(c.t, height, use.GetHeight(), identifier)
		repeated = append(repeated, c.signPayment(identifier, node.getHeight()))
	}
	var results []*proofrelayv1.SubmitResult
	require.Eventually(c.t, func() bool {
		response, err := service.SubmitTransactions(c.t.Context(), connect.NewRequest(&proofrelayv1.SubmitTransactionsRequest{Transactions: repeated}))
		if err == nil {
			results = response.Msg.GetResults()
		}
		return err == nil
	}, waitTimeout, pollInterval)
	require.Len(c.t, results, len(repeated))
	for _, result := range results {
		require.EqualValues(c.t, protocol.CodePaymentIDUsed, result.GetRejection().GetCode())
	}
}

func (n *testNode) listLedgerFiles(directory string) []string {
	paths, err := filepath.Glob(filepath.Join(n.config.DataDirectory, "ledger", directory, "*"))
	require.NoError(n.t, err)
	require.NotEmpty(n.t, paths)
	return paths
}

func (n *testNode) waitForCheckpoint(minHeight uint64) {
	n.t.Helper()
	require.Eventually(n.t, func() bool { return uint64(n.getMetric("proofrelay_store_checkpoint_height")) >= minHeight }, waitTimeout, pollInterval)
}

func TestUsedPaymentIDIsRefusedAfterDamageAndAfterASnapshot(t *testing.T) {
	t.Parallel()
	c := createPaymentCluster(t, pruningCluster)
	node := c.nodes[0]
	startNodes(c.nodes...)
	waitForHeight(1, c.nodes...)
	c.payOnce("last of a segment", "first of a segment")
	c.requireRefusals(node)

	t.Log("damage while running")
	for _, path := range slices.Concat(node.listLedgerFiles("payment-index"), node.listLedgerFiles("payment-log")[:1]) {
		require.NoError(t, os.Truncate(path, 100))
	}
	c.requireRefusals(node)
	require.Positive(t, node.getMetric("proofrelay_payment_log_repairs_total"))

	// A stop writes nothing to the payment log, so it leaves the files that a kill or a power loss would.
	t.Log("a restart from a checkpoint")
	node.waitForCheckpoint(c.useHeights["first of a segment"])
	c.payOnce("after a checkpoint")
	waitForHeight(c.useHeights["after a checkpoint"], node)
	stopNodes(node)
	startNodes(node)
	c.requireRefusals(node)
	require.Zero(t, node.getMetric(fetchedRecordsSeries))

	t.Log("a checkpoint without its log")
	stopNodes(node)
	for _, path := range node.listLedgerFiles("payment-log")[1:] {
		require.NoError(t, os.Remove(path))
	}
	startNodes(node)
	c.requireRefusals(node)
	// The newest checkpoint may or may not have the last payment.
	require.InDelta(t, paymentlog.ChunkRecordCount+1.5, node.getMetric(fetchedRecordsSeries), 0.5)

	t.Log("an empty disk")
	stopNodes(node)
	node.wipeData()
	c.payOnce("while wiped")
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(c.nodes[1:], func(other *testNode) bool { return other.getMetric("proofrelay_store_earliest_height") <= 1 })
	}, waitTimeout, pollInterval)
	startNodes(node)
	waitForLog(node, "restored snapshot")
	c.requireRefusals(node)
	waitForLog(node, signer.DecisionFencePassed)
	stopNodes(c.nodes[2])
	c.payOnce("with the vote of the restored validator")
	c.requireRefusals(node)
}

// The payment log and its index are then ahead of the loaded state, usually by the end of a segment too.
func TestUsedPaymentIDIsRefusedAfterAFallbackToTheOlderCheckpoint(t *testing.T) {
	t.Parallel()
	c := createPaymentCluster(t, pruningCluster)
	node := c.nodes[0]
	startNodes(c.nodes...)
	waitForHeight(1, c.nodes...)
	node.waitForCheckpoint(1)
	c.payOnce("last of a segment", "first of a segment")
	node.waitForCheckpoint(c.useHeights["first of a segment"])
	stopNodes(node)
	require.NoError(t, truncateToHalf(slices.Max(node.listLedgerFiles("checkpoints"))))

	startNodes(node)
	waitForLog(node, "checkpoint is unusable")
	c.requireRefusals(node)
	require.Zero(t, node.getMetric(fetchedRecordsSeries))
	stopNodes(c.nodes[2])
	c.payOnce("with the vote of the restarted validator")
	c.requireRefusals(node)
}

// The only validator with data has pruned the first blocks, so the others must select its snapshot.
func TestUsedPaymentIDIsRefusedAfterASnapshotOfATrustedHeader(t *testing.T) {
	t.Parallel()
	c := createPaymentCluster(t, pruningCluster)
	source := c.nodes[1]
	wiped := []*testNode{c.nodes[0], c.nodes[2], c.nodes[3]}
	startNodes(c.nodes...)
	waitForHeight(1, c.nodes...)
	c.payOnce("last of a segment", "first of a segment")
	require.Eventually(t, func() bool {
		return uint64(source.getMetric("proofrelay_store_earliest_height")) > c.useHeights["first of a segment"]
	}, waitTimeout, pollInterval)
	stopNodes(wiped...)
	// The source stops answering once its peers' confirmations have expired, and a start can take longer than that.
	trustedHeader := catchup.NewHeaderID(source.getLatestHeader())
	for _, node := range wiped {
		node.wipeData()
	}
	startNodes(wiped[1:]...)
	waitForLog(wiped[1], "no quorum of the 3 configured peers")

	wiped[0].options.TrustedHeader = trustedHeader
	startNodes(wiped[0])
	for _, node := range wiped {
		waitForLog(node, "restored snapshot")
		// The ledger stays halted, because no wiped validator may sign. Such a validator answers, but does not report itself ready.
		require.Eventually(t, func() bool { return node.getHeight() >= source.getHeight() }, waitTimeout, pollInterval)
		c.requireRefusalsAtTip(node)
	}
}

func TestReplayFromTheGenesisRestoresThePaymentLog(t *testing.T) {
	t.Parallel()
	c := createPaymentCluster(t, defaultCluster)
	node := c.nodes[0]
	startNodes(c.nodes...)
	waitForHeight(1, c.nodes...)
	c.payOnce("last of a segment", "first of a segment")
	c.requireRefusals(node)
	stopNodes(node)
	startNodes(node)
	c.requireRefusals(node)
	require.Zero(t, node.getMetric("proofrelay_store_checkpoint_height"))
	require.Zero(t, node.getMetric(fetchedRecordsSeries))
}

func TestGenesisWithADamagedPaymentLogStopsTheValidator(t *testing.T) {
	t.Parallel()
	c := createPaymentCluster(t, defaultCluster)
	require.NoError(t, overwriteBytes(c.genesisLog.File))
	startNodes(c.nodes[0])
	require.ErrorContains(t, c.nodes[0].waitForExit(), "payment_log file "+c.genesisLog.File)
}

func TestValidatorStopsWhileALookupWaitsForARepair(t *testing.T) {
	t.Parallel()
	c := createPaymentCluster(t, clusterOptions{validatorCount: 1, blockInterval: defaultCluster.blockInterval})
	node := c.nodes[0]
	// This blocks the consensus engine, as the execution of a repeated ID would.
	node.hooks.AlterProposal = func(parent *ledger.State, _ *ledger.Block, items [][]byte) [][]byte {
		for identifier := range c.useHeights {
			parent.FindPayment(c.sender.Address(), protocol.DerivePaymentID(identifier))
		}
		return items
	}
	startNodes(node)
	waitForHeight(1, node)
	require.NoError(t, os.Remove(node.listLedgerFiles("payment-log")[0]))
	require.Eventually(t, func() bool { return node.getMetric("proofrelay_payment_log_blocked_lookups") > 0 }, waitTimeout, pollInterval)
	node.cancel()
	require.ErrorContains(t, node.waitForExit(), "held up a lookup")
}

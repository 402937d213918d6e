package explorer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// testTimeout only ends a wait that would otherwise hang.
	testTimeout      = 2 * time.Minute
	testPollInterval = 100 * time.Millisecond
)

// testNetwork is a devnet whose server, a gateway unless the options say otherwise, has the page at url.
type testNetwork struct {
	*devnettest.Network
	t      *testing.T
	server *devnet.Process
	url    string
	// sender is alice on kestrel, and receiver is bob on osprey.
	sender   string
	receiver string
}

// createNetwork starts no process.
func createNetwork(t *testing.T, edits ...func(*devnet.Options)) *testNetwork {
	t.Helper()
	n := &testNetwork{t: t, Network: devnettest.Create(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GatewayCount = 1
		options.Relayers = map[string]int{devnet.HonestGroup: 1}
		for _, edit := range edits {
			edit(options)
		}
	})}
	n.server = append(n.ListProcesses(devnet.RoleGateway), n.ListProcesses(devnet.RoleExplorer)...)[0]
	n.url = "http://" + n.server.APIAddress
	n.sender = protocol.FormatAddress("kestrel", n.LoadAccount(t, "alice").Address())
	n.receiver = protocol.FormatAddress("osprey", n.LoadAccount(t, "bob").Address())
	return n
}

// startWithoutRelayers returns once the server is current.
func startWithoutRelayers(t *testing.T, edits ...func(*devnet.Options)) *testNetwork {
	t.Helper()
	n := createNetwork(t, edits...)
	n.startProcesses(devnet.RoleValidator, n.server.Role)
	require.NoError(t, n.WaitUntilReady(n.newContext()))
	return n
}

func (n *testNetwork) newContext() context.Context {
	ctx, cancel := context.WithTimeout(n.t.Context(), testTimeout)
	n.t.Cleanup(cancel)
	return ctx
}

func (n *testNetwork) startProcesses(roles ...devnet.Role) {
	n.t.Helper()
	for _, role := range roles {
		for _, process := range n.ListProcesses(role) {
			require.NoError(n.t, process.Start())
		}
	}
}

func (n *testNetwork) killProcesses(processes ...*devnet.Process) {
	n.t.Helper()
	for _, process := range processes {
		require.NoError(n.t, process.Kill())
	}
}

// pauseProcesses leaves their connections open and unanswered until the test ends.
func (n *testNetwork) pauseProcesses(processes ...*devnet.Process) {
	n.t.Helper()
	for _, process := range processes {
		require.NoError(n.t, process.Signal(syscall.SIGSTOP))
	}
	n.t.Cleanup(func() { n.killProcesses(processes...) })
}

func fetchJSON[T any](t require.TestingT, url string, expectedStatusCode int) (document T) {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, expectedStatusCode, response.StatusCode)
	require.NoError(t, json.NewDecoder(response.Body).Decode(&document))
	return document
}

// waitForDocument returns the first document at path that passes checkDocument.
func waitForDocument[T any](n *testNetwork, path string, checkDocument func(*assert.CollectT, T)) (document T) {
	n.t.Helper()
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		document = fetchJSON[T](t, n.url+path, http.StatusOK)
		checkDocument(t, document)
	}, testTimeout, testPollInterval, path)
	return document
}

func (n *testNetwork) waitForDetail(id, pattern string) transactionResponse {
	n.t.Helper()
	return waitForDocument(n, "/api/transactions/"+id, func(t *assert.CollectT, transaction transactionResponse) {
		assert.Regexp(t, pattern, transaction.Detail)
	})
}

// newTransfer pays 1,500,000 uusd from alice to bob with a fee of 30.
func (n *testNetwork) newTransfer(memo string) *protocol.Transfer {
	return &protocol.Transfer{
		Payment: protocol.Payment{
			Receiver: n.LoadAccount(n.t, "bob").Address(), Denom: "uusd",
			Amount: protocol.NewAmount(1_500_000), Fee: protocol.NewAmount(30), Memo: memo,
		},
		TimeoutHeight: 100_000,
	}
}

// executeOperations returns the ID of the last of alice's operations, once kestrel has executed it.
func (n *testNetwork) executeOperations(operations ...protocol.Operation) string {
	n.t.Helper()
	return n.executeOnLedger(n.Kestrel, operations...)
}

func (n *testNetwork) executeOnLedger(ledger *client.Ledger, operations ...protocol.Operation) string {
	n.t.Helper()
	transactions := n.submitOperations(ledger, operations)
	return n.waitUntilSaved(ledger, transactions[len(transactions)-1]).ID.String()
}

// saveOperations submits operations to Kestrel in one request, and returns the status of each.
func (n *testNetwork) saveOperations(operations ...protocol.Operation) (statuses []*client.Status) {
	n.t.Helper()
	for _, signed := range n.submitOperations(n.Kestrel, operations) {
		statuses = append(statuses, n.waitUntilSaved(n.Kestrel, signed))
	}
	return statuses
}

func (n *testNetwork) submitOperations(ledger *client.Ledger, operations []protocol.Operation) []protocol.SignedTransaction {
	n.t.Helper()
	ctx := n.newContext()
	_, err := ledger.WaitForBlock(ctx, 0)
	require.NoError(n.t, err)
	key := n.LoadAccount(n.t, "alice")
	transactions := make([]protocol.SignedTransaction, len(operations))
	for index, operation := range operations {
		transactions[index], err = ledger.SignOperation(ctx, key, operation, 0)
		require.NoError(n.t, err)
	}
	rejections, err := ledger.Submit(ctx, transactions...)
	require.NoError(n.t, errors.Join(append(rejections, err)...))
	return transactions
}

func (n *testNetwork) waitUntilSaved(ledger *client.Ledger, signed protocol.SignedTransaction) *client.Status {
	n.t.Helper()
	status, err := ledger.SubmitAndWait(n.newContext(), signed, client.WaitOptions{Until: client.StateSaved})
	require.NoError(n.t, err)
	return status
}

// signUnsentTransfer returns the reference of a transaction that expires within seconds.
func (n *testNetwork) signUnsentTransfer() client.Reference {
	n.t.Helper()
	signed, err := n.Kestrel.SignOperation(n.newContext(), n.LoadAccount(n.t, "alice"), n.newTransfer("unsent"), time.Second)
	require.NoError(n.t, err)
	reference, err := client.NewReference(signed)
	require.NoError(n.t, err)
	return reference
}

func (n *testNetwork) saveExpiredTransfer() string {
	n.t.Helper()
	transfer := n.newTransfer("expired")
	transfer.TimeoutHeight = 1
	return n.executeOperations(transfer)
}

// saveNumberedTransfers uses the memos "order 0", "order 1" and so on.
func (n *testNetwork) saveNumberedTransfers(count int) {
	n.t.Helper()
	transfers := make([]protocol.Operation, count)
	for index := range transfers {
		transfers[index] = n.newTransfer(fmt.Sprint("order ", index))
	}
	n.executeOperations(transfers...)
}

func (n *testNetwork) openOrderedChannel() {
	n.t.Helper()
	n.executeOperations(&protocol.OpenChannel{Ordered: true, FeeDenom: "uusd", Fee: protocol.NewAmount(30)})
}

func (n *testNetwork) saveOnChannel(channelID uint64, denom string, timeoutHeight uint64) string {
	n.t.Helper()
	transfer := n.newTransfer("")
	transfer.ChannelID = channelID
	transfer.Denom = denom
	transfer.TimeoutHeight = timeoutHeight
	return n.executeOperations(transfer)
}

// executeGovernance executes operation on ledger. Its Sequence must be the ledger's next one.
func (n *testNetwork) executeGovernance(ledger *client.Ledger, operation *protocol.Governance) {
	n.t.Helper()
	operation.NetworkID = ledger.Identity().NetworkID
	var err error
	operation.ValidUntilHeight, err = ledger.GetProposalExpiry(n.t.Context(), time.Hour)
	require.NoError(n.t, err)
	for _, validator := range n.ListValidators(ledger.ID()) {
		key := devnettest.LoadKey(n.t, validator.KeyPath())
		operation.Approvals = append(operation.Approvals, operation.SignApproval(ledger.ID(), key))
	}
	n.executeOnLedger(ledger, operation)
}

func configureShortHistory(options *devnet.Options) {
	options.Ledgers[0].BlockInterval = 100 * time.Millisecond
	options.EditConfig = func(_ *devnet.Process, validator *config.Validator) {
		validator.HistoryRetention.Duration = 2 * time.Second
		validator.AllowHistoryLoss = true
	}
}

// waitUntilNextBlocksArePruned returns a height above kestrel's tip that its validator has pruned.
func (n *testNetwork) waitUntilNextBlocksArePruned() uint64 {
	n.t.Helper()
	tip, err := n.Kestrel.WaitForBlock(n.newContext(), 0)
	require.NoError(n.t, err)
	height := tip.Height() + 10
	require.Eventually(n.t, func() bool {
		// The validator's archive drops whole segments, and so keeps the block for longer than its API does.
		manifests := archive.NewReader(chain.Unwrap(n.Kestrel).BuildArchiveOptions()).ReadManifests(n.t.Context())
		return len(manifests) == 1 && len(manifests[0].Blocks) > 0 && manifests[0].Blocks[0].First > height
	}, testTimeout, testPollInterval)
	return height
}

// useExplorerCommand serves the page with `proofrelay explorer`.
func useExplorerCommand(options *devnet.Options) {
	options.GatewayCount = 0
	options.HasExplorer = true
}

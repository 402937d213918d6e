package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// gatewayDevnet is real processes whose wallet and relayer reach the validators through one gateway.
type gatewayDevnet struct {
	*devnettest.Network
	gateway *testGateway
	process *devnet.Process
	file    *client.Network
	// wallet is Kestrel, through only the gateway.
	wallet *client.Ledger
	alice  protocol.PrivateKey
}

func startGatewayDevnet(t *testing.T, version protocol.Version) *gatewayDevnet {
	d := &gatewayDevnet{Network: devnettest.Start(t, func(options *devnet.Options) {
		options.GatewayCount = 1
		options.RelayersUseGateways = true
		options.GenesisVersion = version
	})}
	var err error
	d.file, err = client.LoadNetwork(d.NetworkPath())
	require.NoError(t, err)
	url := d.file.Gateways[0]
	d.gateway = connectGateway(url, nil)
	d.process = d.ListProcesses(devnet.RoleGateway)[0]
	d.wallet = d.openWallet(t, url)
	d.alice = d.LoadAccount(t, "alice")
	d.gateway.waitForCoverage(newTestContext(t), t, hasAllHistory)
	return d
}

func hasAllHistory(ledger *proofrelayv1.LedgerCoverage) bool {
	return ledger.GetCurrent() && len(ledger.GetRanges()) == 1 && ledger.GetRanges()[0].GetFirstHeight() == 1
}

func (d *gatewayDevnet) openWallet(t *testing.T, gatewayURL string) *client.Ledger {
	wallet, err := client.New(selectUpstreams(d.file, []string{gatewayURL}))
	require.NoError(t, err)
	t.Cleanup(wallet.Close)
	return wallet.Ledgers()[0]
}

// signTransfer returns a transfer of 1,000 uusd from alice to a new address.
func (d *gatewayDevnet) signTransfer(
	t *testing.T,
	request client.TransferRequest,
) (signed protocol.SignedTransaction, receiver string) {
	nonce := protocol.GenerateNonce()
	digest := protocol.HashBytes(nonce[:])
	request.Receiver = protocol.FormatAddress("osprey", protocol.Address(digest[:]))
	request.Denom = "uusd"
	request.Amount = protocol.NewAmount(1000)
	signed, err := d.wallet.SignTransfer(t.Context(), d.alice, request)
	require.NoError(t, err)
	return signed, request.Receiver
}

func (d *gatewayDevnet) completeTransfer(ctx context.Context, t *testing.T, wallet *client.Ledger) *client.Status {
	signed, _ := d.signTransfer(t, client.TransferRequest{})
	status, err := wallet.SubmitAndWait(ctx, signed, client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateAcknowledged, status.State)
	return status
}

func TestGatewayOnRealValidators(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	t.Run("one stream submits and proves each state", d.testStream)
	t.Run("one socket carries a whole wallet", d.testSocket)
	t.Run("rejection and expiry", d.testNonInclusion)
	t.Run("balance reads share requests", d.testBalanceCoalescing)
	t.Run("REST follows its description", d.testREST)
	t.Run("REST refuses bad input", d.testRESTErrors)
	t.Run("REST lists the denoms of the height that it names", d.testRESTLedgerHeight)
	t.Run("behind nginx", d.testNginx)
	t.Run("a statement spans the refund of a pruned block's transfer", func(t *testing.T) {
		require.NoError(t, d.refundLostBatch(t)(deriveAddress(1)))
	})
	t.Run("a wallet waits through a kill and a wiped disk", d.testWipedDisk)
	t.Run("validator set change", d.testSetChange)
}

func (d *gatewayDevnet) testStream(t *testing.T) {
	relayer := d.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Stop())
	signed, _ := d.signTransfer(t, client.TransferRequest{})
	stream := d.gateway.openStream(newTestContext(t), t, &proofrelayv1.WatchTransactionRequest{
		Transaction: signed, KnownState: proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING,
	})
	requireOutcome := func(state string, expected lightclient.Outcome) {
		proven := verifyTransferProof(t, d.file, requireNextState(t, stream, state).GetProof())
		require.Equal(t, signed.ID(), proven.Transaction.ID)
		require.Equal(t, expected, proven.Outcome)
	}
	requireOutcome("SAVED", lightclient.OutcomeIncluded)
	require.True(t, stream.Receive())
	require.Zero(t, stream.Msg().GetState(), "without a relayer, only heartbeats follow")
	require.NoError(t, relayer.Start())
	requireOutcome("CREDITED", lightclient.OutcomeCredited)
	requireOutcome("ACKNOWLEDGED", lightclient.OutcomeAcknowledged)
	require.NoError(t, readStreamEnd(t, stream))
}

// testNonInclusion goes through a second gateway, so that both forward rejections and statements.
func (d *gatewayDevnet) testNonInclusion(t *testing.T) {
	ctx := newTestContext(t)
	downstream := startGateway(t, Options{Network: d.file, Upstreams: []string{d.gateway.url}})
	downstream.waitForCoverage(ctx, t, hasAllHistory)
	invalid, _ := d.signTransfer(t, client.TransferRequest{ChannelID: 99})
	stream := downstream.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Transaction: invalid})
	require.EqualValues(t, protocol.CodeUnknownChannel, requireNextState(t, stream, "REJECTED").GetRejection().GetCode())

	unsent, _ := d.signTransfer(t, client.TransferRequest{PaymentRequest: client.PaymentRequest{Validity: time.Second}})
	reference, err := client.NewReference(unsent)
	require.NoError(t, err)
	stream = downstream.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{
		Id: reference.ID.String(), ValidUntilHeight: reference.ValidUntilHeight,
		KnownState: proofrelayv1.TransactionState_TRANSACTION_STATE_UNKNOWN,
	})
	require.Len(t, requireNextState(t, stream, "NOT_INCLUDED").GetStatements(), 2)
	status, err := d.openWallet(t, downstream.url).GetStatus(ctx, reference)
	require.NoError(t, err)
	require.Equal(t, client.StateNotIncluded, status.State)
}

func (d *gatewayDevnet) testBalanceCoalescing(t *testing.T) {
	const readCount = 400
	var readers errgroup.Group
	for index := range uint64(readCount) {
		readers.Go(func() error {
			_, err := d.wallet.GetBalances(t.Context(), deriveAddress(index))
			return err
		})
	}
	require.NoError(t, readers.Wait())
	response, err := http.Get("http://" + d.process.MetricsAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := regexp.MustCompile(`upstream_queries_total\{ledger="kestrel",method="GetBalances"\} (\d+)`).FindSubmatch(metrics)
	requestCount, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	require.Less(t, requestCount, readCount/2)
}

func (d *gatewayDevnet) testWipedDisk(t *testing.T) {
	ctx := newTestContext(t)
	earlier := d.completeTransfer(ctx, t, d.wallet)
	readStatement := func() string {
		page, err := d.gateway.GetStatement(ctx, connect.NewRequest(&proofrelayv1.GetStatementRequest{
			Address: protocol.FormatAddress(
				"kestrel",
				d.alice.PublicKey().Address(),
			),
			FirstHeight: 1,
			LastHeight:  earlier.Settled.Height,
		}))
		require.NoError(t, err)
		for _, row := range page.Msg.GetRows() {
			row.TimeMs = 0 // Validators hold different votes for one block.
		}
		return page.Msg.String()
	}
	expected := readStatement()
	require.Contains(t, expected, earlier.ID.String())

	signed, _ := d.signTransfer(t, client.TransferRequest{})
	wipeGateway := sync.OnceFunc(func() {
		require.NoError(t, d.process.Kill())
		require.NoError(t, os.RemoveAll(d.process.DataDirectory()))
		require.NoError(t, d.process.Start())
	})
	status, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{OnProgress: func(*client.Status) { wipeGateway() }})
	require.NoError(t, err)
	require.Equal(t, client.StateAcknowledged, status.State)
	d.gateway.waitForCoverage(ctx, t, hasAllHistory)
	require.Equal(t, expected, readStatement())
}

// testSetChange covers a gateway that sees the change and one that starts after it.
func (d *gatewayDevnet) testSetChange(t *testing.T) {
	ctx := newTestContext(t)
	governance := &protocol.Governance{
		NetworkID:  d.file.NetworkID,
		Action:     protocol.ActionUpdateValidators,
		Validators: slices.Clone(d.file.Ledgers[0].Validators),
	}
	var err error
	governance.ValidUntilHeight, err = d.wallet.GetProposalExpiry(ctx, time.Hour)
	require.NoError(t, err)
	for index := range governance.Validators {
		governance.Validators[index].Power++
	}
	for _, process := range d.ListValidators("kestrel") {
		key := devnettest.LoadKey(t, process.KeyPath())
		approval := protocol.Approval{PublicKey: key.PublicKey(), Signature: key.Sign(governance.GetApprovalBytes("kestrel"))}
		governance.Approvals = append(governance.Approvals, approval)
	}
	signed, err := d.wallet.SignOperation(ctx, d.alice, governance, 0)
	require.NoError(t, err)
	status, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{})
	require.NoError(t, err)
	_, err = d.wallet.WaitForBlock(ctx, status.Included.Height+3)
	require.NoError(t, err)

	for _, g := range []*testGateway{d.gateway, startGateway(t, Options{Network: d.file})} {
		g.waitForCoverage(ctx, t, hasAllHistory)
		changes, err := g.getKestrelService().ListValidatorSetChanges(
			ctx,
			connect.NewRequest(new(proofrelayv1.ListValidatorSetChangesRequest)),
		)
		require.NoError(t, err)
		require.Len(t, changes.Msg.GetHeaders(), 1)
		d.completeTransfer(ctx, t, d.openWallet(t, g.url))
	}
}

func TestGatewayFollowsAVersion1NetworkThroughItsUpgrade(t *testing.T) {
	d := startGatewayDevnet(t, protocol.Version1)
	ctx := newTestContext(t)
	before := d.completeTransfer(ctx, t, d.wallet)
	oldFile := *d.file
	oldFile.Version = 1
	oldFile.NetworkID = protocol.Hash{}
	oldFile.GenesisVersion = 0
	directory := t.TempDir()
	early := startGateway(t, Options{Network: &oldFile, Directory: directory})
	early.waitForCoverage(ctx, t, hasAllHistory)
	early.stop()
	require.NoError(t, d.UpgradeProtocol(ctx))
	// The wallet must sign for a version 2 tip, which the gateway may get a moment after the validators.
	tip, err := d.Kestrel.GetTip(ctx)
	require.NoError(t, err)
	_, err = d.wallet.WaitForBlock(ctx, tip.Height())
	require.NoError(t, err)
	after := d.completeTransfer(ctx, t, d.wallet)

	late := startGateway(t, Options{Network: d.file, Directory: directory})
	late.waitForCoverage(ctx, t, hasAllHistory)
	wallet := d.openWallet(t, late.url)
	status, err := wallet.GetStatus(ctx, client.Reference{ID: before.ID})
	require.NoError(t, err)
	require.Equal(t, before.Settled.Height, status.Settled.Height)
	_, err = wallet.GetProof(ctx, client.Reference{ID: after.ID})
	require.NoError(t, err)
}

func TestRESTKeepsTheVersionOfEachBlockAfterTwoUpgrades(t *testing.T) {
	d := startGatewayDevnet(t, protocol.Version2)
	ctx := newTestContext(t)
	require.NoError(t, d.UpgradeLedger(ctx, d.wallet))
	tip, err := d.wallet.GetTip(ctx)
	require.NoError(t, err)
	d.gateway.waitForCoverage(ctx, t, hasKestrelHeights(1, tip.Height()))
	rest := newRESTClient(t, d.gateway.url)
	var versions []string
	for height := range tip.Height() {
		versions = append(versions, fmt.Sprint(rest.getObject(http.StatusOK, "/v1/ledgers/kestrel/blocks/%d", height+1)["protocol_version"]))
	}
	require.Equal(t, []string{"2", "3", "4"}, slices.Compact(versions))
}

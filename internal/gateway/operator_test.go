package gateway

import (
	"bytes"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnlyANewlyAcceptedTransactionIsForwarded(t *testing.T) {
	d := &gatewayDevnet{Network: devnettest.Start(t, func(options *devnet.Options) {
		options.GatewayCount = 2
	})}
	ctx := newTestContext(t)
	var err error
	d.file, err = client.LoadNetwork(d.NetworkPath())
	require.NoError(t, err)
	d.wallet = d.openWallet(t, d.file.Gateways[0])
	d.alice = d.LoadAccount(t, "alice")
	for _, url := range d.file.Gateways {
		connectGateway(url, nil).waitForCoverage(ctx, t, hasAllHistory)
	}
	const ownURL = "http://127.0.0.1:1" // A gateway never calls its own operator.
	key := protocol.GeneratePrivateKey()
	d.file.Gateways = append(d.file.Gateways, ownURL)
	d.file.GatewayKeys = append(d.file.GatewayKeys, client.GatewayKey{URL: ownURL, PublicKey: key.PublicKey()})
	registry := telemetry.NewRegistry()
	g := startGateway(t, Options{Network: d.file, OperatorKey: &key, Registry: registry})
	g.waitForCoverage(ctx, t, hasAllHistory)
	// Without a relayer, the watch of a transfer outlasts its receipt.
	for _, relayer := range d.ListProcesses(devnet.RoleRelayer) {
		require.NoError(t, relayer.Stop())
	}

	valid, _ := d.signTransfer(t, client.TransferRequest{})
	rejected, _ := d.signTransfer(t, client.TransferRequest{ChannelID: 99})
	forged := slices.Clone(valid)
	forged[len(forged)-protocol.SignatureSize]++
	challenge := bytes.Repeat([]byte{7}, trust.ChallengeSize)
	socket := g.openSocket(t, "")
	for _, invalid := range [][]byte{forged, rejected} {
		socket.sendWatch(1, &proofrelayv1.WatchTransactionRequest{Transaction: invalid, Challenge: challenge})
		require.Equal(t, "REJECTED", describeResponse(socket.readResponse()))
	}
	socket.sendWatch(1, &proofrelayv1.WatchTransactionRequest{Transaction: valid, Challenge: challenge[1:]})
	require.Equal(t, connect.CodeInvalidArgument.String(), describeResponse(socket.readResponse()))
	for requestID := range uint32(3) {
		socket.sendWatch(1+requestID, &proofrelayv1.WatchTransactionRequest{Transaction: valid, Challenge: challenge})
	}
	var receipt *proofrelayv1.SubmissionReceipt
	for receipt == nil {
		receipt = socket.readResponse().GetUpdate().GetReceipt()
	}

	// A batch of one submission has its leaf as the root.
	root := trust.HashSubmission(&proofrelayv1.ForwardedSubmission{LedgerId: "kestrel", Transaction: valid, Challenge: challenge})
	operatorIndexes, err := d.file.MapOperatorKeys()
	require.NoError(t, err)
	signer, isValid := trust.BatchIdentity{NetworkID: d.file.NetworkID, Root: root}.VerifyConfirmation(receipt.GetConfirmations()[0], operatorIndexes)
	require.True(t, isValid)
	require.NotEqual(t, operatorIndexes[key.PublicKey()], signer.Index)
	families, err := registry.Gather()
	require.NoError(t, err)
	var forwardedCount float64
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "proofrelay_gateway_receipts_total" {
				forwardedCount += metric.GetCounter().GetValue()
			}
		}
	}
	require.EqualValues(t, 1, forwardedCount)
}

func TestOperatorKeyNeedsIndependentUpstreams(t *testing.T) {
	key := protocol.GeneratePrivateKey()
	network := &client.Network{
		Gateways: []string{"https://a1 https://a2", "https://b1 https://b2", "https://c"},
		GatewayKeys: []client.GatewayKey{
			{URL: "https://a1", PublicKey: key.PublicKey()},
			{URL: "https://b1", PublicKey: protocol.GeneratePrivateKey().PublicKey()},
		},
	}
	checkUpstreams := func(upstreams ...string) error {
		_, err := newOperator(Options{Network: network, OperatorKey: &key, Upstreams: upstreams})
		return err
	}
	require.NoError(t, checkUpstreams())
	require.NoError(t, checkUpstreams("https://a2"))
	require.NoError(t, checkUpstreams("https://b1", "https://c"))
	require.ErrorContains(t, checkUpstreams("https://b1", "https://b2"), "operator-key needs upstreams")
	key = protocol.GeneratePrivateKey()
	require.ErrorContains(t, checkUpstreams(), "lists for no URL")
}

package gateway

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// smallBlocks has transfers 2h-2 and 2h-1 in block h.
var smallBlocks = syntheticShape{batchesPerBlock: 1, packetsPerBatch: 2}

func verifyTransferProof(t testing.TB, network *client.Network, encoded []byte) *lightclient.ProvenTransfer {
	newVerifier := func(ledger client.LedgerConfig) lightclient.HeaderVerifier {
		identity := protocol.LedgerIdentity{
			NetworkID:      network.NetworkID,
			LedgerID:       ledger.ID,
			GenesisVersion: network.GenesisVersion,
		}
		return func(encoded []byte) (*lightclient.Header, error) {
			header, err := lightclient.DecodeHeader(encoded)
			require.NoError(t, err)
			return header, header.Verify(identity, ledger.Validators)
		}
	}
	proof, err := lightclient.DecodeTransferProof(encoded)
	require.NoError(t, err)
	proven, err := proof.Verify(
		lightclient.HeaderVerifiers{Source: newVerifier(network.Ledgers[0]), Destination: newVerifier(network.Ledgers[1])},
	)
	require.NoError(t, err)
	return proven
}

func (g *testGateway) findTransfer(t testing.TB, transferIndex uint64) *proofrelayv1.GetTransferProofResponse {
	query := &proofrelayv1.GetTransferProofRequest{Id: deriveTransferID(transferIndex).String()}
	response, err := g.GetTransferProof(t.Context(), connect.NewRequest(query))
	require.NoError(t, err)
	return response.Msg
}

type updateStream = connect.ServerStreamForClient[proofrelayv1.WatchTransactionResponse]

func (g *testGateway) openStream(
	ctx context.Context,
	t *testing.T,
	query *proofrelayv1.WatchTransactionRequest,
) *updateStream {
	query.LedgerId = "kestrel"
	stream, err := g.WatchTransaction(ctx, connect.NewRequest(query))
	require.NoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	return stream
}

// requireNextState skips heartbeats.
func requireNextState(t *testing.T, stream *updateStream, expected string) *proofrelayv1.WatchTransactionResponse {
	t.Helper()
	for stream.Receive() {
		if state := stream.Msg().GetState(); state != proofrelayv1.TransactionState_TRANSACTION_STATE_UNSPECIFIED {
			require.Equal(t, "TRANSACTION_STATE_"+expected, state.String(), "rejection: %v", stream.Msg().GetRejection())
			return stream.Msg()
		}
	}
	require.FailNow(t, "the stream ended", "expected %s, error: %v", expected, stream.Err())
	return nil
}

// readStreamEnd requires that only heartbeats remain, and returns the stream's error.
func readStreamEnd(t *testing.T, stream *updateStream) error {
	for stream.Receive() {
		require.Zero(t, stream.Msg().GetState())
	}
	return stream.Err()
}

func TestGatewayPushesProofsPastPausedAndLyingValidators(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, smallBlocks, 100)
	network.faults[0].isPaused.Store(true)
	network.faults[1].corruptsEvents.Store(true)
	g := startGateway(t, Options{Network: network.file})
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 100}))
	for transferIndex := range uint64(198) {
		proven := verifyTransferProof(t, network.file, g.findTransfer(t, transferIndex).GetStatus().GetProof())
		require.Equal(t, transferIndex, proven.Packet.Sequence)
		require.Equal(t, lightclient.OutcomeAcknowledged, proven.Outcome)
	}

	id := deriveTransferID(199).String()
	fresh := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: id})
	credited := requireNextState(t, fresh, "CREDITED")
	require.Equal(t, lightclient.OutcomeCredited, verifyTransferProof(t, network.file, credited.GetProof()).Outcome)
	resumed := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: id, KnownState: credited.GetState()})
	network.setHeights(1, 101)
	for _, stream := range []*updateStream{fresh, resumed} {
		requireNextState(t, stream, "ACKNOWLEDGED")
		require.NoError(t, readStreamEnd(t, stream))
	}
	late := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: id})
	requireNextState(t, late, "CREDITED")
	requireNextState(t, late, "ACKNOWLEDGED")
	lateUntilCredited := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: id, Until: credited.GetState()})
	require.Equal(t, credited.GetProof(), requireNextState(t, lateUntilCredited, "CREDITED").GetProof())
	require.NoError(t, readStreamEnd(t, lateUntilCredited))
}

func TestGatewayIsNotReadyBeforeItsFirstBlock(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, smallBlocks, 0)
	g := startGateway(t, Options{Network: network.file})
	getReadiness := func() (statusCode int, reason string) {
		response, err := http.Get(g.url + "/readyz")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(body)
	}
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool {
		statusCode, reason := getReadiness()
		require.Equal(t, http.StatusServiceUnavailable, statusCode)
		return strings.Count(reason, "has no block") == 2
	}))

	network.setHeights(1, 1)
	require.NoError(t, poll.WaitUntil(ctx, time.Millisecond, func() bool {
		statusCode, _ := getReadiness()
		return statusCode == http.StatusOK
	}))
	response, err := g.GetTips(ctx, connect.NewRequest(&proofrelayv1.GetTipsRequest{OmitProofs: true}))
	require.NoError(t, err)
	require.Len(t, response.Msg.GetTips(), 2)
}

func TestGatewayThatIsCutOffEndsItsStreamsAndLaterFillsTheGap(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, smallBlocks, 3)
	g := startGateway(t, Options{Network: network.file})
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 3}))
	stream := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: deriveTransferID(50).String()})
	requireNextState(t, stream, "UNKNOWN")
	setPaused := func(isPaused bool) {
		for index := range network.faults {
			network.faults[index].isPaused.Store(isPaused)
		}
	}

	setPaused(true)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(readStreamEnd(t, stream)))
	_, err := g.getKestrelService().GetHeader(ctx, connect.NewRequest(new(proofrelayv1.GetHeaderRequest)))
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.NotEmpty(t, g.findTransfer(t, 0).GetStatus().GetProof(), "a proof stays true")

	network.setHeights(1, 90)
	setPaused(false)
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 90}))
}

func TestRestartOnAPrunedNetworkKeepsHistoryAndReportsTheGap(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, smallBlocks, 10)
	options := Options{Network: network.file, Directory: t.TempDir()}
	g := startGateway(t, options)
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 10}))
	g.stop()

	network.setHeights(155, 200)
	g = startGateway(t, options)
	hasBothRanges := isCurrentWith(eventlog.HeightRange{First: 1, Last: 10}, eventlog.HeightRange{First: 155, Last: 200})
	g.waitForCoverage(ctx, t, hasBothRanges)
	require.NotEmpty(t, g.findTransfer(t, 0).GetStatus().GetProof())
	missing := g.findTransfer(t, 100)
	require.Equal(t, proofrelayv1.TransactionState_TRANSACTION_STATE_UNKNOWN, missing.GetStatus().GetState())
	require.True(t, hasBothRanges(missing.GetCoverage()[0]))

	query := &proofrelayv1.GetStatementRequest{Address: protocol.FormatAddress("kestrel", protocol.Address{})}
	var page *connect.Response[proofrelayv1.GetStatementResponse]
	var err error
	isAnswered := func() bool {
		page, err = g.GetStatement(ctx, connect.NewRequest(query))
		return connect.CodeOf(err) != connect.CodeUnavailable
	}
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, isAnswered))
	require.NoError(t, err)
	require.EqualValues(t, 156, page.Msg.GetFirstHeight(), "block 155 settles a batch of a pruned block")
	query.FirstHeight = 1
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, isAnswered))
	require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(err))

	// A gateway that follows this one also gets the blocks that no validator has.
	startGateway(t, Options{Network: network.file, Upstreams: []string{g.url}}).waitForCoverage(ctx, t, hasBothRanges)
}

// The synthetic blocks are a second apart, and the gateway's clock is far ahead of them.
func TestRetentionFollowsTheLedgersTimeIfTheClockIsAhead(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	options := Options{Network: startFakeNetwork(t, smallBlocks, 10).file, Directory: t.TempDir()}
	g := startGateway(t, options)
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 10}))
	g.stop()
	options.Retention = 3 * time.Second
	g = startGateway(t, options)
	// Block 6 is the first that has not expired, and Kestrel's settles a batch of block 5. Osprey's block 5 delivers that.
	g.waitForCoverage(ctx, t, func(ledger *proofrelayv1.LedgerCoverage) bool {
		return isCurrentWith(eventlog.HeightRange{First: map[string]uint64{"kestrel": 5, "osprey": 4}[ledger.GetLedgerId()], Last: 10})(ledger)
	})
	require.NotEmpty(t, g.findTransfer(t, 5*uint64(smallBlocks.batchesPerBlock*smallBlocks.packetsPerBatch)).GetStatus().GetProof())
	require.Empty(t, g.findTransfer(t, 0).GetStatus().GetProof())
}

func TestUpstreamsOfOneOperatorCountOnce(t *testing.T) {
	t.Parallel()
	network := &client.Network{Gateways: []string{"https://a1.example https://a2.example", "https://b.example"}}
	upstreams := []string{"https://a1.example", "https://c.example", "https://A2.example/", "https://b.example", "https://d.example"}
	expected := [][]string{{"https://a1.example", "https://A2.example/"}, {"https://c.example"}, {"https://b.example"}, {"https://d.example"}}
	require.Equal(t, expected, selectUpstreams(network, upstreams).ListGatewayOperators())
}

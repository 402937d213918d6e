package gateway

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestGatewayThatIsCutOffServesOnlyPastProofs(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, smallBlocks, 5)
	options := Options{Network: network.file, Directory: t.TempDir()}
	g := startGateway(t, options)
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 5}))
	for index := range network.faults {
		network.faults[index].isPaused.Store(true)
	}
	requireOnlyPastProofs := func() {
		g.waitForCoverage(ctx, t, func(ledger *proofrelayv1.LedgerCoverage) bool { return !ledger.GetCurrent() })
		service := g.getKestrelService()
		encoded, err := service.GetHeader(ctx, connect.NewRequest(&proofrelayv1.GetHeaderRequest{Height: 4}))
		require.NoError(t, err)
		header, err := lightclient.DecodeHeader(encoded.Msg.GetHeader())
		require.NoError(t, err)
		blocks, err := service.GetBlockEvents(ctx, connect.NewRequest(&proofrelayv1.GetBlockEventsRequest{FirstHeight: 2}))
		require.NoError(t, err)
		require.Len(t, blocks.Msg.GetBlocks(), 4)
		found, err := service.GetTransaction(ctx, connect.NewRequest(&proofrelayv1.GetTransactionRequest{Id: deriveTransferID(0).String()}))
		require.NoError(t, err)
		require.NotNil(t, found.Msg.GetBlock())
		for _, query := range []*proofrelayv1.GetStatementRequest{{LastHeight: 2}, {EndTimeMs: header.Time().UnixMilli()}} {
			query.Address = protocol.FormatAddress("kestrel", deriveAddress(0))
			page, err := g.GetStatement(ctx, connect.NewRequest(query))
			require.NoError(t, err)
			require.EqualValues(t, 2, page.Msg.GetLastHeight())
		}

		_, err = service.GetHeader(ctx, connect.NewRequest(new(proofrelayv1.GetHeaderRequest)))
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
		_, err = service.GetBlockEvents(ctx, connect.NewRequest(&proofrelayv1.GetBlockEventsRequest{FirstHeight: 6}))
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
		_, err = service.GetTransaction(ctx, connect.NewRequest(&proofrelayv1.GetTransactionRequest{Id: protocol.Hash{1}.String()}))
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	}
	requireOnlyPastProofs()
	g.stop()
	g = startGateway(t, options)
	requireOnlyPastProofs()
}

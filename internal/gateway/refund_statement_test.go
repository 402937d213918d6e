package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// startPrunedProxy forwards to the gateway at targetURL, but refuses the queries of Kestrel's blocks that isPruned selects,
// and removes those blocks from the archive's manifest.
func startPrunedProxy(t *testing.T, targetURL string, isPruned func(*proofrelayv1.GetBlockEventsRequest) bool) string {
	return startInterceptingProxy(t, targetURL, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/kestrel/archive/"+layout.ManifestName {
			servePrunedManifest(writer, request, targetURL, isPruned)
			return true
		}
		if request.URL.Path != "/kestrel"+proofrelayv1connect.LedgerServiceGetBlockEventsProcedure {
			return false
		}
		var query proofrelayv1.GetBlockEventsRequest
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if proto.Unmarshal(body, &query) == nil && !isPruned(&query) {
			return false
		}
		_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeOutOfRange, errors.New("pruned")))
		return true
	})
}

func servePrunedManifest(writer http.ResponseWriter, request *http.Request, targetURL string, isPruned func(*proofrelayv1.GetBlockEventsRequest) bool) {
	var manifest layout.Manifest
	source := archive.NewHTTPSource(targetURL+"/kestrel"+archive.EndpointPath, http.DefaultClient)
	if encoded, err := source.ReadRange(request.Context(), layout.ManifestName, 0, layout.MaxJSONSize); err != nil || json.Unmarshal(encoded, &manifest) != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	var kept eventlog.Ranges
	for _, heights := range manifest.Blocks {
		for height := heights.First; height <= heights.Last; height++ {
			if !isPruned(&proofrelayv1.GetBlockEventsRequest{FirstHeight: height, MaxBlocks: 1}) {
				kept = kept.Union(eventlog.HeightRange{First: height, Last: height})
			}
		}
	}
	manifest.Blocks = layout.Heights(kept)
	serveManifest(writer, request, &manifest)
}

func hasKestrelHeights(firstHeight, lastHeight uint64) func(*proofrelayv1.LedgerCoverage) bool {
	return func(ledger *proofrelayv1.LedgerCoverage) bool {
		return ledger.GetLedgerId() != "kestrel" || slices.ContainsFunc(ledger.GetRanges(), func(heights *proofrelayv1.HeightRange) bool {
			return heights.GetFirstHeight() <= firstHeight && lastHeight <= heights.GetLastHeight()
		})
	}
}

// refundLostBatch refunds alice a batch that no upstream of a new gateway has. It returns a function that requests an account's
// statement across that refund from the gateway.
func (d *gatewayDevnet) refundLostBatch(t *testing.T) (queryStatement func(protocol.Address) error) {
	ctx := newTestContext(t)
	relayer := d.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Stop())
	destinationTip, err := d.wallet.Counterparty().WaitForBlock(ctx, 0)
	require.NoError(t, err)
	timeoutHeight := destinationTip.Height() + 10
	signed, _ := d.signTransfer(t, client.TransferRequest{TimeoutHeight: timeoutHeight})
	saved, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	_, err = d.wallet.Counterparty().WaitForBlock(ctx, timeoutHeight)
	require.NoError(t, err)
	require.NoError(t, relayer.Start())
	refunded, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateRefunded, refunded.State)

	// The only upstream has neither the saving block nor a copy of its batch.
	firstHeight := saved.Included.Height + 1
	upstreamURL := startPrunedProxy(t, d.gateway.url, func(query *proofrelayv1.GetBlockEventsRequest) bool {
		return query.GetFirstHeight() < firstHeight
	})
	g := startGateway(t, Options{Network: d.file, Upstreams: []string{upstreamURL}})
	g.waitForCoverage(ctx, t, hasKestrelHeights(firstHeight, refunded.Settled.Height))
	return func(address protocol.Address) (err error) {
		query := &proofrelayv1.GetStatementRequest{
			Address: protocol.FormatAddress("kestrel", address), FirstHeight: firstHeight, LastHeight: refunded.Settled.Height,
		}
		require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool {
			_, err = g.GetStatement(ctx, connect.NewRequest(query))
			return connect.CodeOf(err) != connect.CodeUnavailable
		}))
		return err
	}
}

func TestEmptyAccountHasAStatementAcrossAnUnknownRefund(t *testing.T) {
	t.Parallel()
	d := startGatewayDevnet(t, protocol.Version3)
	queryStatement := d.refundLostBatch(t)
	require.NoError(t, queryStatement(deriveAddress(1)))
	require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(queryStatement(d.alice.Address())))
}

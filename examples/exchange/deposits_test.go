package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// startPrunedProxy returns the URL of a proxy that serves validator without its blocks below firstHeight.
func startPrunedProxy(t *testing.T, validator *client.Endpoint, firstHeight uint64) string {
	target, err := url.Parse(validator.URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	routes := http.NewServeMux()
	routes.Handle("/", proxy)
	const eventsPath = proofrelayv1connect.LedgerServiceGetBlockEventsProcedure
	routes.Handle(eventsPath, connect.NewUnaryHandler(eventsPath,
		func(ctx context.Context, request *connect.Request[proofrelayv1.GetBlockEventsRequest]) (*connect.Response[proofrelayv1.GetBlockEventsResponse], error) {
			if request.Msg.GetFirstHeight() < firstHeight {
				return nil, connect.NewError(connect.CodeOutOfRange, errors.New("height is pruned"))
			}
			response, err := validator.BlockService.GetBlockEvents(ctx, connect.NewRequest(request.Msg))
			if err != nil {
				return nil, err
			}
			return connect.NewResponse(response.Msg), nil
		}))
	const statusPath = proofrelayv1connect.LedgerServiceGetStatusProcedure
	routes.Handle(statusPath, connect.NewUnaryHandler(statusPath,
		func(context.Context, *connect.Request[proofrelayv1.GetStatusRequest]) (*connect.Response[proofrelayv1.GetStatusResponse], error) {
			return connect.NewResponse(&proofrelayv1.GetStatusResponse{Ready: true, EarliestHeight: firstHeight}), nil
		}))
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL
}

func (c *crashTest) connectToPrunedKestrel(firstHeight uint64) *client.Ledger {
	network, err := client.LoadNetwork(c.NetworkPath())
	require.NoError(c.t, err)
	network.Gateways = nil
	for index, validator := range c.Kestrel.ValidatorEndpoints() {
		network.Ledgers[0].Endpoints[index] = startPrunedProxy(c.t, validator, firstHeight)
	}
	sdk, err := client.New(network, client.WithHTTPClient(http.DefaultClient))
	require.NoError(c.t, err)
	return sdk.Ledgers()[0]
}

func TestOnlyANewDatabaseSkipsPrunedBlocks(t *testing.T) {
	c := startCrashTest(t, filepath.Join(t.TempDir(), "exchange.db"))
	firstHeight := c.waitForBlocks(c.Kestrel, time.Second)
	c.addDeposits(c.Kestrel)
	pruned := c.connectToPrunedKestrel(firstHeight)
	db, err := openDatabase(c.databasePath)
	require.NoError(t, err)
	defer db.Close()

	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	results := make(chan error, 1)
	go func() { results <- creditDeposits(ctx, db, pruned, c.hotWallet) }()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		contents, err := buildReport[*withdrawal](db)
		require.NoError(t, err)
		require.Equal(t, c.expectedCredits, contents.Credits)
		require.Equal(t, client.Cursor{Height: firstHeight}, contents.Start)
	}, time.Minute, 100*time.Millisecond)
	cancel()
	require.ErrorIs(t, <-results, context.Canceled)

	require.NoError(t, db.Update(func(tx store.Transaction) error { return cursors.Put(tx, depositCursorKey, client.Cursor{Height: 2}) }))
	require.ErrorIs(t, creditDeposits(c.ctx, db, pruned, c.hotWallet), client.ErrHistoryPruned)
}

func TestProcessesBehindAConnectionPoolCreditEachDepositOnce(t *testing.T) {
	const pageCount = 50
	pages := func(yield func(client.DepositPage, error) bool) {
		deposits := []client.Deposit{{Denom: "uusd", Amount: protocol.NewAmount(5000), Memo: "customer 7"}}
		for height := uint64(1); height <= pageCount; height++ {
			if !yield(client.DepositPage{Height: height, Deposits: deposits, Cursor: client.Cursor{Height: height + 1}}, nil) {
				return
			}
		}
	}
	location := startConnectionPool(t)
	databases := make([]database, 3)
	for index := range databases {
		var err error
		databases[index], err = openDatabase(location)
		require.NoError(t, err)
		defer databases[index].Close()
	}
	var group errgroup.Group
	for _, db := range databases {
		group.Go(func() error {
			_, err := storePages(db, 0, pages)
			return err
		})
	}
	require.NoError(t, group.Wait())
	contents, err := buildReport[*withdrawal](databases[0])
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(5000*pageCount), contents.Credits["uusd customer 7"])
}

func TestCursorOfAnOlderCopyDoesNotSkipDeposits(t *testing.T) {
	for _, copyCursor := range []client.Cursor{{}, {Height: 4}} {
		for _, failoverHeight := range []uint64{5, 6} {
			db, err := openDatabase(filepath.Join(t.TempDir(), "exchange.db"))
			require.NoError(t, err)
			defer db.Close()
			putCursor := func(cursor client.Cursor) {
				require.NoError(t, db.Update(func(tx store.Transaction) error { return cursors.Put(tx, depositCursorKey, cursor) }))
			}
			putCursor(client.Cursor{Height: 5})
			deposits := []client.Deposit{{Denom: "uusd", Amount: protocol.NewAmount(5000)}}
			_, err = storePages(db, 5, func(yield func(client.DepositPage, error) bool) {
				for height := uint64(5); height <= 6; height++ {
					if height == failoverHeight {
						putCursor(copyCursor)
					}
					if !yield(client.DepositPage{Height: height, Deposits: deposits, Cursor: client.Cursor{Height: height + 1}}, nil) {
						return
					}
				}
			})
			require.ErrorIs(t, err, store.ErrRolledBack)
			cursor, err := cursors.Read(db, depositCursorKey)
			require.NoError(t, err)
			require.Equal(t, copyCursor, cursor)
		}
	}
}

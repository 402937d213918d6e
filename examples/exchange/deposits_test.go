package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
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
	return startProxyWithRanges(t, validator, &proofrelayv1.HeightRange{FirstHeight: firstHeight, LastHeight: math.MaxUint64})
}

// startProxyWithRanges returns the URL of a proxy that serves only the blocks of validator in the ascending ranges.
func startProxyWithRanges(t *testing.T, validator *client.Endpoint, ranges ...*proofrelayv1.HeightRange) string {
	target, err := url.Parse(validator.URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	routes := http.NewServeMux()
	routes.Handle("/", proxy)
	const eventsPath = proofrelayv1connect.LedgerServiceGetBlockEventsProcedure
	routes.Handle(eventsPath, connect.NewUnaryHandler(eventsPath,
		func(ctx context.Context, request *connect.Request[proofrelayv1.GetBlockEventsRequest]) (*connect.Response[proofrelayv1.GetBlockEventsResponse], error) {
			height := request.Msg.GetFirstHeight()
			index := slices.IndexFunc(ranges, func(heights *proofrelayv1.HeightRange) bool { return height <= heights.GetLastHeight() })
			if height < ranges[index].GetFirstHeight() {
				return nil, connect.NewError(connect.CodeOutOfRange, errors.New("height is pruned"))
			}
			request.Msg.MaxBlocks = uint32(min(uint64(request.Msg.GetMaxBlocks()), ranges[index].GetLastHeight()-height+1))
			response, err := validator.BlockService.GetBlockEvents(ctx, connect.NewRequest(request.Msg))
			if err != nil {
				return nil, err
			}
			return connect.NewResponse(response.Msg), nil
		}))
	const statusPath = proofrelayv1connect.LedgerServiceGetStatusProcedure
	routes.Handle(statusPath, connect.NewUnaryHandler(statusPath,
		func(context.Context, *connect.Request[proofrelayv1.GetStatusRequest]) (*connect.Response[proofrelayv1.GetStatusResponse], error) {
			return connect.NewResponse(&proofrelayv1.GetStatusResponse{
				Ready: true, EarliestHeight: ranges[len(ranges)-1].GetFirstHeight(), RetainedRanges: ranges,
			}), nil
		}))
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL
}

func (c *crashTest) connectToPrunedKestrel(firstHeight uint64, earlierRanges ...*proofrelayv1.HeightRange) *client.Ledger {
	ranges := append(slices.Clip(earlierRanges), &proofrelayv1.HeightRange{FirstHeight: firstHeight, LastHeight: math.MaxUint64})
	network, err := client.LoadNetwork(c.NetworkPath())
	require.NoError(c.t, err)
	network.Gateways = nil
	for index, validator := range c.Kestrel.ValidatorEndpoints() {
		network.Ledgers[0].Endpoints[index] = startProxyWithRanges(c.t, validator, ranges...)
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
	db, err := openDatabase(c.databasePath, false)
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

func TestNewDatabaseReadsEveryRangeOfAHistoryWithGaps(t *testing.T) {
	c := startPayerTest(t)
	middle := &proofrelayv1.HeightRange{FirstHeight: c.waitForBlocks(c.Kestrel, time.Second) + 1}
	c.waitForBlocks(c.Kestrel, 0)
	c.addDeposits(c.Kestrel)
	middle.LastHeight = c.waitForDeposits()
	tip, err := c.Kestrel.WaitForBlock(c.ctx, middle.GetLastHeight()+5)
	require.NoError(t, err)
	c.addDeposits(c.Kestrel)
	lastDepositHeight := c.waitForDeposits()
	ledger := c.connectToPrunedKestrel(tip.Height(), &proofrelayv1.HeightRange{FirstHeight: 1, LastHeight: 2}, middle)
	db := c.createDatabase(nil).db

	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	results := make(chan error, 1)
	go func() { results <- creditDeposits(ctx, db, ledger, c.hotWallet) }()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		contents, err := buildReport[*withdrawal](db)
		require.NoError(t, err)
		require.Equal(t, c.expectedCredits, contents.Credits)
		require.Equal(t, map[string]uint64{"3": middle.GetFirstHeight() - 1, fmt.Sprint(middle.GetLastHeight() + 1): tip.Height() - 1}, contents.Gaps)
		require.Greater(t, contents.Cursor.Height, lastDepositHeight)
	}, time.Minute, 100*time.Millisecond)
	cancel()
	require.ErrorIs(t, <-results, context.Canceled)

	// A gap with a block that is newer than the database is never skipped.
	require.NoError(t, db.Update(func(tx store.Transaction) error {
		return cursors.PutAll(tx, map[string]client.Cursor{depositCursorKey: {Height: 3}, creationCursorKey: {Height: middle.GetFirstHeight() - 1}})
	}))
	require.ErrorIs(t, creditDeposits(c.ctx, db, ledger, c.hotWallet), client.ErrHistoryPruned)
}

func TestProcessesBehindAConnectionPoolCreditEachDepositOnce(t *testing.T) {
	const pageCount = 50
	pages := func(yield func(client.DepositPage, error) bool) {
		for height := uint64(1); height <= pageCount; height++ {
			deposits := []client.Deposit{{ID: fmt.Sprint(height), Denom: "uusd", Amount: protocol.NewAmount(5000), Memo: "customer 7"}}
			if !yield(client.DepositPage{Height: height, Deposits: deposits, Cursor: client.Cursor{Height: height + 1}}, nil) {
				return
			}
		}
	}
	location := startConnectionPool(t)
	databases := make([]database, 3)
	for index := range databases {
		var err error
		databases[index], err = openDatabase(location, false)
		require.NoError(t, err)
		defer databases[index].Close()
	}
	var group errgroup.Group
	for _, db := range databases {
		group.Go(func() error {
			return storePages(db, 0, pages)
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
			db, err := openDatabase(filepath.Join(t.TempDir(), "exchange.db"), false)
			require.NoError(t, err)
			defer db.Close()
			putCursor := func(cursor client.Cursor) {
				require.NoError(t, db.Update(func(tx store.Transaction) error { return cursors.Put(tx, depositCursorKey, cursor) }))
			}
			putCursor(client.Cursor{Height: 5})
			deposits := []client.Deposit{{ID: "kestrel:1", Denom: "uusd", Amount: protocol.NewAmount(5000)}}
			err = storePages(db, 5, func(yield func(client.DepositPage, error) bool) {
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

func TestLaterStartOfASecondProcessSkipsNoBlocks(t *testing.T) {
	db, err := openDatabase(filepath.Join(t.TempDir(), "exchange.db"), false)
	require.NoError(t, err)
	defer db.Close()
	for _, startHeight := range []uint64{3, 20} {
		require.NoError(t, storeUntilGap(db, 0, func(yield func(client.DepositPage, error) bool) {
			yield(client.DepositPage{Height: startHeight, Cursor: client.Cursor{Height: startHeight + 1}}, nil)
		}))
	}
	cursor, err := cursors.Read(db, depositCursorKey)
	require.NoError(t, err)
	require.Equal(t, client.Cursor{Height: 4}, cursor)
}

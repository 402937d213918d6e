package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"sync/atomic"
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
	routes.Handle("/archive/segments/", http.NotFoundHandler())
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

// connectToPrunedKestrel returns a ledger whose endpoints lack the blocks below firstHeight.
func (c *crashTest) connectToPrunedKestrel(firstHeight uint64, mirrors ...string) *client.Ledger {
	network, err := client.LoadNetwork(c.NetworkPath())
	require.NoError(c.t, err)
	network.Gateways, network.Ledgers[0].Archives = nil, mirrors
	for index, validator := range c.Kestrel.ValidatorEndpoints() {
		network.Ledgers[0].Endpoints[index] = startPrunedProxy(c.t, validator, firstHeight)
	}
	sdk, err := client.New(network, client.WithHTTPClient(http.DefaultClient))
	require.NoError(c.t, err)
	return sdk.Ledgers()[0]
}

// creditUntil runs creditDeposits until the report of db passes check.
func (c *crashTest) creditUntil(db store.Store, ledger *client.Ledger, firstHeight uint64, check func(*assert.CollectT, report[*withdrawal])) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	results := make(chan error, 1)
	go func() { results <- creditDeposits(ctx, db, ledger, c.hotWallet, firstHeight) }()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		contents, err := buildReport[*withdrawal](db)
		require.NoError(t, err)
		check(t, contents)
	}, time.Minute, 100*time.Millisecond)
	cancel()
	require.ErrorIs(c.t, <-results, context.Canceled)
}

func TestNewDatabaseWaitsForAMirrorAndSkipsNoBlock(t *testing.T) {
	c := startPayerTest(t)
	c.addDeposits(c.Kestrel)
	firstHeight := c.waitForDeposits() + 1
	target, err := url.Parse(c.Kestrel.ValidatorEndpoints()[0].URL)
	require.NoError(t, err)
	var refusalCount atomic.Int64
	var isRestored atomic.Bool
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isRestored.Load() {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
			return
		}
		refusalCount.Add(1)
		http.NotFound(writer, request)
	}))
	defer mirror.Close()
	ledger, db := c.connectToPrunedKestrel(firstHeight, mirror.URL+"/archive"), c.createDatabase(nil).db

	c.creditUntil(db, ledger, 1, func(t *assert.CollectT, _ report[*withdrawal]) { require.Greater(t, refusalCount.Load(), int64(6)) })
	cursor, err := cursors.Read(db, depositCursorKey)
	require.NoError(t, err)
	require.Zero(t, cursor)

	isRestored.Store(true)
	c.creditUntil(db, ledger, 1, func(t *assert.CollectT, contents report[*withdrawal]) {
		require.Equal(t, c.expectedCredits, contents.Credits)
		require.Zero(t, contents.Start)
	})
}

func TestOnlyAGivenHeightSkipsBlocks(t *testing.T) {
	c := startPayerTest(t)
	firstHeight := c.waitForBlocks(c.Kestrel, time.Second)
	c.addDeposits(c.Kestrel)
	ledger := c.connectToPrunedKestrel(firstHeight)
	c.creditUntil(c.createDatabase(nil).db, ledger, firstHeight, func(t *assert.CollectT, contents report[*withdrawal]) {
		require.Equal(t, c.expectedCredits, contents.Credits)
		require.Equal(t, client.Cursor{Height: firstHeight}, contents.Start)
	})

	db := c.createDatabase(nil).db
	require.NoError(t, db.Update(func(tx store.Transaction) error { return cursors.Put(tx, depositCursorKey, client.Cursor{Height: 2}) }))
	require.ErrorContains(t, creditDeposits(c.ctx, db, ledger, c.hotWallet, 1<<40), "is at height")
	c.creditUntil(db, ledger, firstHeight, func(t *assert.CollectT, contents report[*withdrawal]) {
		require.Equal(t, c.expectedCredits, contents.Credits)
		require.Equal(t, map[string]uint64{"2": firstHeight - 1}, contents.Gaps)
	})
}

// The database has credited only the second group of deposits, without their IDs, as release 0.3.0 did.
func TestUnreadRangesOfRelease030AreCreditedOnce(t *testing.T) {
	c := startPayerTest(t)
	var heights []uint64
	var earlierCredits, laterCredits map[string]protocol.Amount
	for index := range 3 {
		c.addDeposits(c.Kestrel)
		heights = append(heights, c.waitForDeposits())
		switch index {
		case 0:
			earlierCredits = maps.Clone(c.expectedCredits)
		case 1:
			laterCredits = maps.Clone(c.expectedCredits)
		}
	}
	db := c.createDatabase(nil).db
	for account, amount := range earlierCredits {
		laterCredits[account], _ = laterCredits[account].Sub(amount)
	}
	require.NoError(t, db.Update(func(tx store.Transaction) error {
		return errors.Join(credits.PutAll(tx, laterCredits), putRange(tx, pendingRanges, 1, heights[0]), cursors.PutAll(tx, map[string]client.Cursor{
			startCursorKey: {Height: heights[0] + 1}, depositCursorKey: {Height: heights[1] + 1}, creationCursorKey: {Height: heights[2] + 1},
		}))
	}))
	c.creditUntil(db, c.Kestrel, 1, func(t *assert.CollectT, contents report[*withdrawal]) {
		require.Empty(t, contents.Pending)
		require.Zero(t, contents.Start)
		require.Equal(t, c.expectedCredits, contents.Credits)
	})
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

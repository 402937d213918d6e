package main

import (
	"bytes"
	"context"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
)

// connectWithArchive returns a ledger of four validators that retain retained. One of them also retains archived, and fails
// the requests that shouldFail selects.
func (c *crashTest) connectWithArchive(shouldFail func(*http.Request) bool, retained, archived []*proofrelayv1.HeightRange) *client.Ledger {
	validator := c.Kestrel.ValidatorEndpoints()[0]
	target, err := url.Parse(startProxyWithRanges(c.t, validator, archived...))
	require.NoError(c.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	archive := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if shouldFail(request) {
			writer.WriteHeader(http.StatusInternalServerError)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	c.t.Cleanup(archive.Close)
	network, err := client.LoadNetwork(c.NetworkPath())
	require.NoError(c.t, err)
	network.Gateways, network.Ledgers[0].Endpoints = nil, []string{archive.URL}
	for range 3 {
		network.Ledgers[0].Endpoints = append(network.Ledgers[0].Endpoints, startProxyWithRanges(c.t, validator, retained...))
	}
	sdk, err := client.New(network, client.WithHTTPClient(http.DefaultClient))
	require.NoError(c.t, err)
	return sdk.Ledgers()[0]
}

// creditUntil runs creditDeposits until the report of db passes check.
func (c *crashTest) creditUntil(db store.Store, ledger *client.Ledger, check func(*assert.CollectT, report[*withdrawal])) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	results := make(chan error, 1)
	go func() { results <- creditDeposits(ctx, db, ledger, c.hotWallet) }()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		contents, err := buildReport[*withdrawal](db)
		require.NoError(t, err)
		check(t, contents)
	}, time.Minute, 100*time.Millisecond)
	cancel()
	require.ErrorIs(c.t, <-results, context.Canceled)
}

func TestArchiveThatAnswersOnlyProbesDelaysOnlyItsOwnBlocks(t *testing.T) {
	t.Parallel()
	for name, firstRanges := range map[string][]*proofrelayv1.HeightRange{"before the start": nil, "in a gap": {{FirstHeight: 1, LastHeight: 2}}} {
		t.Run(name, func(t *testing.T) {
			c := startPayerTest(t)
			c.waitForBlocks(c.Kestrel, time.Second)
			c.waitForBlocks(c.Kestrel, 0)
			c.addDeposits(c.Kestrel)
			recentHeight := c.waitForDeposits() + 1
			archivedCredits := maps.Clone(c.expectedCredits)
			c.waitForBlocks(c.Kestrel, time.Second)
			c.addDeposits(c.Kestrel)
			c.waitForDeposits()
			var isHealthy atomic.Bool
			ledger := c.connectWithArchive(func(request *http.Request) bool {
				return !isHealthy.Load() && strings.HasSuffix(request.URL.Path, "/GetBlockEvents") && readPageRequest(t, request).GetMaxBlocks() > 1
			}, append(firstRanges, &proofrelayv1.HeightRange{FirstHeight: recentHeight, LastHeight: math.MaxUint64}),
				[]*proofrelayv1.HeightRange{{FirstHeight: 1, LastHeight: math.MaxUint64}})
			db := c.createDatabase(nil).db

			c.creditUntil(db, ledger, func(t *assert.CollectT, contents report[*withdrawal]) {
				for account, expected := range c.expectedCredits {
					total, _ := contents.Credits[account].Add(archivedCredits[account])
					require.Equal(t, expected, total, account)
				}
				require.Len(t, contents.Pending, 1)
				require.Empty(t, contents.Gaps)
			})
			isHealthy.Store(true)
			c.creditUntil(db, ledger, func(t *assert.CollectT, contents report[*withdrawal]) {
				require.Empty(t, contents.Pending)
				require.Empty(t, contents.Gaps)
				require.Zero(t, contents.Start)
				require.Equal(t, c.expectedCredits, contents.Credits)
			})
		})
	}
}

// The SDK waits at least 40 s for the archive's page, so each step must end without that wait.
func TestHangingArchiveDelaysOnlyItsOwnBlocks(t *testing.T) {
	t.Parallel()
	for name, firstRanges := range map[string][]*proofrelayv1.HeightRange{"before the start": nil, "in a gap": {{FirstHeight: 1, LastHeight: 2}}} {
		t.Run(name, func(t *testing.T) {
			c := startPayerTest(t)
			c.waitForBlocks(c.Kestrel, time.Second)
			c.waitForBlocks(c.Kestrel, 0)
			c.addDeposits(c.Kestrel)
			recentHeight := c.waitForDeposits() + 1
			archivedCredits := maps.Clone(c.expectedCredits)
			c.waitForBlocks(c.Kestrel, time.Second)
			c.addDeposits(c.Kestrel)
			lastDepositHeight := c.waitForDeposits()
			var isHealthy atomic.Bool
			ledger := c.connectWithArchive(func(request *http.Request) bool {
				if isHealthy.Load() || !strings.HasSuffix(request.URL.Path, "/GetBlockEvents") || readPageRequest(t, request).GetMaxBlocks() == 1 {
					return false
				}
				<-request.Context().Done()
				return true
			}, append(firstRanges, &proofrelayv1.HeightRange{FirstHeight: recentHeight, LastHeight: math.MaxUint64}),
				[]*proofrelayv1.HeightRange{{FirstHeight: 1, LastHeight: math.MaxUint64}})
			db := c.createDatabase(nil).db

			start := time.Now()
			c.creditUntil(db, ledger, func(t *assert.CollectT, contents report[*withdrawal]) {
				require.Greater(t, contents.Cursor.Height, lastDepositHeight)
			})
			require.Less(t, time.Since(start), 40*time.Second, "the cursor waited for the archive")
			start = time.Now()
			c.creditUntil(db, ledger, func(t *assert.CollectT, contents report[*withdrawal]) {
				for account, expected := range c.expectedCredits {
					total, _ := contents.Credits[account].Add(archivedCredits[account])
					require.Equal(t, expected, total, account)
				}
				require.Empty(t, contents.Gaps)
			})
			require.Less(t, time.Since(start), 40*time.Second, "the validators' blocks waited for the archive")
			isHealthy.Store(true)
			c.creditUntil(db, ledger, func(t *assert.CollectT, contents report[*withdrawal]) {
				require.Empty(t, contents.Pending)
				require.Empty(t, contents.Gaps)
				require.Zero(t, contents.Start)
				require.Equal(t, c.expectedCredits, contents.Credits)
			})
		})
	}
}

func TestNewDatabaseReadsTheBlocksOfAFailedArchiveLater(t *testing.T) {
	for name, firstRanges := range map[string][]*proofrelayv1.HeightRange{"before the start": nil, "in a gap": {{FirstHeight: 1, LastHeight: 2}}} {
		t.Run(name, func(t *testing.T) {
			c := startPayerTest(t)
			archiveHeight := c.waitForBlocks(c.Kestrel, time.Second) + 1
			c.waitForBlocks(c.Kestrel, 0)
			c.addDeposits(c.Kestrel)
			recentHeight := c.waitForDeposits() + 1
			c.waitForBlocks(c.Kestrel, time.Second)
			c.addDeposits(c.Kestrel)
			lastDepositHeight := c.waitForDeposits()
			var isHealthy atomic.Bool
			ledger := c.connectWithArchive(func(*http.Request) bool { return !isHealthy.Load() },
				append(firstRanges, &proofrelayv1.HeightRange{FirstHeight: recentHeight, LastHeight: math.MaxUint64}),
				[]*proofrelayv1.HeightRange{{FirstHeight: archiveHeight, LastHeight: math.MaxUint64}})
			db := c.createDatabase(nil).db

			c.creditUntil(db, ledger, func(t *assert.CollectT, contents report[*withdrawal]) {
				require.Greater(t, contents.Cursor.Height, lastDepositHeight)
				require.NotEqual(t, c.expectedCredits, contents.Credits)
				require.Empty(t, contents.Gaps)
			})
			isHealthy.Store(true)
			c.creditUntil(db, ledger, func(t *assert.CollectT, contents report[*withdrawal]) {
				require.Empty(t, contents.Pending)
				require.Equal(t, c.expectedCredits, contents.Credits)
				if firstRanges == nil {
					require.Equal(t, archiveHeight, contents.Start.Height)
				} else {
					require.Equal(t, map[string]uint64{"3": archiveHeight - 1}, contents.Gaps)
				}
			})
		})
	}
}

// readPageRequest decodes a GetBlockEvents request, and leaves its body readable.
func readPageRequest(t *testing.T, request *http.Request) *proofrelayv1.GetBlockEventsRequest {
	body, err := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	var message proofrelayv1.GetBlockEventsRequest
	if err == nil {
		assert.NoError(t, proto.Unmarshal(body, &message))
	}
	return &message
}

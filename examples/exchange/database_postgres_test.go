package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// countingConnection counts writes, of which each round trip has one.
type countingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestNoDepositOrWithdrawalCostsItsOwnRoundTrip(t *testing.T) {
	const paymentCount = 1500
	c := startPayerTest(t)
	config, err := pgx.ParseConfig(startPostgres(t).url)
	require.NoError(t, err)
	var writeCount atomic.Int64
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return countingConnection{connection, &writeCount}, err
	}
	db := new(postgresDatabase)
	db.connection, err = pgx.ConnectConfig(c.ctx, config)
	require.NoError(t, err)
	defer db.Close()

	page := client.DepositPage{Height: 1, Cursor: client.Cursor{Height: 2}}
	for index := range paymentCount {
		page.Deposits = append(page.Deposits, client.Deposit{ID: fmt.Sprint(index), Denom: "uusd", Amount: protocol.NewAmount(1), Memo: fmt.Sprint(index / 2)})
		c.requests.WriteString(formatRequest(fmt.Sprint(index), receiverText, "uusd"))
	}
	require.NoError(t, db.Update(func(tx store.Transaction) error { return storePage(tx, 0, page) }))
	contents := c.runRoundsUntil(c.restartExchange(testExchange{db: db}), func(open map[string]*withdrawal) bool {
		require.Less(t, writeCount.Swap(0), int64(paymentCount/2))
		return len(open) == 0
	})
	require.Len(t, contents.Closed, paymentCount)
	require.Len(t, contents.Credits, paymentCount/2)
	require.Equal(t, protocol.NewAmount(2), contents.Credits["uusd 7"])
}

func TestSilentClientLosesItsLock(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a timeout of the server")
	}
	t.Parallel()
	url := startPostgres(t).url
	silent, err := openDatabase(url, false)
	require.NoError(t, err)
	defer silent.Close()
	require.Error(t, silent.Update(func(tx store.Transaction) error {
		restarted, err := openDatabase(url, false)
		require.NoError(t, err)
		require.NoError(t, restarted.Close())
		return versions.Put(tx, versionKey, 1)
	}))
}

func TestOversizedIDIsClosedAsInvalid(t *testing.T) {
	runOnEachDatabase(t, func(t *testing.T, location string) {
		db, err := openDatabase(location, false)
		require.NoError(t, err)
		defer db.Close()
		// PostgreSQL compresses a key before it applies the size limit of its index.
		var id strings.Builder
		for id.Len() < 40_000 {
			id.WriteString(rand.Text())
		}
		oversized := formatRequest(id.String(), receiverText, "uusd")
		require.NoError(t, acceptRequests(t.Context(), db, strings.NewReader(oversized+oversized+formatRequest("17", receiverText, "uusd")), nil))
		contents, err := buildReport[*withdrawal](db)
		require.NoError(t, err)
		require.Len(t, contents.Open, 1)
		require.Len(t, contents.Closed, 1)
		for _, closed := range contents.Closed {
			require.Contains(t, closed.Outcome, "invalid id")
		}
	})
}

func TestPostgresScanMayOutlastTheRequestTimeout(t *testing.T) {
	t.Parallel()
	const rowCount, requestTimeout = 120, 5 * time.Second
	db, err := openDatabase(startPostgres(t).url, false)
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Update(func(tx store.Transaction) error {
		for index := range rowCount {
			// The rows exceed the client's read buffer.
			require.NoError(t, store.Table[[]byte]("rows").Put(tx, string(rune(index)), make([]byte, 1<<16)))
		}
		return nil
	}))
	db.(*postgresDatabase).requestTimeout = requestTimeout
	visitedCount := 0
	require.NoError(t, db.View(func(tx store.Transaction) error {
		return tx.Scan("rows", []string{""}, func(int, string, []byte) error {
			visitedCount++
			time.Sleep(requestTimeout / 100)
			return nil
		})
	}))
	require.Equal(t, rowCount, visitedCount)
}

package main

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestPasswordInTheDatabaseLocationIsRefusedAndNotQuoted(t *testing.T) {
	t.Chdir(t.TempDir())
	server := httptest.NewServer(nil)
	defer server.Close()
	for _, location := range []string{
		"postgres://exchange:secret@HOST/db", "POSTGRES://exchange:sec/secret@HOST", "postgres://exchange:s?secret@HOST",
		"postgres://exchange:1?secret@HOST", "postgres://HOST/db?password=secret", "postgres://HOST/db?sslpassword=secret",
		"host=127.0.0.1 password = secret", "mysql://exchange:secret@HOST",
	} {
		_, err := openDatabase(strings.Replace(location, "HOST", server.Listener.Addr().String(), 1), false)
		require.ErrorContains(t, err, "PGPASSWORD", location)
		require.NotContains(t, err.Error(), "secret")
	}
	for _, location := range []string{"postgres://exchange@127.0.0.1:5432/db?sslmode=require", "postgres://[::1]:5432/db", "exchange.db"} {
		require.False(t, passwordPattern.MatchString(location), location)
	}
}

// This only parses the URLs.
func TestRemotePostgresServerIsVerifiedByDefault(t *testing.T) {
	t.Setenv("PGSSLMODE", "")
	for location, isVerified := range map[string]bool{
		"postgres://db.example/exchange":                        true,
		"postgres:///exchange?host=db.example":                  true,
		"postgres://db.example/exchange?application_name=hot":   true,
		"postgres://localhost:5432,db.example:5432/exchange":    true,
		"postgres://db.example/exchange?sslmode=prefer":         false,
		"postgres://127.0.0.1/exchange":                         false,
		"postgres://exchange@/exchange?host=/var/run/somewhere": false,
	} {
		config, err := parsePostgresURL(location)
		require.NoError(t, err)
		require.Equal(t, isVerified, config.TLSConfig != nil && !config.TLSConfig.InsecureSkipVerify, location)
		for _, fallback := range config.Fallbacks {
			require.Equal(t, isVerified, fallback.TLSConfig != nil && !fallback.TLSConfig.InsecureSkipVerify, location)
		}
	}
	_, err := parsePostgresURL("postgres://db.example/exchange?sslmode=")
	require.ErrorContains(t, err, "empty sslmode")
}

func TestReportTakesNoLock(t *testing.T) {
	location := startPostgres(t).url
	writer, err := openDatabase(location, false)
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, writer.Update(func(tx store.Transaction) error {
		reader, err := openDatabase(location, true)
		require.NoError(t, err)
		defer reader.Close()
		_, err = buildReport[*withdrawal](reader)
		require.NoError(t, err)
		return versions.Put(tx, versionKey, 1)
	}))
}

func TestDepositIsCreditedOncePerID(t *testing.T) {
	db, err := openDatabase(t.TempDir()+"/exchange.db", false)
	require.NoError(t, err)
	defer db.Close()
	for _, id := range []string{"kestrel:1", "kestrel:2", "kestrel:1"} {
		page := client.DepositPage{Deposits: []client.Deposit{{ID: id, Denom: "uusd", Amount: protocol.NewAmount(5), Memo: "7"}}}
		require.NoError(t, db.Update(func(tx store.Transaction) error { return addCredits(tx, page) }))
	}
	total, err := credits.Read(db, "uusd 7")
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(10), total)
}

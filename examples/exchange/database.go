package main

import (
	"errors"
	"io"
	"regexp"
	"strings"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// A table's name includes the version of its format.
const (
	// cursors has the keys depositCursorKey and startCursorKey.
	cursors store.Table[client.Cursor] = "v1/cursors"
	// credits holds the sum of the deposits for each "DENOM MEMO". The memo names the customer.
	credits store.Table[protocol.Amount] = "v1/credits"
	// deposits has each credited deposit by its ID, which is what a backend must key deposits by.
	deposits          store.Table[*deposit]    = "v1/deposits"
	openWithdrawals   store.Table[*withdrawal] = "v1/open_withdrawals"
	closedWithdrawals store.Table[*withdrawal] = "v1/closed_withdrawals"
	// gaps maps the first height of each range of skipped blocks after the start to its last height.
	gaps store.Table[uint64] = "v1/gaps"

	// versions has only versionKey. Releases 0.1.0 and 0.2.0 wrote no version, and release 0.3.0 wrote 2.
	versions store.Table[int] = "versions"

	versionKey        = "database"
	firstPayerVersion = 2
	databaseVersion   = 3

	depositCursorKey = "deposits"
	// startCursorKey is set if the database began above height 1.
	startCursorKey = "start"
)

// passwordPattern matches a password before the host of a URL, even one with unescaped delimiters, and in a parameter.
var passwordPattern = regexp.MustCompile(`(?is)://[^/?@]*:.*@|password\s*=`)

type database interface {
	store.Store
	io.Closer
}

// openDatabase opens a PostgreSQL URL or a file. With isReadOnly it needs no privilege to write to PostgreSQL.
func openDatabase(location string, isReadOnly bool) (database, error) {
	// Other users can read a command line, so a password is refused. No error quotes a location that may have one.
	if passwordPattern.MatchString(location) {
		return nil, errors.New("-database contains a password, which other users can see; set $PGPASSWORD or write it to ~/.pgpass instead")
	}
	if scheme, rest, isURL := strings.Cut(location, "://"); isURL {
		if scheme = strings.ToLower(scheme); scheme != "postgres" && scheme != "postgresql" {
			return nil, errors.New("-database is a URL, expected its scheme to be postgres")
		}
		return openPostgresDatabase(scheme+"://"+rest, isReadOnly)
	}
	return store.OpenFile(location)
}

// report has withdrawals of type W.
type report[W any] struct {
	// Start is set if deposits before it were never seen. Neither were those in Gaps. Pending has what release 0.3.0 left unread.
	Start   client.Cursor              `json:"start,omitzero"`
	Gaps    map[string]uint64          `json:"gaps,omitempty"`
	Pending map[string]uint64          `json:"pending_ranges,omitempty"`
	Cursor  client.Cursor              `json:"cursor"`
	Credits map[string]protocol.Amount `json:"credits"`
	Open    map[string]W               `json:"open_withdrawals"`
	Closed  map[string]W               `json:"closed_withdrawals"`
}

func buildReport[W any](db store.Store) (r report[W], err error) {
	err = db.View(func(tx store.Transaction) error {
		var failures [7]error
		r.Start, failures[0] = cursors.Get(tx, startCursorKey)
		r.Cursor, failures[1] = cursors.Get(tx, depositCursorKey)
		r.Credits, failures[2] = credits.Scan(tx, "")
		r.Open, failures[3] = store.Table[W](openWithdrawals).Scan(tx, "")
		r.Closed, failures[4] = store.Table[W](closedWithdrawals).Scan(tx, "")
		r.Gaps, failures[5] = gaps.Scan(tx, "")
		r.Pending, failures[6] = pendingRanges.Scan(tx, "")
		return errors.Join(failures[:]...)
	})
	return r, err
}

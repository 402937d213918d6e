// Command exchange shows how to credit deposits and pay withdrawals exactly once, although the
// process can be killed at any instruction. docs/exchange.md explains it.
//
// It keeps two rules. A deposit and its cursor are stored in one database transaction. A signed
// withdrawal is stored before it is submitted, and replaced only after it has provably failed.
//
// Standard input carries approved withdrawals as JSON objects. A repeated request is ignored, and a known id
// with another payment is an error.
//
//	{"id": "17", "receiver": "osprey1...", "denom": "uusd", "amount": "1000"}
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
)

type options struct {
	networkPath, ledgerID, keyPath, databasePath string
	validity, timeout                            time.Duration
	printsReport                                 bool
}

func main() {
	var o options
	flag.StringVar(&o.networkPath, "network", "network.toml", "the network `file`")
	flag.StringVar(&o.ledgerID, "ledger", "kestrel", "the `ID` of the ledger that holds the hot wallet")
	flag.StringVar(&o.keyPath, "key", "hot.key", "the hot wallet's key `file`; its passphrase is $PROOFRELAY_PASSPHRASE")
	flag.StringVar(&o.databasePath, "database", "exchange.db", "the database: a file or a postgres:// `URL`")
	flag.DurationVar(&o.validity, "validity", client.DefaultValidity, "how long a block can include a withdrawal")
	flag.DurationVar(&o.timeout, "timeout", client.DefaultTimeout, "when an uncredited withdrawal becomes refundable")
	flag.BoolVar(&o.printsReport, "report", false, "print the database as JSON and exit")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runExchange(ctx, o)
	stop()
	if err != nil && !errors.Is(err, context.Canceled) {
		slog.Error("exchange stopped", "error", err)
		os.Exit(1)
	}
}

func runExchange(ctx context.Context, o options) error {
	db, err := openDatabase(o.databasePath)
	if err != nil {
		return err
	}
	defer db.Close()
	if o.printsReport {
		contents, err := buildReport(db)
		if err != nil {
			return err
		}
		return json.NewEncoder(os.Stdout).Encode(contents)
	}

	key, err := client.LoadKey(o.keyPath, os.Getenv("PROOFRELAY_PASSPHRASE"))
	if err != nil {
		return err
	}
	sdk, err := client.Open(o.networkPath)
	if err != nil {
		return err
	}
	defer sdk.Close()
	ledger, err := sdk.GetLedger(o.ledgerID)
	if err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return creditDeposits(ctx, db, ledger, key.Address()) })
	group.Go(func() error { return acceptRequests(ctx, db, os.Stdin) })
	group.Go(func() error {
		return (&payer{db: db, ledger: ledger, key: key, validity: o.validity, timeout: o.timeout}).payWithdrawals(ctx)
	})
	return group.Wait()
}

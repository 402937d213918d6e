// Command exchange shows how to credit deposits and pay withdrawals exactly once, although the
// process can be killed at any instruction. docs/exchange.md explains it.
//
// A deposit and its cursor are checked and stored in one database transaction. Withdrawals wait in a table until
// package payout reports a final state. Each has a payment ID, so the ledger pays it once even if the database is lost.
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

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/payout"
)

type options struct {
	networkPath, ledgerID, keyPath, databasePath string
	payer                                        payout.Options
	firstDepositHeight                           uint64
	printsReport                                 bool
}

func main() {
	var o options
	flag.StringVar(&o.networkPath, "network", "network.toml", "the network `file`")
	flag.StringVar(&o.ledgerID, "ledger", "kestrel", "the `ID` of the ledger that holds the hot wallet")
	flag.StringVar(&o.keyPath, "key", "hot.key", "the hot wallet's key `file`; its passphrase is $PROOFRELAY_PASSPHRASE")
	flag.StringVar(&o.databasePath, "database", "exchange.db",
		"the database: a file, or a postgres:// `URL` whose password is $PGPASSWORD or in ~/.pgpass")
	flag.DurationVar(&o.payer.Window.Validity, "validity", client.DefaultValidity, "how long a block can include a withdrawal, at most")
	flag.DurationVar(&o.payer.Window.Timeout, "timeout", client.DefaultTimeout, "when an uncredited withdrawal becomes refundable")
	flag.Uint64Var(&o.payer.FirstHeight, "first-withdrawal-height", 1,
		"on an upgraded network, a `height` below which no earlier release paid a withdrawal that the database lacks")
	flag.Uint64Var(&o.firstDepositHeight, "first-deposit-height", 1, "a `height` below which no further deposit is credited")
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
	db, err := openDatabase(o.databasePath, o.printsReport)
	if err != nil {
		return err
	}
	defer db.Close()
	if o.printsReport {
		contents, err := buildReport[migrate.ReportedWithdrawal](db)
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

	o.payer.Ledger = ledger
	o.payer.Key = key
	o.payer.Store = db
	payer, err := openPayer(ctx, o.payer)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return creditDeposits(ctx, db, ledger, key.Address(), o.firstDepositHeight) })
	arrivals := make(chan struct{}, 1)
	group.Go(func() error { return acceptRequests(ctx, db, os.Stdin, arrivals) })
	group.Go(func() error { return payWithdrawals(ctx, db, payer, arrivals) })
	return group.Wait()
}

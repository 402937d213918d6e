package networkcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/audit"
	"github.com/proofrelay/proofrelay/internal/cli/auditcmd"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

const demoDenom = "uusd"

type demoReport struct {
	Transfers []*tracking.TransactionReport `json:"transfers"`
	Audit     *auditcmd.Report              `json:"audit"`
}

func (r demoReport) WriteText(output io.Writer) {
	for _, transfer := range r.Transfers {
		fmt.Fprintf(output, "%s\t%s %s\t%s\n",
			transfer.Payment.Memo, transfer.Payment.Amount, transfer.Payment.Denom, transfer.State)
	}
	fmt.Fprintln(output)
	r.Audit.WriteText(output)
}

// demoAccount is a funded devnet key on one ledger.
type demoAccount struct {
	name   string
	ledger *client.Ledger
	key    protocol.PrivateKey
}

// demoTransfer is one step of the demo.
type demoTransfer struct {
	sender, receiver *demoAccount
	amount           uint64
	denom, memo      string
	// shouldExpire stops the relayers until the transfer has timed out.
	shouldExpire bool
}

// demo runs its steps on a devnet that is up.
type demo struct {
	*console.Application
	network *devnet.Devnet
	result  demoReport
}

// NewDemoCommand returns the command "proofrelay demo".
func NewDemoCommand(app *console.Application) *cobra.Command {
	var directory string
	var options devnetFlags
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a devnet; show a transfer, a return and a refund; audit; stop",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runDemo(command.Context(), app, directory, &options)
		},
	}
	options.addFlags(command, 0)
	command.Flags().StringVar(&directory, "dir", "",
		"keep the devnet's files in this new `DIRECTORY` (default: temporary)")
	return command
}

func runDemo(ctx context.Context, app *console.Application, directory string, options *devnetFlags) (err error) {
	if options.relayerCount < 1 {
		return console.NewUsageError("--relayers is %d, but the demo needs at least 1", options.relayerCount)
	}
	if directory == "" {
		if directory, err = os.MkdirTemp("", "proofrelay-demo-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	}
	network, err := options.createDevnet(ctx, directory)
	if err != nil {
		return err
	}
	network.ExitWithParent = true
	defer func() {
		app.PrintProgress("\nStopping the devnet")
		err = errors.Join(err, network.Down())
	}()
	if err := startProcesses(ctx, app, network); err != nil {
		return err
	}
	return (&demo{Application: app, network: network}).runSteps(ctx)
}

func (d *demo) runSteps(ctx context.Context) error {
	sdk, err := client.Open(d.network.NetworkPath())
	if err != nil {
		return err
	}
	defer sdk.Close()
	alice, aliceErr := d.loadAccount("alice", sdk.Ledgers()[0])
	bob, bobErr := d.loadAccount("bob", sdk.Ledgers()[1])
	if err := errors.Join(aliceErr, bobErr); err != nil {
		return err
	}
	for index, step := range []demoTransfer{
		{sender: alice, receiver: bob, amount: 1000, denom: demoDenom, memo: "Transfer"},
		{sender: bob, receiver: alice, amount: 400, denom: alice.ledger.Route().ConvertDenom(demoDenom), memo: "Return"},
		{sender: alice, receiver: bob, amount: 250, denom: demoDenom, memo: "Refund", shouldExpire: true},
	} {
		d.PrintProgress("\n%d. %s: %s on %s pays %d %s to %s on %s", index+1, step.memo,
			step.sender.name, step.sender.ledger.ID(), step.amount, step.denom, step.receiver.name, step.receiver.ledger.ID())
		if err := d.runTransfer(ctx, step); err != nil {
			return err
		}
	}
	return d.runAudit(ctx, sdk)
}

func (d *demo) runAudit(ctx context.Context, sdk *client.Client) error {
	d.PrintProgress("\n%d. Audit: checking every finalized block of both ledgers", len(d.result.Transfers)+1)
	findings, err := audit.Run(ctx, sdk)
	if err != nil {
		return err
	}
	d.result.Audit = (*auditcmd.Report)(findings)
	return errors.Join(d.result.Audit.CheckViolations(), d.PrintReport(d.result))
}

func (d *demo) loadAccount(name string, ledger *client.Ledger) (*demoAccount, error) {
	key, err := (&console.KeyFlags{KeyPath: d.network.GetAccountKeyPath(name)}).LoadKey()
	return &demoAccount{name: name, ledger: ledger, key: key}, err
}

func (d *demo) runTransfer(ctx context.Context, step demoTransfer) error {
	source := step.sender.ledger
	expectedState := client.StateAcknowledged
	signTransfer := signDemoTransfer
	if step.shouldExpire {
		expectedState = client.StateRefunded
		signTransfer = d.submitAndExpire
	}
	signed, err := signTransfer(ctx, step)
	if err != nil {
		return err
	}
	status, err := source.SubmitAndWait(ctx, signed, tracking.NewWaitOptions(&d.Printer, source, expectedState))
	if err != nil {
		return err
	}
	if status.State != expectedState {
		return fmt.Errorf("transfer %s is %s, expected %s", status.ID, status.State, expectedState)
	}
	d.result.Transfers = append(d.result.Transfers, tracking.NewTransactionReport(source, status))
	return errors.Join(d.printBalance(ctx, step.sender, step.denom),
		d.printBalance(ctx, step.receiver, source.Route().ConvertDenom(step.denom)))
}

func signDemoTransfer(ctx context.Context, step demoTransfer) (protocol.SignedTransaction, error) {
	request := client.TransferRequest{PaymentRequest: client.PaymentRequest{
		Receiver: protocol.FormatAddress(step.receiver.ledger.ID(), step.receiver.key.Address()),
		Denom:    step.denom, Amount: protocol.NewAmount(step.amount), Memo: step.memo,
	}}
	if step.shouldExpire {
		request.Timeout = time.Second
	}
	return step.sender.ledger.SignTransfer(ctx, step.sender.key, request)
}

// submitAndExpire submits a transfer while no relayer runs, and restarts them once it has timed out.
func (d *demo) submitAndExpire(ctx context.Context, step demoTransfer) (protocol.SignedTransaction, error) {
	d.PrintProgress("   Stopping every relayer, so that the transfer times out")
	if err := d.applyToRelayers((*devnet.Process).Stop); err != nil {
		return nil, err
	}
	signed, err := signDemoTransfer(ctx, step)
	if err != nil {
		return nil, err
	}
	status, err := step.sender.ledger.SubmitAndWait(ctx, signed, tracking.NewWaitOptions(&d.Printer, step.sender.ledger, client.StateSaved))
	if err == nil {
		err = tracking.CheckOutcome(status)
	}
	if err != nil {
		return nil, err
	}
	if _, err := step.receiver.ledger.WaitForBlock(ctx, status.Packet.TimeoutHeight-1); err != nil {
		return nil, err
	}
	d.PrintProgress("   %s has reached the timeout height; restarting the relayers", step.receiver.ledger.ID())
	return signed, d.applyToRelayers((*devnet.Process).Start)
}

func (d *demo) applyToRelayers(action func(*devnet.Process) error) (failures error) {
	for _, process := range d.network.ListProcesses(devnet.RoleRelayer) {
		failures = errors.Join(failures, action(process))
	}
	return failures
}

func (d *demo) printBalance(ctx context.Context, account *demoAccount, denom string) error {
	balances, err := account.ledger.GetBalances(ctx, account.key.Address())
	if err == nil {
		d.PrintProgress("   %s has %s %s on %s", account.name, balances.GetAmount(denom), denom, account.ledger.ID())
	}
	return err
}

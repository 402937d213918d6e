package querycmd

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/denomtable"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/sdk/accounting"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// latestCursor is the value of --cursor that skips all finalized blocks.
const latestCursor = "latest"

// depositRecord is one line of output. Its cursor resumes after that line. A record without a
// deposit only advances the cursor.
type depositRecord struct {
	Cursor client.Cursor `json:"cursor"`
	// ResumeCursor repeats the Cursor of a deposit under the name that release 0.3.0 documents.
	ResumeCursor client.Cursor  `json:"resume_cursor,omitzero"`
	Deposit      *depositReport `json:"deposit,omitempty"`
	units        client.DisplayUnits
}

type depositReport struct {
	ID       string    `json:"id"`
	Height   uint64    `json:"height"`
	Time     time.Time `json:"time"`
	Kind     string    `json:"kind"`
	Sender   string    `json:"sender"`
	Receiver string    `json:"receiver"`
	protocol.Coin
	Memo          string        `json:"memo"`
	ChannelID     *uint64       `json:"channel_id,omitempty"`
	Sequence      *uint64       `json:"sequence,omitempty"`
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
}

func newDepositRecord(ledgerID string, deposit client.Deposit, units client.DisplayUnits) depositRecord {
	result := &depositReport{
		ID: deposit.ID, Height: deposit.Cursor.Height, Kind: deposit.Kind.String(),
		Sender: protocol.FormatAddress(deposit.SourceLedgerID, deposit.Sender),
		Time:   deposit.Time.UTC(), Receiver: protocol.FormatAddress(ledgerID, deposit.Receiver),
		Coin: protocol.Coin{Denom: deposit.Denom, Amount: deposit.Amount}, Memo: deposit.Memo, TransactionID: deposit.TransactionID,
	}
	if deposit.Kind == protocol.OperationTransfer {
		result.ChannelID = &deposit.ChannelID
		result.Sequence = &deposit.Sequence
	}
	return depositRecord{Cursor: deposit.Cursor, ResumeCursor: deposit.Cursor, Deposit: result, units: units}
}

func (r depositRecord) WriteText(output io.Writer) {
	if deposit := r.Deposit; deposit != nil {
		fmt.Fprintf(output, "%s  %s  from %s  memo %s  to %s  at %s  id %s  deposit %s\n",
			r.Cursor, r.units.FormatCoin(deposit.Amount, deposit.Denom),
			deposit.Sender, protocol.QuoteText(deposit.Memo), deposit.Receiver,
			deposit.Time.Format(time.RFC3339), console.FormatCell(deposit.TransactionID), deposit.ID)
	} else {
		fmt.Fprintf(output, "Resume with --cursor %s\n", r.Cursor)
	}
}

// NewDepositsCommand returns the command "proofrelay deposits".
func NewDepositsCommand(app *console.Application) *cobra.Command {
	var cursorText, addressesPath string
	var follow bool
	command := &cobra.Command{
		Use:               "deposits {ADDRESS | --addresses FILE}",
		Short:             "List the finalized payments to one address or many, verified complete",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			ledger, followDeposits, err := openDepositAccounts(app, arguments, addressesPath)
			if err != nil {
				return err
			}
			return showDeposits(command.Context(), app, ledger, followDeposits, cursorText, follow)
		},
	}
	addAddressesFlag(command, &addressesPath)
	command.Flags().StringVar(&cursorText, "cursor", "1",
		"start at `CURSOR`: one from earlier output, a height, or "+latestCursor)
	command.Flags().BoolVarP(&follow, "follow", "f", false, "continue with new blocks instead of stopping at the tip")
	return command
}

type depositFollower func(ctx context.Context, cursor client.Cursor, end chain.StreamEnd) iter.Seq2[client.DepositPage, error]

func openDepositAccounts(
	app *console.Application, arguments []string, addressesPath string,
) (*client.Ledger, depositFollower, error) {
	if (addressesPath == "") == (len(arguments) == 0) {
		return nil, nil, console.NewUsageError("deposits needs either ADDRESS or --addresses")
	}
	if addressesPath != "" {
		ledger, addresses, err := openAccountList(app, addressesPath)
		return ledger, func(ctx context.Context, cursor client.Cursor, end chain.StreamEnd) iter.Seq2[client.DepositPage, error] {
			return accounting.StreamDepositsToSet(ctx, chain.Unwrap(ledger), client.NewAddressSet(addresses...), cursor, end)
		}, err
	}
	ledger, address, err := openAccount(app, arguments[0])
	return ledger, func(ctx context.Context, cursor client.Cursor, end chain.StreamEnd) iter.Seq2[client.DepositPage, error] {
		return accounting.StreamDeposits(ctx, chain.Unwrap(ledger), address, cursor, end)
	}, err
}

func showDeposits(
	ctx context.Context, app *console.Application, ledger *client.Ledger, followDeposits depositFollower, cursorText string, follow bool,
) error {
	cursor, lastHeight, err := resolveDepositRange(ctx, ledger, cursorText, follow)
	if err != nil {
		return err
	}
	var units client.DisplayUnits
	var denoms []string
	var unitsExpiry time.Time
	end := chain.StreamEnd{LastHeight: lastHeight, EndsOnOutage: !follow, OnRetry: tracking.NewRetryPrinter(&app.Printer)}
	for page, err := range followDeposits(ctx, cursor, end) {
		if err != nil {
			return err
		}
		for _, deposit := range page.Deposits {
			if !slices.Contains(denoms, deposit.Denom) {
				denoms, unitsExpiry = append(denoms, deposit.Denom), time.Time{}
			}
		}
		// Governance can change a unit in any block.
		if len(page.Deposits) > 0 && time.Now().After(unitsExpiry) {
			units = denomtable.QueryUnits(ctx, &app.Printer, ledger, denoms...)
			unitsExpiry = time.Now().Add(ledger.Schedule().BlockInterval)
		}
		isLast := page.Height >= lastHeight
		if err := printDepositPage(app, ledger.ID(), page, units, isLast); err != nil || isLast {
			return err
		}
	}
	// No block is finalized at cursor yet.
	cursor.Origin = ledger.NewCursor(cursor.Height).Origin
	return app.PrintReport(depositRecord{Cursor: cursor})
}

// resolveDepositRange queries the tip only if an end of the range depends on it, so that a follower
// with a stored cursor can start during an outage.
func resolveDepositRange(
	ctx context.Context, ledger *client.Ledger, cursorText string, follow bool,
) (cursor client.Cursor, lastHeight uint64, err error) {
	isLatest := console.NormalizeName(cursorText) == latestCursor
	if !isLatest {
		cursor, err = client.ParseCursor(cursorText)
		// No release prints a bare height as a cursor, so it is the user's own choice of a start on this ledger.
		if !strings.ContainsAny(cursorText, ":@") {
			cursor = ledger.NewCursor(cursor.Height)
		}
		if err != nil || follow {
			return cursor, math.MaxUint64, err
		}
	}
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return cursor, 0, err
	}
	if isLatest {
		cursor = ledger.NewCursor(tip.Height() + 1)
	}
	if follow {
		return cursor, math.MaxUint64, nil
	}
	return cursor, tip.Height(), nil
}

// printDepositPage gives programs a cursor after every block, so that the stored cursor of an idle
// address stays within the retained history.
func printDepositPage(app *console.Application, ledgerID string, page client.DepositPage, units client.DisplayUnits, isLast bool) error {
	for _, deposit := range page.Deposits {
		if err := app.PrintReport(newDepositRecord(ledgerID, deposit, units)); err != nil {
			return err
		}
	}
	if app.UseJSON || isLast {
		return app.PrintReport(depositRecord{Cursor: page.Cursor})
	}
	return nil
}

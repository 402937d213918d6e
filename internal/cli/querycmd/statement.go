package querycmd

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/denomtable"
	"github.com/proofrelay/proofrelay/internal/decimal"
	"github.com/proofrelay/proofrelay/internal/fileio/csvfile"
	"github.com/proofrelay/proofrelay/protocol"
)

var statementColumns = []string{"time", "height", "kind", "denom", "change", "balance", "transaction_id", "counterparty", "memo"}

var completenessNotes = map[client.Completeness]string{
	client.CompletenessProven:  "row is proven, and so is that none of the range is missing.",
	client.CompletenessQuorum:  "row is proven. That none is missing is the word of a quorum of gateway operators.",
	client.CompletenessGateway: "row is proven. That none is missing, and so the opening balance, is the word of one gateway.",
}

func describeEvidence(completeness client.Completeness, hasUnprovenBatch bool) string {
	if !hasUnprovenBatch {
		return "Each " + completenessNotes[completeness]
	}
	return "The refunds and fees of a pruned block's transfers, and so the balances before them, are the word of a quorum of endpoints. " +
		"Apart from those, each " + completenessNotes[completeness]
}

type statementReport struct {
	*client.Statement
	ledgerID       string
	addresses      []protocol.Address
	showsAddresses bool
	// startErr is set if the range starts later than requested, because nobody serves the blocks before it now.
	startErr error
}

// balanceKey names one balance of a statement.
type balanceKey struct {
	address protocol.Address
	denom   string
}

// statementRow is one balance change.
type statementRow struct {
	Time   time.Time `json:"time"`
	Height uint64    `json:"height"`
	Kind   string    `json:"kind"`
	Denom  string    `json:"denom"`
	// Change is a signed decimal number of base units.
	Change string `json:"change"`
	// Balance is that of Denom after the change, if the opening balance is known.
	Balance       string `json:"balance,omitempty"`
	TransactionID string `json:"transaction_id,omitempty"`
	Counterparty  string `json:"counterparty,omitempty"`
	Memo          string `json:"memo,omitempty"`
	// Address is set with --addresses.
	Address   string `json:"address,omitempty"`
	DepositID string `json:"deposit_id,omitempty"`
}

func newStatementRow(row client.StatementRow) statementRow {
	result := statementRow{
		Time: row.Time.UTC(), Height: row.Height, Kind: row.Kind, Denom: row.Denom, Change: row.Change.String(),
		Counterparty: row.Counterparty, Memo: row.Memo, DepositID: row.DepositID,
	}
	if !row.TransactionID.IsZero() {
		result.TransactionID = row.TransactionID.String()
	}
	return result
}

// listCells escapes the memo for a spreadsheet, and for the terminal that may show the file.
func (r statementRow) listCells() []string {
	cells := []string{
		r.Time.Format(time.RFC3339), strconv.FormatUint(r.Height, 10), r.Kind, r.Denom, r.Change, r.Balance,
		r.TransactionID, r.Counterparty, csvfile.EscapeFormula(protocol.EscapeText(r.Memo)),
	}
	if r.Address != "" {
		cells = append(cells, r.Address)
	}
	return append(cells, r.DepositID)
}

func (r statementRow) formatLine(units client.DisplayUnits) string {
	sign := "+"
	digits, isNegative := strings.CutPrefix(r.Change, "-")
	if isNegative {
		sign = "-"
	}
	amount, _ := protocol.ParseAmount("change", digits) // No change exceeds an Amount.
	line := fmt.Sprintf("%s  %8d  %-16s  %-32s",
		r.Time.Format(time.RFC3339), r.Height, r.Kind, sign+units.FormatCoin(amount, r.Denom))
	if r.TransactionID != "" {
		line += "  id " + r.TransactionID
	}
	if r.Counterparty != "" {
		line += "  " + r.Counterparty
	}
	if r.Memo != "" {
		line += "  memo " + protocol.QuoteText(r.Memo)
	}
	if r.DepositID != "" {
		line += "  deposit " + r.DepositID
	}
	return strings.TrimSpace(r.Address + "  " + line)
}

// NewStatementCommand returns the command "proofrelay statement".
func NewStatementCommand(app *console.Application) *cobra.Command {
	var request client.StatementRequest
	var addressesPath, balancesPath string
	var useCSV bool
	command := &cobra.Command{
		Use:               "statement {ADDRESS | --addresses FILE}",
		Short:             "List every balance change of one or many accounts, between verified opening and closing balances",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			if useCSV && app.UseJSON {
				return console.NewUsageError("--csv and --json exclude each other")
			}
			if (len(arguments) == 0) == (addressesPath == "") {
				return console.NewUsageError("statement needs either ADDRESS or --addresses")
			}
			return showStatement(command.Context(), app, arguments, addressesPath, balancesPath, request, useCSV)
		},
	}
	addAddressesFlag(command, &addressesPath)
	flags := command.Flags()
	flags.BoolVar(&request.TrustIndex, "trust-index", false,
		"download only a proof of each row; one gateway could then omit rows, and so falsify the opening balance")
	flags.BoolVar(&request.TrustOperators, "trust-operators", false,
		"download only the blocks in which the gateway operators have rows; a quorum of them could then omit rows")
	command.MarkFlagsMutuallyExclusive("addresses", "trust-index", "trust-operators")
	flags.StringVar(&balancesPath, "balances", "",
		"start from the `FILE` that balance --proof saved after the range, and download no later block")
	flags.BoolVar(&useCSV, "csv", false, "print the rows as CSV")
	flags.Func("from", "`START`: a height, a UTC date or an RFC 3339 time (default: the first block)",
		func(text string) (err error) {
			request.FirstHeight, request.StartTime, err = parseRangeBound(text, 0)
			return err
		})
	flags.Func("to", "`END`: the last height or UTC date, or an RFC 3339 time that is excluded (default: the tip)",
		func(text string) (err error) {
			request.LastHeight, request.EndTime, err = parseRangeBound(text, 1)
			return err
		})
	return command
}

// parseRangeBound returns either a height or a time. A date means the midnight dayOffset days later.
func parseRangeBound(text string, dayOffset int) (uint64, time.Time, error) {
	if digits, err := decimal.NormalizeInteger(text); err == nil && digits != "0" {
		height, err := strconv.ParseUint(digits, 10, 64)
		return height, time.Time{}, err
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return 0, date.AddDate(0, 0, dayOffset), nil
	}
	if instant, err := time.Parse(time.RFC3339, text); err == nil {
		return 0, instant, nil
	}
	return 0, time.Time{}, errors.New("expected a positive height, a date such as 2030-01-31, or a time such as 2030-01-31T12:00:00Z")
}

func showStatement(
	ctx context.Context, app *console.Application, arguments []string, addressesPath, balancesPath string, request client.StatementRequest, useCSV bool,
) error {
	ledger, addresses, err := openAccounts(app, arguments, addressesPath)
	if err != nil {
		return err
	}
	if balancesPath != "" {
		encoded, err := readProofFile(balancesPath)
		if err == nil {
			request.Proven, err = ledger.VerifyBalanceProof(ctx, encoded)
		}
		if err != nil {
			return fmt.Errorf("--balances %s: %w", balancesPath, err)
		}
	}
	statement := statementReport{ledgerID: ledger.ID(), addresses: addresses, showsAddresses: addressesPath != ""}
	statement.Statement, err = ledger.GetCombinedStatement(ctx, addresses, request)
	if missing, ok := errors.AsType[*client.OpenStartError](err); ok {
		statement.startErr = fmt.Errorf("the statement is incomplete: %w: pass --from %d to exclude the earlier ones", err, missing.FirstHeight)
		request.FirstHeight = missing.FirstHeight
		statement.Statement, err = ledger.GetCombinedStatement(ctx, addresses, request)
	}
	if err != nil {
		return cmp.Or(statement.startErr, err)
	}
	hadUnprovenBatch := statement.HasUnprovenBatch()
	app.PrintProgress("%s", describeEvidence(statement.Completeness, hadUnprovenBatch))
	output := bufio.NewWriter(app.Stdout)
	switch {
	case app.UseJSON:
		encoder := json.NewEncoder(output)
		err = writeStatementRecords(ctx, statement, func(row statementRow) error { return encoder.Encode(row) })
	case useCSV:
		err = writeStatementCSV(ctx, output, statement)
	default:
		err = writeStatementText(ctx, output, statement, denomtable.QueryUnits(ctx, &app.Printer, ledger))
	}
	err = errors.Join(err, output.Flush())
	if !hadUnprovenBatch && statement.HasUnprovenBatch() {
		app.PrintProgress("A block was pruned during the download. %s", describeEvidence(statement.Completeness, true))
	}
	return err
}

// writeStatementRecords is writeStatementRows between the opening and the closing balances, as rows that change nothing.
func writeStatementRecords(ctx context.Context, statement statementReport, writeRow func(statementRow) error) error {
	if err := writeBalanceRows(ctx, statement, "opening_balance", statement.FirstHeight-1, statement.AccountOpenings, writeRow); err != nil {
		return err
	}
	if err := writeStatementRows(ctx, statement, writeRow); err != nil {
		return err
	}
	return writeBalanceRows(ctx, statement, "closing_balance", statement.LastHeight, statement.AccountClosings, writeRow)
}

// writeBalanceRows writes a row for each account and denom whose opening or closing balance is not zero.
func writeBalanceRows(
	ctx context.Context, statement statementReport, kind string, height uint64,
	balances map[protocol.Address][]protocol.Coin, writeRow func(statementRow) error,
) error {
	if statement.OmitsVersion1Fees || len(statement.AccountOpenings)+len(statement.AccountClosings) == 0 {
		return nil
	}
	blockTime, err := statement.GetBlockTime(ctx, height)
	if err != nil {
		return err
	}
	for _, address := range statement.addresses {
		denoms := denomtable.ListCoinDenoms(slices.Concat(statement.AccountOpenings[address], statement.AccountClosings[address]))
		slices.Sort(denoms)
		for _, denom := range slices.Compact(denoms) {
			amount := client.Balances{Coins: balances[address]}.GetAmount(denom)
			row := statementRow{Time: blockTime, Height: height, Kind: kind, Denom: denom, Change: "0", Balance: amount.String()}
			if statement.showsAddresses {
				row.Address = protocol.FormatAddress(statement.ledgerID, address)
			}
			if err := writeRow(row); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeStatementRows(ctx context.Context, statement statementReport, writeRow func(statementRow) error) error {
	balances := make(map[balanceKey]*big.Int)
	for address, coins := range statement.AccountOpenings {
		for _, coin := range coins {
			balances[balanceKey{address, coin.Denom}], _ = new(big.Int).SetString(coin.Amount.String(), 10)
		}
	}
	for row, err := range statement.Rows(ctx) {
		if err != nil {
			return fmt.Errorf("the statement is incomplete: %w", err)
		}
		result := newStatementRow(row)
		if statement.showsAddresses {
			result.Address = protocol.FormatAddress(statement.ledgerID, row.Address)
		}
		if !statement.OmitsVersion1Fees {
			key := balanceKey{row.Address, row.Denom}
			balance := cmp.Or(balances[key], new(big.Int))
			balances[key] = balance.Add(balance, row.Change)
			result.Balance = balance.String()
		}
		if err := writeRow(result); err != nil {
			return err
		}
	}
	if statement.startErr != nil {
		return statement.startErr
	}
	if statement.OmitsPrunedBlocks {
		return console.NewExitError(console.ExitUndetermined, fmt.Errorf("the rows before height %[1]d cannot be determined: the endpoints "+
			"lack those blocks; pass --from %[1]d to exclude them", statement.FirstHeight))

	}
	if statement.OmitsVersion1Fees {
		err := fmt.Errorf("the fees and balances cannot be determined: height %d is of protocol "+
			"version 1, which does not record every fee; the other rows are complete", statement.FirstHeight)
		if statement.ActivationHeight != 0 && statement.ActivationHeight <= statement.LastHeight {
			err = fmt.Errorf("%w; pass --from %d to exclude version 1", err, statement.ActivationHeight)
		}
		return console.NewExitError(console.ExitUndetermined, err)
	}
	return nil
}

func writeStatementCSV(ctx context.Context, output io.Writer, statement statementReport) error {
	writer := csv.NewWriter(output)
	defer writer.Flush()
	columns := slices.Clone(statementColumns)
	if statement.showsAddresses {
		columns = append(columns, "address")
	}
	if err := writer.Write(append(columns, "deposit_id")); err != nil {
		return err
	}
	return writeStatementRecords(ctx, statement, func(row statementRow) error { return writer.Write(row.listCells()) })
}

// writeStatementText prints the closing balance only below a complete list of rows.
func writeStatementText(ctx context.Context, output io.Writer, statement statementReport, units client.DisplayUnits) error {
	if !statement.OmitsVersion1Fees {
		fmt.Fprintf(output, "Opening balance before height %d: %s\n",
			statement.FirstHeight, denomtable.FormatCoins(units, statement.Opening))
	}
	err := writeStatementRows(ctx, statement, func(row statementRow) error {
		_, err := fmt.Fprintln(output, row.formatLine(units))
		return err
	})
	if err == nil {
		fmt.Fprintf(output, "Closing balance at height %d: %s\n", statement.LastHeight, denomtable.FormatCoins(units, statement.Closing))
	}
	return err
}

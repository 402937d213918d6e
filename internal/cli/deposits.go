package cli

import (
	"context"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// latestCursor is the value of --cursor that skips all finalized blocks.
const latestCursor = "latest"

// depositRecord is one line of output. Its cursor resumes after that line. A record without a
// deposit only advances the cursor.
type depositRecord struct {
	Cursor  client.Cursor  `json:"cursor"`
	Deposit *depositReport `json:"deposit,omitempty"`
}

type depositReport struct {
	Height uint64 `json:"height"`
	Kind   string `json:"kind"`
	Sender string `json:"sender"`
	protocol.Coin
	Memo          string        `json:"memo"`
	ChannelID     *uint64       `json:"channel_id,omitempty"`
	Sequence      *uint64       `json:"sequence,omitempty"`
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
}

func newDepositRecord(deposit client.Deposit) depositRecord {
	result := &depositReport{
		Height: deposit.Cursor.Height, Kind: deposit.Kind.String(), Sender: protocol.FormatAddress(deposit.SourceLedgerID, deposit.Sender),
		Coin: protocol.Coin{Denom: deposit.Denom, Amount: deposit.Amount}, Memo: deposit.Memo, TransactionID: deposit.TransactionID,
	}
	if deposit.Kind == protocol.OperationTransfer {
		result.ChannelID, result.Sequence = &deposit.ChannelID, &deposit.Sequence
	}
	return depositRecord{Cursor: deposit.Cursor, Deposit: result}
}

func (r depositRecord) writeText(output io.Writer) {
	if deposit := r.Deposit; deposit != nil {
		fmt.Fprintf(output, "%s  %s %s  from %s  memo %q\n", r.Cursor, deposit.Amount, deposit.Denom, deposit.Sender, deposit.Memo)
	} else {
		fmt.Fprintf(output, "Resume with --cursor %s\n", r.Cursor)
	}
}

func (a *application) newDepositsCommand() *cobra.Command {
	var cursorText string
	var follow bool
	command := &cobra.Command{
		Use:               "deposits ADDRESS",
		Short:             "List the finalized payments to an address, verified complete",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			return a.showDeposits(command.Context(), arguments[0], cursorText, follow)
		},
	}
	command.Flags().StringVar(&cursorText, "cursor", "1:0", "start at `CURSOR`: one from earlier output, a height, or "+latestCursor)
	command.Flags().BoolVarP(&follow, "follow", "f", false, "continue with new blocks instead of stopping at the tip")
	return command
}

func (a *application) showDeposits(ctx context.Context, addressText, cursorText string, follow bool) error {
	ledger, address, err := a.openAccount(addressText)
	if err != nil {
		return err
	}
	cursor, lastHeight, err := resolveDepositRange(ctx, ledger, cursorText, follow)
	if err != nil {
		return err
	}
	if cursor.Height > lastHeight {
		return a.printReport(depositRecord{Cursor: cursor})
	}
	for page, err := range ledger.FollowDeposits(ctx, address, cursor) {
		if err != nil {
			return err
		}
		isLast := page.Height >= lastHeight
		if err := a.printDepositPage(page, isLast); err != nil || isLast {
			return err
		}
	}
	return nil
}

// resolveDepositRange queries the tip only if an end of the range depends on it, so that a follower
// with a stored cursor can start during an outage.
func resolveDepositRange(ctx context.Context, ledger *client.Ledger, cursorText string, follow bool) (cursor client.Cursor, lastHeight uint64, err error) {
	isLatest := normalizeName(cursorText) == latestCursor
	if !isLatest {
		if cursor, err = client.ParseCursor(cursorText); err != nil || follow {
			return cursor, math.MaxUint64, err
		}
	}
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return cursor, 0, err
	}
	if isLatest {
		cursor = client.Cursor{Height: tip.Height() + 1}
	}
	if follow {
		return cursor, math.MaxUint64, nil
	}
	return cursor, tip.Height(), nil
}

// printDepositPage gives programs a cursor after every block, so that the stored cursor of an idle
// address stays within the retained history.
func (a *application) printDepositPage(page client.DepositPage, isLast bool) error {
	for _, deposit := range page.Deposits {
		if err := a.printReport(newDepositRecord(deposit)); err != nil {
			return err
		}
	}
	if a.useJSON || isLast {
		return a.printReport(depositRecord{Cursor: page.Cursor})
	}
	return nil
}

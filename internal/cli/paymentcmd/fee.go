package paymentcmd

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/decimal"
	"github.com/proofrelay/proofrelay/protocol"
)

// feeMultipleFlag is the value of --max-fee-multiple. It refuses 0, which the SDK would take for its default.
type feeMultipleFlag uint64

// AddMaxFeeMultipleFlag adds --max-fee-multiple. It must be called after --fee is added, which it excludes.
func AddMaxFeeMultipleFlag(command *cobra.Command, maxMultiple *uint64) {
	*maxMultiple = client.DefaultMaxFeeMultiple
	command.Flags().Var((*feeMultipleFlag)(maxMultiple), "max-fee-multiple",
		"while blocks are full, pay the estimated fee up to `N` times the lowest; 1 always pays the lowest")
	if command.Flags().Lookup("fee") != nil {
		command.MarkFlagsMutuallyExclusive("fee", "max-fee-multiple")
	}
}

func (f *feeMultipleFlag) Type() string   { return "uint" }
func (f *feeMultipleFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

func (f *feeMultipleFlag) Set(text string) error {
	digits, _ := decimal.NormalizeInteger(text) // Invalid text gives no digits, which fail below.
	value, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || value == 0 {
		return errors.New("expected a whole number of at least 1")
	}
	*f = feeMultipleFlag(value)
	return nil
}

// noticeTimeout keeps an outage, which signing reports, from being waited for twice.
const noticeTimeout = time.Second

// PrintFeeNotice tells the user if the default fee is above the lowest one. It does nothing with an explicitFee.
func PrintFeeNotice(ctx context.Context, app *console.Application, ledger *client.Ledger, explicitFee protocol.Amount, maxMultiple uint64) {
	if !explicitFee.IsZero() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	if multiple, _ := ledger.EstimateFeeMultiple(ctx, maxMultiple); multiple > 1 {
		app.PrintProgress("Blocks of %s are full, so the fee is %d times the lowest (--max-fee-multiple is %d)", ledger.ID(), multiple, maxMultiple)
	}
}

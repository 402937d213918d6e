package payoutcmd

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/payout"
)

func TestRefundedRowIsListedAndSetsTheExitCode(t *testing.T) {
	entry := &payout.Entry{Withdrawal: payout.Withdrawal{ID: "9"}, State: payout.StateRefunded}
	var failure *console.ExitError
	require.ErrorAs(t, checkPayoutOutcome([]*payout.Entry{{State: payout.StatePaid}, entry}), &failure)
	require.EqualValues(t, 5, failure.Code)
	var output strings.Builder
	payoutReport{Withdrawals: []withdrawalReport{newWithdrawalReport(entry, "9")}}.WriteText(&output)
	require.Contains(t, output.String(), "id \"9\"\trefunded")
}

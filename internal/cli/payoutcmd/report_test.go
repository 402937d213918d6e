package payoutcmd

import (
	"errors"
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

func TestProgressPrintsRepeatedOutageOnce(t *testing.T) {
	var output strings.Builder
	progress := payoutProgress{Printer: &console.Printer{Stderr: &output}}
	entries := []*payout.Entry{{State: payout.StateSigned}}
	progress.showEntries(nil, errors.New("first"))
	progress.showEntries(nil, errors.New("first"))
	progress.showEntries(entries, nil)
	for _, message := range []string{"first", "first", "second"} {
		progress.showEntries(entries, errors.New(message))
	}
	require.Equal(t, "Retrying: first\n0 of 1 paid, 0 saved, 1 signed\nRetrying: first\nRetrying: second\n", output.String())
}

func TestReusedIDErrorNamesTheRemedy(t *testing.T) {
	err := addPayoutHint(payout.ErrReusedID)
	require.ErrorIs(t, err, payout.ErrReusedID)
	require.ErrorContains(t, err, "give it a new id")
}

func TestRefusalKeepsItsExitCodeOnlyWithoutAnyTransaction(t *testing.T) {
	refusal, unsigned := console.NewUsageError("pass --ledger"), &payout.Entry{State: payout.StateUnsigned}
	require.True(t, isRefusedBeforeSigning(refusal, []*payout.Entry{unsigned}))
	require.False(t, isRefusedBeforeSigning(errors.New("another failure"), []*payout.Entry{unsigned}))
	for _, entry := range []*payout.Entry{
		{State: payout.StateSigned}, {State: payout.StatePaid}, {State: payout.StateUnsigned, Failure: errors.New("unproven")},
	} {
		require.False(t, isRefusedBeforeSigning(refusal, []*payout.Entry{unsigned, entry}), entry.State)
	}
}

package trust

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
)

func TestOnlyAValidChangeVoidsAConfirmation(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 4}).Kestrel
	ledger.CommitEmptyBlocks(2)
	tracker := NewTracker(ledger.Parameters.Identity(), ledger.State().Validators(), Roster{ValidatorCount: 1})
	tracker.RecordClaim(Party{}, NewClaim(ledger.GetBlock(1).Header, bootclock.Time{}))
	change := ledger.GetHeaderTemplate(2)
	change.NextValidators = ledger.DeriveValidators(4, 4)
	withoutQuorum := change
	withoutQuorum.SignerCount = 2

	require.ErrorIs(t, tracker.LearnChange(ledger.SignHeader(withoutQuorum)), lightclient.ErrInvalidHeader)
	_, isConfirmed := tracker.FindConfirmed(bootclock.Time{})
	require.True(t, isConfirmed)

	_, err := tracker.VerifySignatures(NewHeaderCache(), ledger.SignHeader(change).Encode(), nil)
	require.NoError(t, err)
	_, isConfirmed = tracker.FindConfirmed(bootclock.Time{})
	require.False(t, isConfirmed)
}

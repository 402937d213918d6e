package payout

import (
	"errors"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// runRound returns the first entry, and the outage that ended the round early.
func (p *payoutTest) runRound() (entry *Entry, outage error) {
	p.usePayer(func(payer *Payer) {
		var entries []*Entry
		entries, outage = payer.RunRound(p.ctx, p.withdrawals)
		require.NotEmpty(p.t, entries, outage)
		entry = entries[0]
	})
	return entry, outage
}

// runCompleteRound repeats runRound until no outage ends it early.
func (p *payoutTest) runCompleteRound() *Entry {
	for {
		if entry, outage := p.runRound(); outage == nil {
			return entry
		}
	}
}

func (p *payoutTest) getAnnouncementCount() uint64 {
	count, err := p.Ledger.GetAccountSequence(p.ctx, p.Key.Address())
	require.NoError(p.t, err)
	return count
}

func TestWithheldPaymentOfAChangedRowIsNotRepeated(t *testing.T) {
	network := startNetwork(t)
	for name, test := range map[string]struct{ isRestored, isReleased, hasFirstHeight bool }{
		"FirstHeight above the announcement": {isReleased: true, hasFirstHeight: true},
		"lost store, released":               {isReleased: true},
		"lost store, expired":                {},
		"restored store, released":           {isRestored: true, isReleased: true},
		"restored store, expired":            {isRestored: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, network.Kestrel)
			p.Window.Validity = 4 * shortValidity
			p.runToState(StatePaid)
			backup, err := os.ReadFile(p.storePath)
			require.NoError(t, err)
			if !test.isRestored {
				backup = nil
			}
			p.waitForNextWindow()
			p.withdrawals = append(p.withdrawals, p.withdrawals[0])
			p.withdrawals[0].ID = "2"
			withheld := p.signWithoutSubmitting()
			require.NoError(t, os.WriteFile(p.storePath, backup, 0o600))

			if test.hasFirstHeight {
				tip, err := p.Ledger.GetTip(t.Context())
				require.NoError(t, err)
				tip, err = p.Ledger.WaitForBlock(t.Context(), tip.Height())
				require.NoError(t, err)
				p.FirstHeight = tip.Height()
				p.withdrawals = p.withdrawals[:1]
			}
			p.withdrawals[0].Memo = "changed"
			for range 5 {
				_, _ = p.runRound()
			}
			if test.isReleased && p.executeTransaction(withheld) {
				_, err = p.payWithdrawals()
				require.ErrorIs(t, err, ErrReusedID)
			} else {
				p.runToState(StatePaid)
				require.False(t, p.executeTransaction(withheld))
			}
			p.requirePaymentCount(2)
		})
	}
}

func TestConcurrentStoresPayOneVersionOfARow(t *testing.T) {
	network := startNetwork(t)
	first := newPayoutTest(t, network, network.Kestrel)
	first.Window.Validity = 2 * shortValidity
	second := *first
	second.storePath += "2"
	second.withdrawals = slices.Clone(first.withdrawals)
	second.withdrawals[0].Memo = "changed"

	// Each signs before a block shows anything of the other.
	first.waitForNextWindow()
	first.signRound()
	second.signRound()
	first.runToState(StatePaid)
	entries, err := second.payWithdrawals()
	require.NoError(t, err)
	require.ErrorIs(t, entries[0].Failure, ErrReusedID)
	first.requirePaymentCount(1)
}

func TestConcurrentStoresPayOneVersionOfARowOnVersion2(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version2 })
	first := newPayoutTest(t, network, network.Kestrel)
	first.Window.Validity = 2 * shortValidity
	second := *first
	second.storePath += "2"
	second.withdrawals = slices.Clone(first.withdrawals)
	second.withdrawals[0].Memo = "changed"

	// Both start in one window, and so sign at the start of the next.
	first.waitForNextWindow()
	failures := make([]error, 2)
	var runs sync.WaitGroup
	for index, p := range []*payoutTest{first, &second} {
		runs.Go(func() {
			entries, err := p.payWithdrawals()
			failures[index] = errors.Join(err, summarizeFailures(entries))
		})
	}
	runs.Wait()
	first.requirePaymentCount(1)
	require.Contains(t, failures, nil)
	require.ErrorIs(t, errors.Join(failures...), ErrReusedID)
}

func TestUnfundedAnnouncementIsReplacedAfterADepositInAnotherDenom(t *testing.T) {
	t.Parallel()
	for name, signedCount := range map[string]int{"later withdrawal": 1, "withdrawal of the same round": 2} {
		t.Run(name, func(t *testing.T) {
			// The first window of a new network has its whole length.
			network := startNetwork(t)
			p := newPayoutTest(t, network, network.Kestrel)
			p.Key = protocol.GeneratePrivateKey()
			p.Window.Validity = protocol.MaxValidity
			withdrawals := []Withdrawal{p.withdrawals[0], p.withdrawals[0]}
			withdrawals[0].ID, withdrawals[0].Denom = "0", "ukes"
			p.withdrawals = withdrawals[:signedCount]
			signed, _ := p.signRound()
			reference, err := client.NewReference(signed)
			require.NoError(t, err)
			p.fundSender(network, initialBalance)
			p.withdrawals = []Withdrawal{withdrawals[1], withdrawals[0]}
			for entry := new(Entry); entry.State != StatePaid; {
				entry = p.runCompleteRound()
				require.NotEqual(t, StateUnsigned, entry.State)
				require.NoError(t, entry.Failure)
			}
			tip, err := p.Ledger.GetTip(t.Context())
			require.NoError(t, err)
			require.Less(t, tip.Height(), reference.ValidUntilHeight, "the payment waited for the expiry of the unfunded announcement")
			p.requirePaymentCount(1)
		})
	}
}

func TestExecutedRoundDoesNotDelayAnotherStore(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.withdrawals = append(p.withdrawals, p.withdrawals[0])
	p.withdrawals[1].ID = "2"
	p.runToState(StatePaid)
	require.NoError(t, os.Remove(p.storePath))

	p.withdrawals = append(p.withdrawals, p.withdrawals[0])
	p.withdrawals[0].ID = "3"
	entry, outage := p.runRound()
	if outage != nil {
		require.NotContains(t, outage.Error(), "may be pending")
	}
	require.NoError(t, entry.Failure)
	p.runToState(StatePaid)
	p.requirePaymentCount(3)
}

func TestUnfundedWithdrawalCostsAtMostOneAnnouncement(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = shortValidity
	p.withdrawals[0].Amount = protocol.NewAmount(initialBalance - devnet.DefaultMinimumFee)
	_, err := p.payWithdrawals()
	require.ErrorContains(t, err, `amount "1003"`)

	for entry := new(Entry); entry.ExpiredCount == 0; {
		entry, _ = p.runRound()
	}
	for range 3 {
		if entry, outage := p.runRound(); outage == nil {
			require.Equal(t, StateUnsigned, entry.State)
			require.Equal(t, protocol.CodeInsufficientFunds, protocol.GetRejectionCode(entry.Failure))
		}
	}
	require.LessOrEqual(t, p.getAnnouncementCount(), uint64(1))
	p.fundSender(network, initialBalance)
	p.runToState(StatePaid)
}

func TestReservedMemoAndShortWindowAreRefused(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.withdrawals[0].Memo = announcementMemoPrefix + "0"
	_, err := p.payWithdrawals()
	require.ErrorContains(t, err, "is reserved")

	p.withdrawals[0].Memo = ""
	p.Window = client.WindowOptions{Validity: 3 * p.Ledger.Schedule().BlockInterval}
	_, err = p.payWithdrawals()
	require.ErrorContains(t, err, "spans 3 blocks, expected at least 4")
	require.Zero(t, p.getAnnouncementCount())
}

func TestVersion2LedgerFindsAPooledPaymentWithoutAnnouncements(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version2 })
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = 4 * shortValidity
	p.withdrawals[0].Memo = "004217"
	pooled, _ := p.signRound()
	require.NoError(t, os.Remove(p.storePath))
	p.withdrawals[0].Memo = "4217"
	p.usePayer(func(payer *Payer) {
		rejections, err := p.Ledger.Submit(t.Context(), pooled)
		require.NoError(t, errors.Join(err, errors.Join(rejections...)))
		_, err = payer.Pay(t.Context(), p.withdrawals, nil)
		require.ErrorIs(t, err, ErrReusedID)
	})
	p.requirePaymentCount(1)

	p.withdrawals[0].ID = "2"
	p.AllowRepeats = true
	p.runToState(StatePaid)
	p.requirePaymentCount(2)
}

func TestVersion2LedgerDoesNotRepeatAWithheldPaymentOfAChangedRow(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version2 })
	for name, isRestored := range map[string]bool{"lost store": false, "restored store": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, network.Kestrel)
			p.Window.Validity = 2 * shortValidity
			p.runToState(StatePaid)
			backup, err := os.ReadFile(p.storePath)
			require.NoError(t, err)
			if !isRestored {
				backup = nil
			}
			p.waitForNextWindow()
			p.withdrawals = append(p.withdrawals, p.withdrawals[0])
			p.withdrawals[0].ID = "2"
			withheld := p.signWithoutSubmitting()
			require.NoError(t, os.WriteFile(p.storePath, backup, 0o600))

			p.withdrawals[0].Memo = "changed"
			p.runToState(StatePaid)
			require.False(t, p.executeTransaction(withheld), "the withheld payment executed after its replacement")
			p.requirePaymentCount(2)
		})
	}
}

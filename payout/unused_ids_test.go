package payout

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestCheckUnusedIDsOutlastsAnUnannouncedPayment(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version2 })
	p := newPayoutTest(t, network, network.Kestrel)
	// This run submits no announcement, like release 0.2.0.
	p.SkipHistory, p.Window.Validity = true, 2*shortValidity
	p.waitForNextWindow()
	withheld, _ := p.signRound()
	reference, err := client.NewReference(withheld)
	require.NoError(t, err)
	require.NoError(t, os.Remove(p.storePath))

	p.SkipHistory = false
	p.requireWaitForExpiry("1", reference)
}

// requireWaitForExpiry repeats CheckUnusedIDs until it accepts id, whose transaction must have expired by then.
func (p *payoutTest) requireWaitForExpiry(id string, reference client.Reference) {
	t := p.t
	p.usePayer(func(payer *Payer) {
		for {
			checkErr := payer.CheckUnusedIDs(t.Context(), []string{id})
			tip, err := p.Ledger.GetTip(t.Context())
			require.NoError(t, err)
			if checkErr == nil {
				require.GreaterOrEqual(t, tip.Height(), reference.ValidUntilHeight, "the payment can still execute")
				return
			}
			require.ErrorIs(t, checkErr, client.ErrUnavailable)
			_, err = p.Ledger.WaitForBlock(t.Context(), tip.Height())
			require.NoError(t, err)
		}
	})
}

func TestCheckUnusedIDsAcceptsOnlyAnIDWhoseTransactionExpired(t *testing.T) {
	network := startNetwork(t)
	for name, isSubmitted := range map[string]bool{"expired": false, "executed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, network.Kestrel)
			p.Window.Validity = 2 * shortValidity
			signed := p.signWithoutSubmitting()
			isExecuted := isSubmitted && p.executeTransaction(signed)
			reference, err := client.NewReference(signed)
			require.NoError(t, err)
			_, err = p.Ledger.WaitForBlock(p.ctx, reference.ValidUntilHeight+attestationBlockCount)
			require.NoError(t, err)

			p.usePayer(func(payer *Payer) {
				for err = client.ErrUnavailable; errors.Is(err, client.ErrUnavailable) && p.ctx.Err() == nil; {
					err = payer.CheckUnusedIDs(p.ctx, []string{"1", "1"})
				}
			})
			if isExecuted {
				require.ErrorContains(t, err, "is paid on ledger kestrel")
				return
			}
			require.NoError(t, err)
			require.Equal(t, 1, p.runToState(StatePaid).ExpiredCount)
		})
	}
}

func TestCheckUnusedIDsComparesAgainOnlyAfterANewPayment(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	other := *p
	other.storePath += ".other"
	other.runToState(StatePaid)
	comparisonCount := 0
	p.ListPaymentIDs = func(id string) []string {
		comparisonCount++
		return []string{id}
	}
	p.usePayer(func(payer *Payer) {
		for range 3 {
			require.NoError(t, payer.CheckUnusedIDs(p.ctx, []string{"2"}))
		}
		require.Equal(t, 1, comparisonCount)
		require.ErrorIs(t, payer.CheckUnusedIDs(p.ctx, []string{"1"}), ErrReusedID)

		other.withdrawals[0].ID = "2"
		other.runToState(StatePaid)
		for range 2 {
			require.ErrorIs(t, payer.CheckUnusedIDs(p.ctx, []string{"2"}), ErrReusedID)
		}
	})
}

func TestListUnexecutedIDsOmitsAnExecutedRowBeforeAWait(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version2 })
	p := newPayoutTest(t, network, network.Kestrel)
	p.SkipHistory = true
	signed := p.signWithoutSubmitting()
	p.SkipHistory = false
	listIDs := func() (ids []string) {
		p.usePayer(func(payer *Payer) {
			var err error
			ids, err = payer.ListUnexecutedIDs(p.ctx, p.withdrawals)
			require.NoError(t, err)
		})
		return ids
	}
	require.Equal(t, []string{"1"}, listIDs())
	require.True(t, p.executeTransaction(signed))
	require.Empty(t, listIDs())
}

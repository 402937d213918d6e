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

package mempool

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func (c *cluster) signWithLongMemo(accountIndex int, feeMultiple uint64) []byte {
	transfer := c.BuildTransfer(1)
	transfer.Memo, transfer.Fee = strings.Repeat("m", protocol.MaxMemoSize), protocol.NewAmount(feeMultiple*ledgertest.MinimumFee)
	return c.SignOperation(accountIndex, transfer)
}

func (c *cluster) signWithPaymentID(accountIndex int, feeMultiple uint64) []byte {
	payment := c.BuildPayment(1)
	payment.Fee = protocol.NewAmount(feeMultiple * ledgertest.PaymentFee)
	return c.SignPayment(accountIndex, fmt.Sprint(protocol.GenerateNonce()), payment)
}

// Each step, a new account offers a chain of operations that need a scarce resource, and cancels the chain's first payment.
// Wallets need 60% of that resource, which is more than the share that ignores fees.
func TestCancelledHeavyOperationsDisplaceNoWallet(t *testing.T) {
	const rate, blockCount, stepsPerBlock = 800, 5, 40
	// The chains are twice the rate, and each stays below the weight of a dominant sender.
	const chainWeight, walletWeight = 80, 24
	for name, signHeavy := range map[string]func(c *cluster, accountIndex int, feeMultiple uint64) []byte{
		"channel openings": (*cluster).signOpening,
		"long memos":       (*cluster).signWithLongMemo,
		"payment IDs":      (*cluster).signWithPaymentID,
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && name != "channel openings" {
				t.Skip("it signs 10,000 transactions")
			}
			t.Parallel()
			c, pool, advanceClock := newTimedCluster(t, rate, walletCount+blockCount*stepsPerBlock)
			sample, err := c.Parameters.PrepareTransaction(c.addSequence(0, signHeavy(c, 0, 8), 1))
			require.NoError(t, err)
			weight := c.State().Limits().WeighTransaction(&sample)
			walletIndex, refusedCount := 0, 0
			for step := range blockCount * stepsPerBlock {
				advanceClock(pool.options.Schedule.BlockInterval / stepsPerBlock)
				accountIndex := walletCount + step
				request := c.signCancelledChain(accountIndex, 1)
				for number := 1; number < chainWeight/weight; number++ {
					request = slices.Insert(request, number, c.addSequence(accountIndex, signHeavy(c, accountIndex, 8), uint64(number)))
				}
				_, _ = pool.Submit(testAddress, request)
				for ; walletIndex*weight < (step+1)*walletWeight; walletIndex++ {
					// The rules begin one block after the first failures.
					_, err := pool.Submit(testAddress, [][]byte{signHeavy(c, walletIndex%walletCount, 1)})
					if err != nil && step >= 2*stepsPerBlock {
						refusedCount++
					}
				}
				if (step+1)%stepsPerBlock == 0 {
					c.finalizeProposal(pool)
				}
			}
			require.Zero(t, refusedCount)
		})
	}
}

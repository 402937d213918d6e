package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestSenderIsNotChargedForAnOutflowQuotaThatAnotherUsedUp(t *testing.T) {
	for name, signTransfer := range map[string]func(c *cluster, index uint64) []byte{
		"independent transfers": func(c *cluster, _ uint64) []byte { return c.signTransfers(0, 1, 100)[0] },
		"successors of a transfer": func(c *cluster, index uint64) []byte {
			if index == 0 {
				return c.addSequence(0, c.signTransfers(0, 1, 100)[0], index)
			}
			return c.addSequence(0, c.SignOperation(0, &protocol.Send{Payment: c.BuildTransfer(1).Payment}), index)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0)
			c.UpdateDenom("ukes", func(denom *protocol.DenomParameters) {
				denom.FlowLimit = protocol.FlowLimit{WindowSeconds: 120, MaxOutflow: protocol.NewAmount(1000)}
			})
			c.publishState()
			var request [][]byte
			for index := range uint64(20) {
				request = append(request, signTransfer(c, index))
			}
			c.requireAccepted(c.pools[0], request...)
			c.pools[0].flushBundles()
			c.finalizeBlock(c.BuildBundle(c.signTransfers(1, 1, 950)[0]))
			require.Empty(t, c.pools[0].ListCandidates())
			require.Zero(t, getSenderFailures(c.pools[0]))
		})
	}
}

const unpaidLoadRate, walletCount = 200, 500

// unpaidLoad is honest requests beside new accounts that offer twice the ledger's rate at a high fee, in chains that then fail.
type unpaidLoad struct {
	// isCancelled voids a chain by a cancel of its first payment, and not by spending its funds.
	isCancelled bool
	// Each step offers requestSize honest transactions, of senderCount senders in turn.
	requestSize, senderCount int
	feeMultiple              uint64
	// isCongested uses up the rate of the lowest fee.
	isCongested bool
}

// runUnpaidLoad returns the number of honest requests that were refused in the second half of load.
func runUnpaidLoad(t *testing.T, load unpaidLoad) (c *cluster, advanceClock func(time.Duration), refusedCount int) {
	const blockCount, stepsPerBlock, chainLength = 8, 40, 20
	c, pool, advanceClock := newTimedCluster(t, unpaidLoadRate, walletCount+blockCount*stepsPerBlock)
	var competing []protocol.SignedTransaction
	for step := range blockCount * stepsPerBlock {
		advanceClock(pool.options.Schedule.BlockInterval / stepsPerBlock)
		if accountIndex := walletCount + step; load.isCancelled {
			_, _ = pool.Submit(testAddress, c.signCancelledChain(accountIndex, chainLength))
		} else if _, err := pool.Submit(testAddress, c.signWithFee(accountIndex, chainLength, 8)); err == nil {
			competing = append(competing, c.signTransfers(accountIndex, 1, wholeBalance)[0])
		}
		if load.isCongested {
			chargeLightSenders(pool, 2*unpaidLoadRate)
		}
		var request [][]byte
		for index := range load.requestSize {
			request = append(request, c.signWithFee((step*load.requestSize+index)%load.senderCount, 1, load.feeMultiple)...)
		}
		results, err := pool.Submit(testAddress, request)
		isRefused := err != nil || slices.ContainsFunc(results, func(result Result) bool { return result.Rejection != nil })
		if isRefused && step >= blockCount*stepsPerBlock/2 {
			refusedCount++
		}
		switch {
		case (step+1)%stepsPerBlock != 0:
		case len(competing) == 0:
			c.finalizeProposal(pool)
		default:
			c.finalizeBlock(slices.Insert(pool.ListCandidates(), 0, c.BuildBundle(competing...))...)
			competing = nil
		}
	}
	return c, advanceClock, refusedCount
}

func TestTransactionsThatNeverPayDisplaceNoOthers(t *testing.T) {
	for name, load := range map[string]unpaidLoad{
		"cancels against the lowest fee":      {true, 5, walletCount, 1, false},
		"cancels against a higher fee":        {true, 5, walletCount, 2, true},
		"cancels against a busier sender":     {true, 2, 1, 1, false},
		"overspending against the lowest fee": {false, 5, walletCount, 1, false},
		"overspending against a higher fee":   {false, 5, walletCount, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, advanceClock, refusedCount := runUnpaidLoad(t, load)
			require.Zero(t, refusedCount)

			pool := c.pools[0]
			// Without further failures, the limits become the ledger's again.
			for range 30 {
				advanceClock(time.Second)
				c.finalizeProposal(pool)
			}
			chargeLightSenders(pool, unpaidLoadRate/2)
			c.requireAccepted(pool, c.signCancelledChain(walletCount-1, 2)...)
			chargeLightSenders(pool, 2*unpaidLoadRate)
			advanceClock(900 * time.Millisecond)
			c.requireRefused(pool, "rate", c.signTransfers(0, 1, 1)...)
		})
	}
}

// signCancelledChain returns length sequenced transfers at 8 times the lowest fee, and a cancel of the first without a sequence.
func (c *cluster) signCancelledChain(accountIndex, length int) [][]byte {
	first, cancel := c.BuildPayment(1), c.BuildCancel()
	first.Fee = protocol.NewAmount(8 * ledgertest.PaymentFee)
	cancel.Fee = first.Fee
	request := [][]byte{c.addSequence(accountIndex, c.SignPayment(accountIndex, "first", first), 0)}
	for index, transfer := range c.signWithFee(accountIndex, length-1, 8) {
		request = append(request, c.addSequence(accountIndex, transfer, uint64(index+1)))
	}
	return append(request, c.SignPayment(accountIndex, "first", cancel))
}

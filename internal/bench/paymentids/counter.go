// Package paymentids counts the payment IDs that a ledger executed more than once. It reads only verified blocks, and
// shares neither the ledger's payment log nor its key derivation.
package paymentids

import (
	"context"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/protocol"
)

type payment struct {
	sender protocol.Address
	id     protocol.PaymentID
}

// Counter remembers every executed payment ID of both ledgers. Its zero value is ready to use.
type Counter struct {
	// isRepeated has an entry for each executed payment, by ledger index.
	isRepeated                   [2]map[payment]bool
	executedCount, repeatedCount atomic.Uint64
}

// ConsumeBlock is a follower.Consumer.
func (c *Counter) ConsumeBlock(_ context.Context, block *follower.ObservedBlock) error {
	if c.isRepeated[block.LedgerIndex] == nil {
		c.isRepeated[block.LedgerIndex] = make(map[payment]bool)
	}
	for _, event := range block.Events {
		if recorded, ok := event.(*protocol.PaymentsRecorded); ok {
			for index := range recorded.Payments {
				c.addPayment(block.LedgerIndex, payment{sender: recorded.Payments[index].Sender, id: recorded.Payments[index].PaymentID})
			}
		}
	}
	return nil
}

func (c *Counter) addPayment(ledgerIndex int, executed payment) {
	wasRepeated, wasExecuted := c.isRepeated[ledgerIndex][executed]
	c.isRepeated[ledgerIndex][executed] = wasExecuted
	if !wasExecuted {
		c.executedCount.Add(1)
	} else if !wasRepeated {
		c.repeatedCount.Add(1)
	}
}

// GetCounts returns the number of payment IDs that a transaction has used, and of those that several transactions of one
// sender have. It may be called concurrently with ConsumeBlock.
func (c *Counter) GetCounts() (executedCount, repeatedCount uint64) {
	return c.executedCount.Load(), c.repeatedCount.Load()
}

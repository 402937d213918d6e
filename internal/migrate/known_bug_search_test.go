//go:build knownbugs

package migrate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/payout/store"
)

// countingStore counts the entries of paymentsTable that its updates scan.
type countingStore struct {
	store.Store
	store.Transaction
	entryCount int
}

func (c *countingStore) Update(update func(store.Transaction) error) error {
	return c.Store.Update(func(tx store.Transaction) error {
		c.Transaction = tx
		return update(c)
	})
}

func (c *countingStore) Scan(table string, prefixes []string, visit func(int, string, []byte) error) error {
	return c.Transaction.Scan(table, prefixes, func(prefixIndex int, key string, value []byte) error {
		if table == string(paymentsTable) {
			c.entryCount++
		}
		return visit(prefixIndex, key, value)
	})
}

// See journal/bugs/new-id-is-compared-with-every-earlier-payment.md.
func TestKnownBugNewIDIsComparedWithEveryEarlierPayment(t *testing.T) {
	const paymentCount = 3
	s := startSearchTest(t)
	for index := range uint64(paymentCount) {
		s.executeSend(newWithdrawal(fmt.Sprint(index), index+1))
	}
	s.requireUnpaid(newWithdrawal("first", 100))
	counter := &countingStore{Store: s.Store}
	s.Store = counter
	s.requireUnpaid(newWithdrawal("second", 200))
	require.Less(t, counter.entryCount, paymentCount, "BUG: the lookup of a new ID reads every earlier payment")
}

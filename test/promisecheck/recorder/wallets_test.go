package recorder

import (
	"testing"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

func TestTransactionIsDueIfAcceptedOneSecondBeforeItsLastSlot(t *testing.T) {
	genesisTime := time.Unix(1005, 0)
	// Block 1 took more than an interval, so block 2 has the third slot.
	blocks := []*wire.Block{
		{Header: wire.Header{Height: 1, Time: genesisTime}},
		{Header: wire.Header{Height: 2, Time: genesisTime.Add(27 * time.Second)}},
	}
	slotTime := genesisTime.Add(36 * time.Second)
	for name, testCase := range map[string]struct {
		validUntilHeight uint64
		// acceptLeads has the time from each acceptance to slotTime.
		acceptLeads []time.Duration
		isDue       bool
	}{
		"an interval before the slot":          {2, []time.Duration{12 * time.Second}, true},
		"1 s before the slot":                  {2, []time.Duration{time.Second}, true},
		"999 ms before the slot":               {2, []time.Duration{999 * time.Millisecond}, false},
		"between the slot and the decision":    {2, []time.Duration{-200 * time.Millisecond}, false},
		"in time, and again too late":          {2, []time.Duration{5 * time.Second, 0}, true},
		"the last valid block is not recorded": {3, []time.Duration{-time.Minute}, true},
	} {
		t.Run(name, func(t *testing.T) {
			id := wire.Hash{1}
			gateway := &cluster.Endpoint{Index: 7}
			transaction := &record.Transaction{Transaction: wire.Transaction{ValidUntilHeight: testCase.validUntilHeight}, IsAlwaysValid: true}
			l := &ledger{Ledger: &record.Ledger{
				Genesis:      record.Genesis{GenesisTime: genesisTime, BlockInterval: 12 * time.Second},
				Transactions: map[wire.Hash]*record.Transaction{id: transaction},
				Blocks:       blocks,
			}}
			for _, lead := range testCase.acceptLeads {
				acceptTime := slotTime.Add(-lead)
				l.Submissions = append(l.Submissions, record.Submission{
					Endpoint: gateway.Index, IDs: []wire.Hash{id}, Results: make([]record.SubmitResult, 1), Start: acceptTime, End: acceptTime,
				})
			}
			if isDue := len(l.listDueTransactions(gateway, nil)) > 0; isDue != testCase.isDue {
				t.Errorf("isDue is %t, expected %t", isDue, testCase.isDue)
			}
			if ids := l.listDueTransactions(gateway, map[wire.Hash]bool{id: true}); len(ids) > 0 {
				t.Errorf("listDueTransactions returned the executed transactions %v", ids)
			}
		})
	}
}

package rules

import (
	"testing"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

func TestTimelineHasTheSubmissionsBlocksAndFaultsOfAViolation(t *testing.T) {
	id := wire.Hash{1}
	recorded := &record.Ledger{
		Genesis:      record.Genesis{Ledger: wire.Ledger{ID: "osprey"}},
		Transactions: map[wire.Hash]*record.Transaction{id: {Transaction: wire.Transaction{ValidUntilHeight: 2}}},
		Submissions: []record.Submission{
			{Endpoint: 7, IDs: []wire.Hash{id}, Results: make([]record.SubmitResult, 1), Start: time.Unix(13, 0), End: time.Unix(14, 0)},
		},
		Faults: []record.Fault{{Name: "kill", Start: time.Unix(20, 0), Duration: time.Second}, {Name: "pause", Start: time.Unix(99, 0)}},
	}
	for index := range 3 {
		recorded.Blocks = append(recorded.Blocks, &wire.Block{Header: wire.Header{Height: uint64(index + 1), Time: time.Unix(int64(12*index+12), 0)}})
	}
	report := Report{Results: map[Rule]*Result{ProgressResumes: {Examples: []string{"such as " + id.String()}}}}
	expected := "\nosprey transaction " + id.String() + `, valid_until_height 2 (gateways start at endpoint 0):
  00:00:14.000 endpoint 7: accepted after 1s
  00:00:20.000 fault: kill for 1s
  00:00:24.000 block 2 executed 0 others
`
	if actual := report.FormatTimelines(&record.Record{Ledgers: [2]*record.Ledger{{}, recorded}}); actual != expected {
		t.Errorf("FormatTimelines returned %s, expected %s", actual, expected)
	}
}

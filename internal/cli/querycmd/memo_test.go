package querycmd

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/statusreport"
)

func TestEveryOutputEscapesOnlyTheControlCharactersOfAMemo(t *testing.T) {
	const ordinaryText = "山田\u3000太郎 שלום\u200f 👩\u200d💻"
	const memo = ordinaryText + "\x1b\u202e"
	const expected = ordinaryText + `\x1b\u202e`
	row := statementRow{Change: "1", Memo: memo}
	assert.Contains(t, row.listCells(), expected)
	assert.Contains(t, row.formatLine(nil), expected)
	for _, result := range []console.Report{
		depositRecord{Deposit: &depositReport{Memo: memo}},
		&tracking.TransactionReport{Transaction: &statusreport.Transaction{Payment: &statusreport.Payment{Memo: memo}}},
	} {
		var stdout strings.Builder
		require.NoError(t, (&console.Printer{Stdout: &stdout}).PrintReport(result))
		assert.Contains(t, stdout.String(), expected)
	}
}

func TestCSVRowOfAMultilineMemoIsOneLine(t *testing.T) {
	row := statementRow{Change: "1", Memo: "order 7\n2030-01-01T00:00:00Z,9,deposit\t"}
	assert.Contains(t, row.listCells(), `order 7\n2030-01-01T00:00:00Z,9,deposit\t`)
}

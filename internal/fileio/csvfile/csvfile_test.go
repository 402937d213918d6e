package csvfile

import (
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
)

var testSchema = Schema{Required: []string{"account", "amount"}, Optional: []string{"memo"}}

// readRecords returns ACCOUNT=DIGITS for each record.
func readRecords(text string, schema Schema) (records []string, err error) {
	err = Scan(iotest.OneByteReader(strings.NewReader(text)), schema, func(row Row) error {
		amount, err := row.ParseAmount("amount")
		records = append(records, row.GetText("account")+"="+amount.String())
		return err
	})
	return records, err
}

func TestOrdinaryFormsGiveTheSameRecords(t *testing.T) {
	for name, text := range map[string]string{
		"clean":             "account,amount\na1,1000000\na2,1000\n",
		"numeric memos":     "account,amount,memo\na1,1000000,500\na2,1000,500\n",
		"related columns":   "account,amount,account_name,memo,memo_author\na1,1000000\na2,1000\n",
		"semicolons":        "account;amount\r\na1;1.000.000\r\na2;1000,00\r\n",
		"tabs, empty cell":  "account\tnote\tamount\na1\t\t1 000 000\na2\tx, y\t1_000",
		"CR, other column":  "account,amount,note\ra1,1000000,x\ra2,1000,y\r",
		"title rows":        "\ufeffsep=,\n\"Opening balances, 2030\",\nExported on,2030-01-01\n,\n Account , AMOUNT\na1,1000000\na2,1000\n",
		"digit groups":      "account,amount\na1,\"1,000,000.00\"\na2,\"1,000\"\n",
		"zero padding":      "account,amount\na1,01000000\na2,00001000\n",
		"quotes in a note":  "account,amount,note\na1,1000000,the \"cold\" wallet\na2,1000,\"two\nlines\"\n",
		"ragged rows":       "account,amount,note,\na1,1000000\n\n,,\na2,1000,,,,\n",
		"concatenated file": "account,amount\na1,1000000\naccount,amount\na2,1000\n",
	} {
		records, err := readRecords(text, testSchema)
		require.NoError(t, err, name)
		require.Equal(t, []string{"a1=1000000", "a2=1000"}, records, name)
	}
}

func TestQuotesSeparateAnAmountFromANumericMemo(t *testing.T) {
	records, err := readRecords("account,amount,memo\na1,\"4\",500\na2,5,\"500\"\na3,6,5000\n", testSchema)
	require.NoError(t, err)
	require.Equal(t, []string{"a1=4", "a2=5", "a3=6"}, records)
}

func TestHeaderMayBeOptional(t *testing.T) {
	records, err := readRecords("\na1;5\na2;6", Schema{Required: testSchema.Required, AllowsNoHeader: true})
	require.NoError(t, err)
	require.Equal(t, []string{"a1=5", "a2=6"}, records)
}

var invalidFiles = map[string]string{
	"account,amount,memo\na1,4,500\n":           `amount "4,500": is ambiguous; write 4500 for one number, or "4",500 for two cells`,
	"account,amount,memo\na1,25,000.00\n":       `amount "25,000.00": is ambiguous`,
	"account,amount,memo\na1,+4,500\n":          `amount "+4,500": is ambiguous`,
	"account,amount,memo,x\na1,1,500,000\n":     `amount "1,500,000": is ambiguous`,
	"account,amount,memo,x\na1,1,50,000\n":      `amount "1,50,000": is ambiguous`,
	"account,amount,Memo (optional)\n":          `column "Memo (optional)" looks like "memo"`,
	"account,amount,meom\n":                     `column "meom" looks like "memo"`,
	"account,amount,mem0\n":                     `column "mem0" looks like "memo"`,
	"account,amount,Mémos\n":                    `column "Mémos" looks like "memo"`,
	"account,amount,amount.1\n":                 `column "amount.1" looks like "amount"`,
	"\n":                                        "file is empty",
	"a1,5\n":                                    `add a first row "account,amount"`,
	"title\naccount;amout\n":                    `line 2: header "account;amout" lacks the columns ["amount"]`,
	"account,amount,Amount\n":                   `line 1: header has the column "amount" twice`,
	"a1,5\naccount,amount\na2,6\n":              `line 1: "a1,5" looks like a record`,
	"account,amount\na1,1,000\n":                `line 2: row has 3 cells, but the header has 2: "1,000"`,
	"account,amount,note\na1,1,000\n":           `line 2: amount "1,000": is ambiguous; write 1000 for one number`,
	"account,amount,note\na1,1,500,\n":          `line 2: amount "1,500": is ambiguous`,
	"account,amount\n\na1,1.000\n":              `line 3: amount "1.000": is ambiguous; write 1000 if`,
	"account;amount\na1;1 000,500\n":            "expected a whole number",
	"account,amount\na1,1.500\n":                `line 2: amount "1.500": is ambiguous`,
	"account;amount\na1;1,500\n":                `line 2: amount "1,500": is ambiguous`,
	"account,amount\na1,1.5\n":                  `amount "1.5": expected a whole number`,
	"account,amount\na1,0x10\n":                 `amount "0x10": expected a whole number`,
	"account,amount\na1,-5\n":                   `amount "-5": expected a whole number`,
	"account,amount\na1,1E+15\n":                "format the column as text",
	"account,amount\ra1,5\ra2\r":                `line 3: row "a2" has no amount`,
	"account,amount,note\na1,5,\"cold\na2,6,\n": "line 2: a cell of",
	"account,amount,note\na1,5,\"a\" b\na2,6\n": "line 2: a cell of",
}

func TestAmbiguityNamesTheLineTheValueAndTheFix(t *testing.T) {
	for text, expected := range invalidFiles {
		_, err := readRecords(text, testSchema)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestFormulasStayText(t *testing.T) {
	for text, expected := range map[string]string{
		"=1+1": "'=1+1", " @SUM(A1)": "' @SUM(A1)", "-2": "'-2", "a;=1": "a;'=1", "order 7": "order 7", "": "",
		"\u3000\u200f=1": "'\u3000\u200f=1",
	} {
		require.Equal(t, expected, EscapeFormula(text))
	}
}

func FuzzScan(f *testing.F) {
	for text := range invalidFiles {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		// The header search has a fixed cost, and a row with a quote needs a second reader.
		alloctest.RequireAtMost(t, 8<<20+2000*len(text), func() { _, _ = readRecords(text, testSchema) })
	})
}

func TestLabelledAddressAboveTheHeaderOfAListIsRefused(t *testing.T) {
	for _, label := range []string{"hot ", "hot: ", "'"} {
		text := label + "kestrel1" + strings.Repeat("q", 38) + "\npath,account\nx,a1\n"
		_, err := readRecords(text, Schema{Required: []string{"account"}, AllowsNoHeader: true})
		require.ErrorContains(t, err, "looks like a record", label)
	}
}

func TestRecordOfAnotherLayoutAboveTheHeaderIsRefused(t *testing.T) {
	address := "kestrel1" + strings.Repeat("q", 38)
	const table = "\nnote,account,amount\nx,a1,5\n"
	for _, line := range []string{address, strings.ToUpper(address), address + ",5", "x;" + address + ";5", address + " 5"} {
		_, err := readRecords(line+table, testSchema)
		require.ErrorContains(t, err, "looks like a record", line)
	}
	records, err := readRecords("Payments of "+address+table, testSchema)
	require.NoError(t, err)
	require.Equal(t, []string{"a1=5"}, records)
}

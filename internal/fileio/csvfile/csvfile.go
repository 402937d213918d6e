// Package csvfile is the one reader of CSV input. It reads a table as spreadsheets and people save it:
// with commas, semicolons, tabs or vertical bars, any line ending, a byte order mark, title rows, empty
// rows, other columns and grouped digits. Where a file has two readings, it returns an error that names
// the line, the value and the fix.
package csvfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
)

// Schema names the columns of a table, in lowercase.
type Schema struct {
	// Required starts with a column whose values have no spaces, by which a record differs from a title.
	Required []string
	Optional []string
	// AllowsNoHeader reads a file without a header row in the order of Required.
	AllowsNoHeader bool
}

// Row is one record. It is valid only during the call that receives it.
type Row struct {
	// Line counts from 1.
	Line   int
	layout *layout
	cells  []string
	// text is the record as written, with its quotes.
	text []byte
}

// GetText returns the cell of column without surrounding space, or "" if the row has none.
func (r Row) GetText(column string) string { return r.getCell(slices.Index(r.layout.columns, column)) }

func (r Row) getCell(index int) string {
	if index < 0 || index >= len(r.cells) {
		return ""
	}
	return r.cells[index]
}

// ScanFile is Scan on the file at path.
func ScanFile(path string, schema Schema, visit func(row Row) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := Scan(file, schema, visit); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Scan calls visit for each record of source. It stops at the first error, and wraps it with the line.
func Scan(source io.Reader, schema Schema, visit func(row Row) error) error {
	text := bufio.NewReaderSize(textfile.NormalizeNewlines(textfile.NewReader(source)), maxPreambleSize)
	preamble, err := text.Peek(maxPreambleSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	table, err := detectLayout(string(preamble), schema)
	if err != nil {
		return err
	}
	if _, err := text.Discard(table.dataOffset); err != nil {
		return err
	}
	records := newRecordReader(text, table.delimiter)
	for {
		cells, line, err := records.readRecord()
		if errors.Is(err, io.EOF) {
			return nil
		}
		row := Row{Line: table.headerLine + line, layout: table, cells: cells, text: records.text}
		if err == nil {
			err = visitRecord(row, visit)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
}

// visitRecord skips an empty row, and a repeated header such as concatenated files have.
func visitRecord(row Row, visit func(row Row) error) error {
	values := trimTrailingEmpty(row.cells)
	columns := row.layout.columns
	if len(values) == 0 || slices.Equal(values, row.layout.headerCells) {
		return nil
	}
	if len(values) > len(columns) {
		return fmt.Errorf("row has %d cells, but the header has %d: %.100q; put a value that contains %q in double quotes",
			len(values), len(columns), strings.Join(values[len(columns)-1:], string(row.layout.delimiter)), row.layout.delimiter)
	}
	for _, column := range row.layout.schema.Required {
		if row.GetText(column) == "" {
			return fmt.Errorf("row %.200q has no %s; fill in that cell or delete the row",
				strings.Join(values, string(row.layout.delimiter)), column)
		}
	}
	return visit(row)
}

func trimTrailingEmpty(cells []string) []string {
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// formulaPattern also matches after a semicolon, a tab or a newline, where a spreadsheet of another locale
// starts a new cell.
var formulaPattern = regexp.MustCompile(`(^|[;\t\r\n])([\p{Zs}\p{Cf}"]*[-=+@＝＋－＠])`)

// EscapeFormula returns text in a form that a spreadsheet shows instead of evaluating it.
func EscapeFormula(text string) string { return formulaPattern.ReplaceAllString(text, "$1'$2") }

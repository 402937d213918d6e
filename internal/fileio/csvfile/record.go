package csvfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
)

// recordReader accepts a quote inside an unquoted cell. The lazy mode of csv.Reader that allows it also
// lets an unclosed quote absorb the following rows, so a record with a quote is parsed again strictly.
type recordReader struct {
	reader *csv.Reader
	// unparsed holds the input from offset on that reader has buffered.
	unparsed bytes.Buffer
	offset   int64
	// text is the latest record. It is valid until the next read.
	text []byte
}

func newCSVReader(source io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(source)
	reader.Comma = delimiter
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	// With tabs, trimming would drop empty cells and shift the rest of the row.
	reader.TrimLeadingSpace = delimiter != '\t'
	return reader
}

func newRecordReader(source io.Reader, delimiter rune) *recordReader {
	records := new(recordReader)
	records.reader = newCSVReader(io.TeeReader(source, &records.unparsed), delimiter)
	records.reader.LazyQuotes = true
	return records
}

// readRecord returns the trimmed cells of the next record, and its first line.
func (r *recordReader) readRecord() (cells []string, line int, err error) {
	if cells, err = r.reader.Read(); err != nil {
		return nil, 0, err
	}
	line, _ = r.reader.FieldPos(0)
	r.text = bytes.Trim(r.unparsed.Next(int(r.reader.InputOffset()-r.offset)), "\n")
	r.offset = r.reader.InputOffset()
	for index, cell := range cells {
		cells[index] = strings.TrimSpace(cell)
	}
	return cells, line, checkQuotes(r.text, r.reader.Comma)
}

func checkQuotes(record []byte, delimiter rune) error {
	if bytes.IndexByte(record, '"') < 0 {
		return nil
	}
	firstLine, _, isMultiline := bytes.Cut(record, []byte("\n"))
	_, err := newCSVReader(bytes.NewReader(record), delimiter).Read()
	if err == nil || (errors.Is(err, csv.ErrBareQuote) && !isMultiline) {
		return nil
	}
	return fmt.Errorf(`a cell of %.200q starts with a double quote but does not end with one; close it, and write an inner quote as ""`,
		firstLine)
}

// splitLine ignores errors, because a title may be any text.
func splitLine(line string, delimiter rune) []string {
	cells, _, _ := newRecordReader(strings.NewReader(line), delimiter).readRecord()
	return cells
}

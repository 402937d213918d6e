package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/proofrelay/proofrelay/internal/editdistance"
)

const (
	// The header must be within both of these limits.
	maxPreambleSize      = 64 << 10
	maxPreambleLineCount = 100

	delimiters = ",;\t|"
)

var (
	columnNameReplacer = strings.NewReplacer(" ", "_", "-", "_")
	nonLetterPattern   = regexp.MustCompile(`\PL`)
	// addressPattern matches an address, also a mistyped one.
	addressPattern = regexp.MustCompile(`(?i)[a-z][a-z0-9-]*1[a-z0-9]{30,}`)
)

// layout is the shape of one file.
type layout struct {
	schema    Schema
	delimiter rune
	// headerCells is the header as written, and columns holds its normalized names.
	headerCells []string
	columns     []string
	// The records start at dataOffset, after headerLine.
	dataOffset int
	headerLine int
}

// detectLayout finds the header, which also determines the delimiter: the first line that has every
// required column under one of the delimiters.
func detectLayout(preamble string, schema Schema) (*layout, error) {
	lines := strings.SplitAfter(preamble, "\n")
	lines = lines[:min(len(lines), maxPreambleLineCount)]
	var best *layout
	bestMissingCount := len(schema.Required)
	offset := 0
	for index, line := range lines {
		offset += len(line)
		for _, delimiter := range delimiters {
			candidate := &layout{schema: schema, delimiter: delimiter, dataOffset: offset, headerLine: index + 1}
			candidate.setHeader(splitLine(line, delimiter))
			if missingCount := len(candidate.listMissingColumns()); missingCount < bestMissingCount {
				best = candidate
				bestMissingCount = missingCount
			}
		}
		if bestMissingCount == 0 {
			return best, best.checkHeader(lines[:index])
		}
	}
	switch {
	case best != nil:
		return nil, fmt.Errorf("line %d: header %.200q lacks the columns %q",
			best.headerLine, strings.TrimSpace(lines[best.headerLine-1]), best.listMissingColumns())
	case schema.AllowsNoHeader:
		return detectHeaderlessLayout(preamble, schema), nil
	case strings.TrimSpace(preamble) == "":
		return nil, fmt.Errorf("file is empty, expected a header with the columns %q", schema.Required)
	default:
		return nil, fmt.Errorf("the first %d lines have no header; add a first row %q",
			maxPreambleLineCount, strings.Join(schema.Required, ","))
	}
}

// detectHeaderlessLayout takes the delimiter that splits the first row into the most cells.
func detectHeaderlessLayout(preamble string, schema Schema) *layout {
	firstLine, _, _ := strings.Cut(strings.TrimSpace(preamble), "\n")
	delimiter := slices.MaxFunc([]rune(delimiters), func(left, right rune) int {
		return len(splitLine(firstLine, left)) - len(splitLine(firstLine, right))
	})
	return &layout{schema: schema, delimiter: delimiter, columns: schema.Required}
}

func (l *layout) setHeader(cells []string) {
	l.headerCells = trimTrailingEmpty(cells)
	for _, cell := range l.headerCells {
		l.columns = append(l.columns, columnNameReplacer.Replace(strings.ToLower(cell)))
	}
}

func (l *layout) listMissingColumns() []string {
	return slices.DeleteFunc(slices.Clone(l.schema.Required),
		func(name string) bool { return slices.Contains(l.columns, name) })
}

func (l *layout) findLastRequiredIndex() (lastIndex int) {
	for _, name := range l.schema.Required {
		lastIndex = max(lastIndex, slices.Index(l.columns, name))
	}
	return lastIndex
}

// findSimilarColumn returns the index of an unknown column that may be meant as name, or -1. Beside name itself, only
// a copy such as "amount.1" is, so that "customer_id" can accompany "id".
func (l *layout) findSimilarColumn(name string) int {
	isMissing := !slices.Contains(l.columns, name)
	name = extractLetters(name)
	return slices.IndexFunc(l.columns, func(column string) bool {
		if slices.Contains(l.schema.Required, column) || slices.Contains(l.schema.Optional, column) {
			return false
		}
		letters := extractLetters(column)
		return letters == name || (isMissing && (strings.Contains(letters, name) || editdistance.IsOneEditApart([]rune(letters), []rune(name))))
	})
}

// extractLetters also removes accents, and maps full-width letters to ordinary ones.
func extractLetters(text string) string {
	return nonLetterPattern.ReplaceAllString(norm.NFKD.String(text), "")
}

// checkHeader refuses a record among titleLines, which would be lost silently. Sorting a whole sheet moves
// the header below some records.
func (l *layout) checkHeader(titleLines []string) error {
	for _, name := range slices.Concat(l.schema.Required, l.schema.Optional) {
		if index := slices.Index(l.columns, name); slices.Contains(l.columns[index+1:], name) {
			return fmt.Errorf("line %d: header has the column %q twice; rename or delete one", l.headerLine, name)
		}
		if index := l.findSimilarColumn(name); index >= 0 {
			return fmt.Errorf("line %d: column %.100q looks like %q, but would be ignored; name it %[3]q, or something unrelated",
				l.headerLine, l.headerCells[index], name)
		}
	}
	for index, line := range titleLines {
		if l.isRecord(line) {
			return fmt.Errorf("line %d: %.200q looks like a record, but the header is on line %d; move the header to the top",
				index+1, strings.TrimSpace(line), l.headerLine)
		}
	}
	return nil
}

// isRecord reports whether line, which is above the header, is a record and not a title. In concatenated files a record
// can have other columns or another delimiter.
func (l *layout) isRecord(line string) bool {
	row := Row{layout: l, cells: splitLine(line, l.delimiter)}
	isComplete := !slices.ContainsFunc(l.schema.Required, func(name string) bool { return row.GetText(name) == "" })
	key := row.GetText(l.schema.Required[0])
	if isComplete && strings.ContainsAny(key, digitCharacters) && !strings.Contains(key, " ") {
		return true
	}
	// A title may name an address after other text, except where an address alone is a record.
	hasAddress := func(cell string) bool {
		match := addressPattern.FindStringIndex(cell)
		return match != nil && (match[0] == 0 || len(l.schema.Required) == 1)
	}
	return strings.ContainsFunc(delimiters, func(delimiter rune) bool {
		return slices.ContainsFunc(splitLine(line, delimiter), hasAddress)
	})
}

package csvfile

import (
	"regexp"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	digitCharacters = "0123456789"
	// unmarkedNumber matches plain digits, or groups whose separator is nowhere a decimal mark.
	unmarkedNumber = `\d+|[1-9]\d{0,2}(?:[_'’\p{Zs}]\d{3})+`
)

var (
	// Each pattern captures the whole part of a number whose fraction, if any, is zero.
	decimalPointPattern = regexp.MustCompile(`^\+?(` + unmarkedNumber + `|[1-9]\d{0,2}(?:,\d{2,3})*,\d{3})(?:\.0+)?$`)
	decimalCommaPattern = regexp.MustCompile(`^\+?(` + unmarkedNumber + `|[1-9]\d{0,2}(?:\.\d{3})+)(?:,0+)?$`)
	// singleMarkPattern matches a number whose only mark may be a decimal mark or a group separator.
	singleMarkPattern = regexp.MustCompile(`^\+?[1-9]\d{0,2}[.,]\d{3}$`)
	exponentPattern   = regexp.MustCompile(`^[\d.,]+[eE]\+?\d+$`)
	nonDigitPattern   = regexp.MustCompile(`\D`)
	// groupedPrefixPattern captures the first cells of a row if they also read as one number with grouped digits.
	groupedPrefixPattern = regexp.MustCompile(`^(\+?[1-9]\d{0,2}(?:,\d{2,3})*,\d{3}(?:\.\d*)?)(?:,|$)`)
)

// GetDigits returns the decimal digits of the whole, non-negative number in column.
func (r Row) GetDigits(column string) (string, error) {
	text := r.GetText(column)
	if err := r.checkNotSplit(column); err != nil || isDigits(text) {
		return text, err
	}
	withPoint := decimalPointPattern.FindStringSubmatch(text)
	withComma := decimalCommaPattern.FindStringSubmatch(text)
	// Where the comma is the decimal mark, a spreadsheet separates cells with something else.
	hasGroupingComma := r.layout.delimiter == ',' && strings.Contains(text, ",")
	switch {
	case singleMarkPattern.MatchString(text) && !hasGroupingComma:
		return "", protocol.Rejectf(protocol.CodeInvalidField, column, text,
			"is ambiguous; write %s if the mark groups digits, and otherwise a whole number", removeSeparators(text))
	case withPoint != nil:
		return removeSeparators(withPoint[1]), nil
	case withComma != nil:
		return removeSeparators(withComma[1]), nil
	case exponentPattern.MatchString(text):
		return "", protocol.Rejectf(protocol.CodeInvalidField, column, text,
			"may have been rounded by a spreadsheet; format the column as text and write every digit")
	default:
		return "", protocol.Rejectf(protocol.CodeInvalidField, column, text,
			"expected a whole number without a sign or a unit; amounts are in base units")
	}
}

// ParseAmount returns the number of base units in column.
func (r Row) ParseAmount(column string) (protocol.Amount, error) {
	digits, err := r.GetDigits(column)
	if err != nil {
		return protocol.Amount{}, err
	}
	return protocol.ParseAmount(column, digits)
}

// checkNotSplit refuses an unquoted 4,500 whose second group would be read as the next column.
func (r Row) checkNotSplit(column string) error {
	index := slices.Index(r.layout.columns, column)
	// A split moves every later value to the right, so the last one ends up beyond the required columns.
	isShifted := len(trimTrailingEmpty(r.cells)) > r.layout.findLastRequiredIndex()+1
	if r.layout.delimiter != ',' || r.getCell(index) == "" || !isShifted {
		return nil
	}
	match := groupedPrefixPattern.FindStringSubmatch(strings.Join(r.cells[index:], ","))
	if match == nil || !strings.Contains(strings.ReplaceAll(string(r.text), " ", ""), r.cells[index]+","+r.cells[index+1]) {
		return nil // A quote at the comma shows that it separates two cells.
	}
	return protocol.Rejectf(protocol.CodeInvalidField, column, match[1],
		`is ambiguous; write %s for one number, or "%s",%s for two cells`,
		strings.ReplaceAll(match[1], ",", ""), r.cells[index], r.cells[index+1])
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, digitCharacters) == "" }

func removeSeparators(text string) string { return nonDigitPattern.ReplaceAllString(text, "") }

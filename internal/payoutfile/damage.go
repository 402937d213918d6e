package payoutfile

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/proofrelay/proofrelay/internal/fileio/csvfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// spreadsheetPrecision is the number of significant digits that a spreadsheet keeps.
const spreadsheetPrecision = 15

// damageKind is a form that a spreadsheet gives to a cell whose original text is lost.
type damageKind struct {
	description string
	// requiredCharacters, of which a match has at least one, spares most cells the pattern.
	requiredCharacters string
	pattern            *regexp.Regexp
}

var (
	commonDamageKinds = []damageKind{
		{"a number in scientific notation", "+-", regexp.MustCompile(`^-?\d([.,]\d+)?[eE][+-]\d{2,3}$`)},
		{"the result of a failed formula", "#:", regexp.MustCompile(`^(#[\p{Lu}/0¿¡]+[!?]|#N/A|#{3,}|Err:\d{3})$`)},
		{"a value with a spreadsheet's text marker", "='", regexp.MustCompile(`^(=".*"|'\d+)$`)},
		{"text with lost characters", "?\ufffd", regexp.MustCompile(`\x{FFFD}|(^|[\s_-])\?\?`)},
		{"UTF-8 that was read in another encoding", "ÂÃÐÑâãäåæçèé", regexp.MustCompile(
			`[ÂÃÐÑ]` + continuationByte + `|â€|([â-é]` + continuationByte + `{2}){2}`)},
	}
	// idDamageKinds adds forms that are ordinary in a memo. An ID in one of them changes with the cell's format.
	idDamageKinds = append([]damageKind{
		{"a formatted number", ".,'’ \u00a0\u202f%", regexp.MustCompile(`^(\d+\.0*[1-9]\d*|\d+,\d+|[\d.,]+%|[1-9]\d{0,2}([.,'’\p{Zs}]\d{3})+([.,]0+)?)$`)},
		{"a date or a time", "/.-: ", regexp.MustCompile(`(?i)^(\d{1,2}[/.-]\d\d?[/.-](\d\d){1,2}|\d{4}/\d\d?/\d\d?|` +
			`\d\d?[-. ]+` + monthName + `([- ]\d{2,4})?|` + monthName + `-\d\d|([\d/.-]+ )?\d\d?:\d\d(:\d\d)?( [ap]m)?)$`)},
		{"text with lost or invisible characters", "?\u00a0\u200b\u200e\u200f\ufeff", regexp.MustCompile(``)},
	}, commonDamageKinds...)
	// memoDamageKinds adds the form that NormalizeID undoes.
	memoDamageKinds = append([]damageKind{
		{"a whole number with an added fraction", ".", regexp.MustCompile(`^\d+\.0$`)},
	}, commonDamageKinds...)
)

const (
	monthName = `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)`
	// continuationByte matches the bytes 0x80 to 0xBF as Windows-1252 shows them.
	continuationByte = `[\x{80}-\x{BF}€‚ƒ„…†‡ˆ‰Š‹ŒŽ‘’“”•–—˜™š›œžŸ]`
)

// damageDetector examines one text column. The other columns have a checksum or a strict syntax.
type damageDetector struct {
	column string
	kinds  []damageKind
	// roundingErr names the first long number. hasExactNumber is set if any has a digit that rounding would have cleared.
	roundingErr    error
	hasExactNumber bool
}

func (d *damageDetector) checkCell(row csvfile.Row) error {
	text := row.GetText(d.column)
	for _, kind := range d.kinds {
		if strings.ContainsAny(text, kind.requiredCharacters) && kind.pattern.MatchString(text) {
			return d.newDamageError(row, kind.description)
		}
	}
	if len(text) > spreadsheetPrecision && isDigits(text) {
		d.hasExactNumber = d.hasExactNumber || text[0] == '0' || strings.Trim(text[spreadsheetPrecision:], "0") != ""
		if d.roundingErr == nil {
			d.roundingErr = fmt.Errorf("line %d: %w", row.Line,
				d.newDamageError(row, fmt.Sprintf("a number that was rounded to %d digits", spreadsheetPrecision)))
		}
	}
	return nil
}

// checkRounding runs after the last row. A spreadsheet rounds a whole column, whereas one number can end in 0 by chance.
func (d *damageDetector) checkRounding() error {
	if d.hasExactNumber {
		return nil
	}
	return d.roundingErr
}

func (d *damageDetector) newDamageError(row csvfile.Row, description string) error {
	return protocol.Rejectf(protocol.CodeInvalidField, d.column, row.GetText(d.column),
		"looks like %s; restore the original text and format the column as text, or pass --verbatim if it is correct", description)
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

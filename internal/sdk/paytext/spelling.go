package paytext

import (
	"cmp"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/proofrelay/proofrelay/protocol"
)

// dottedIPattern matches the case folding of U+0130, the Turkish capital of i.
var dottedIPattern = regexp.MustCompile(`i\x{307}+`)

// NormalizeID returns a key that survives a change of letter case or Unicode composition, and a tool that rewrites 007
// as 7 or 7.0. Payment IDs derive from it, so it must never change.
func NormalizeID(id string) string {
	if utf8.RuneCountInString(id) == len(id) {
		return SimplifyID(id)
	}
	// Folding alone keeps U+0131 apart from its capital, I.
	folded := cases.Fold().String(strings.ToUpper(norm.NFD.String(id)))
	return norm.NFC.String(dottedIPattern.ReplaceAllString(folded, "i"))
}

// SimplifyID removes the leading zeros and the zero fraction of a number, and makes any other id lowercase. That is
// the whole normalization of release 0.2.0. Nonces and payment IDs derive from it, so it must never change.
func SimplifyID(id string) string {
	digits, fraction, hasFraction := strings.Cut(id, ".")
	isNumber := digits != "" && strings.Trim(digits, "0123456789") == ""
	if isNumber && (!hasFraction || (fraction != "" && strings.Trim(fraction, "0") == "")) {
		return cmp.Or(strings.TrimLeft(digits, "0"), "0")
	}
	return strings.ToLower(id)
}

// TrimInvisible removes the spaces, control characters and format characters at both ends of id.
func TrimInvisible(id string) string {
	return strings.TrimFunc(id, func(character rune) bool {
		return unicode.In(character, unicode.White_Space, unicode.Cc, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point)
	})
}

// CheckVisibleEnds refuses an id with an invisible first or last character, which looks like another ID.
func CheckVisibleEnds(id string) error {
	if trimmed := TrimInvisible(id); trimmed != id {
		return protocol.Rejectf(protocol.CodeInvalidField, "id", id,
			"begins or ends with a space or an invisible character, and so differs from %s; if this is intended, pass --confirm-unusual",
			protocol.QuoteText(trimmed))
	}
	return nil
}

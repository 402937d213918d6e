package protocol

import (
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// layoutControls holds the characters outside category Cc that break a line, or that reorder or hide the text after
// them: line separators, bidirectional embeddings, overrides and isolates, and interlinear annotations. Directional
// marks and joiners affect only their neighbors, and ordinary text needs them.
var layoutControls = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x2028, Hi: 0x202e, Stride: 1},
	{Lo: 0x2066, Hi: 0x206f, Stride: 1},
	{Lo: 0xfff9, Hi: 0xfffb, Stride: 1},
}}

var quoteEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// EscapeText makes a user's text, such as a memo, safe to display. It replaces invalid UTF-8 and control characters,
// other than allowedControls, with Go escapes. Every other character is unchanged.
func EscapeText(text string, allowedControls ...rune) string {
	var escaped strings.Builder
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		isInvalid := character == utf8.RuneError && size == 1
		if isInvalid || (unicode.In(character, unicode.Cc, layoutControls) && !slices.Contains(allowedControls, character)) {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		} else {
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

// QuoteText is EscapeText as a Go string literal, so that text cannot imitate the fields around it.
func QuoteText(text string) string { return `"` + EscapeText(quoteEscaper.Replace(text)) + `"` }

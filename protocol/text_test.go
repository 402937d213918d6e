package protocol_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestOrdinaryCharactersAreNotEscaped(t *testing.T) {
	for _, text := range []string{
		"山田\u3000太郎", "10\u00a0€", "1\u202f000", "שלום\u200f!", "a\u200e\u061c", "می\u200cروم", "👩\u200d💻", "❤\ufe0f",
		"🏴\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f", "\ufffd",
	} {
		require.Equal(t, text, protocol.EscapeText(text))
		require.EqualError(t, protocol.Rejectf(protocol.CodeInvalidField, "memo", text, "too long"), `memo "`+text+`": too long`)
	}
}

func TestControlCharactersAreEscaped(t *testing.T) {
	const expected = `"\x00\x1b[2J\r\n\t\x7f\u0085\u009b\u2028\u2029\u202a\u202e\u2066\u2069\ufff9\xff\"\\n"`
	text, err := strconv.Unquote(expected)
	require.NoError(t, err)
	require.Equal(t, expected, protocol.QuoteText(text))
	require.Equal(t, "\\r\n", protocol.EscapeText("\r\n", '\n'))
}

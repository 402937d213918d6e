package keyfile

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/term"
)

func TestMnemonicPromptReadsPastEmptyLinesInsideTheWords(t *testing.T) {
	const nextLine = "passphrase"
	for name, testCase := range map[string]struct {
		input             string
		expectedWordCount int
	}{
		"one line":             {strings.Repeat("word ", 24) + "\r\r", 24},
		"two halves":           {strings.Repeat(strings.Repeat("word ", 12)+"\r\r", 2), 24},
		"numbered with CRLF":   {"\r\n" + strings.Repeat("1. word\r\n\r\n", 24), 24},
		"shorter with a point": {strings.Repeat("word ", 12) + "\r\r.\r", 12},
	} {
		t.Run(name, func(t *testing.T) {
			var output strings.Builder
			terminal := term.NewTerminal(struct {
				io.Reader
				io.Writer
			}{strings.NewReader(testCase.input + nextLine + "\r"), &output}, "")
			mnemonic, err := readMnemonicLines(terminal)
			require.NoError(t, err)
			require.Equal(t, testCase.expectedWordCount, strings.Count(mnemonic, "word"))
			require.NotRegexp(t, `word\b`, output.String())
			remaining, err := terminal.ReadPassword("")
			require.NoError(t, err)
			require.Equal(t, nextLine, remaining)
		})
	}
}

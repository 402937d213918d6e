package keyscmd

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/protocol"
)

const mnemonicWordsPerLine = 4

func newKeyGenerateCommand(app *console.Application) *cobra.Command {
	var useMnemonic bool
	command := newKeyWriteCommand(app, "new FILE", "Generate a key", func(string) (protocol.PrivateKey, string, error) {
		if !useMnemonic {
			return protocol.GeneratePrivateKey(), "", nil
		}
		mnemonic := client.GenerateMnemonic()
		key, err := client.RestoreKey(mnemonic, 0)
		return key, mnemonic, err
	})
	command.Flags().BoolVar(&useMnemonic, "mnemonic", false, "derive the key from 24 new BIP-39 words, and print them as its backup")
	return command
}

func newKeyRestoreCommand(app *console.Application) *cobra.Command {
	var accountIndex uint32
	command := newKeyWriteCommand(app, "restore FILE", "Store the key of the BIP-39 words from the terminal or standard input",
		func(string) (key protocol.PrivateKey, _ string, err error) {
			mnemonic, err := readMnemonicInput()
			if err == nil {
				key, err = client.RestoreKey(mnemonic, accountIndex)
			}
			return key, "", err
		})
	command.Flags().Uint32Var(&accountIndex, "account-index", 0, "`INDEX` of a further key of the same words")
	return command
}

func readMnemonicInput() (string, error) {
	if term.IsTerminal(int(os.Stdin.Fd())) {
		return keyfile.PromptMnemonic()
	}
	text, err := readSecretInput()
	return string(text), err
}

func writeMnemonic(output io.Writer, mnemonic string) {
	fmt.Fprint(output, "\nWrite down these words. They are shown only once, and whoever has them can spend your funds.\n")
	for index, word := range strings.Fields(mnemonic) {
		separator := "\t"
		if (index+1)%mnemonicWordsPerLine == 0 {
			separator = "\n"
		}
		fmt.Fprintf(output, "%2d. %s%s", index+1, word, separator)
	}
}

package keyfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"

	"golang.org/x/term"

	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
)

// PassphraseVariable is the environment variable that can hold the passphrase.
const PassphraseVariable = "PROOFRELAY_PASSPHRASE"

const maxMnemonicWords = 24

// ErrNoPassphrase reports that no source supplied a non-empty passphrase.
var ErrNoPassphrase = errors.New("no passphrase: pass a passphrase file, set " + PassphraseVariable + " or type one in a terminal")

// PassphraseSource reads a non-empty passphrase from the first available of a
// file's first line, PassphraseVariable and the terminal.
type PassphraseSource struct {
	path string
}

// NewPassphraseSource returns a source that prefers the file at path, unless path is empty.
func NewPassphraseSource(path string) PassphraseSource { return PassphraseSource{path: path} }

// Get returns the passphrase of an existing key file.
func (s PassphraseSource) Get() (string, error) { return s.readPassphrase("Passphrase: ") }

// GetNew returns the passphrase for a new key file. On a terminal it asks twice.
func (s PassphraseSource) GetNew() (string, error) {
	return s.readPassphrase("New passphrase: ", "Repeat passphrase: ")
}

func (s PassphraseSource) readPassphrase(prompts ...string) (passphrase string, err error) {
	passphrase = os.Getenv(PassphraseVariable)
	if s.path != "" {
		passphrase, err = readFirstLine(s.path)
	} else if passphrase == "" && term.IsTerminal(int(os.Stdin.Fd())) {
		passphrase, err = promptPassphrase(prompts)
	}
	if err == nil && passphrase == "" {
		err = ErrNoPassphrase
	}
	return passphrase, err
}

func readFirstLine(path string) (string, error) {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read passphrase file: %w", err)
	}
	line, _, _ := strings.Cut(string(text), "\n")
	if line = strings.TrimSuffix(line, "\r"); line == "" {
		return "", fmt.Errorf("first line of passphrase file %s is empty", path)
	}
	return line, nil
}

// promptPassphrase requires the same answer to every prompt.
func promptPassphrase(prompts []string) (passphrase string, err error) {
	err = runHiddenPrompts("passphrase", func(terminal *term.Terminal) error {
		for index, prompt := range prompts {
			answer, err := terminal.ReadPassword(prompt)
			if err != nil {
				return err
			}
			if index > 0 && answer != passphrase {
				return errors.New("the passphrases differ")
			}
			passphrase = answer
		}
		return nil
	})
	return passphrase, err
}

// PromptMnemonic reads words from the terminal without echo.
func PromptMnemonic() (mnemonic string, err error) {
	err = runHiddenPrompts("mnemonic", func(terminal *term.Terminal) (readErr error) {
		mnemonic, readErr = readMnemonicLines(terminal)
		return readErr
	})
	return mnemonic, err
}

// readMnemonicLines reads up to an empty line that follows maxMnemonicWords words, or up to a line with only a point. An earlier
// empty line can be part of a pasted mnemonic. Its remaining lines would reach the shell, and its start can be another valid mnemonic.
func readMnemonicLines(terminal *term.Terminal) (mnemonic string, _ error) {
	for prompt := "Words (hidden; end with an empty line): "; ; {
		line, err := terminal.ReadPassword(prompt)
		line = strings.TrimSpace(line)
		wordCount := len(strings.FieldsFunc(mnemonic, func(character rune) bool { return !unicode.IsLetter(character) }))
		if err != nil || line == "." || (line == "" && wordCount >= maxMnemonicWords) {
			return mnemonic, err
		}
		mnemonic = strings.TrimSpace(mnemonic + " " + line)
		if prompt = ""; line == "" {
			prompt = fmt.Sprintf(`%d of %d words (enter more, or "." if there are none): `, wordCount, maxMnemonicWords)
		}
	}
}

// runHiddenPrompts calls prompt in raw mode, in which Ctrl-C ends a read, so the terminal's echo is always restored.
func runHiddenPrompts(secretName string, prompt func(*term.Terminal) error) (err error) {
	descriptor := int(os.Stdin.Fd())
	previousState, err := term.MakeRaw(descriptor)
	if err != nil {
		return fmt.Errorf("read %s: %w", secretName, err)
	}
	defer func() { err = errors.Join(err, term.Restore(descriptor, previousState)) }()
	terminal := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{os.Stdin, os.Stderr}, "")
	if err = prompt(terminal); errors.Is(err, io.EOF) {
		fmt.Fprintln(terminal)
		return fmt.Errorf("%s entry was canceled", secretName)
	}
	return err
}

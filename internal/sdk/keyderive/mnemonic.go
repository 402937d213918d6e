package keyderive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/blinklabs-io/go-bip39"
	"golang.org/x/text/unicode/norm"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// mnemonicEntropySize gives 24 words, whose checksum detects 255 of 256 wrong words. That of 12 words detects 15 of 16.
	mnemonicEntropySize = 32
	// accountPathFormat is the BIP-44 path of an account. The coin type is "PRT" in ASCII.
	accountPathFormat = "m/44'/5263956'/%d'"
)

// ErrInvalidMnemonic means that a text is no BIP-39 mnemonic. The error names the cause, and contains none of the words.
var ErrInvalidMnemonic = errors.New("invalid mnemonic")

// mnemonicToken matches a word or a number. Every other character is a separator.
var mnemonicToken = regexp.MustCompile(`[\pL\pM]+|[0-9]+`)

// GenerateMnemonic returns 24 random English BIP-39 words, for RestoreKey. Whoever knows them controls the key.
func GenerateMnemonic() string {
	entropy := make([]byte, mnemonicEntropySize)
	_, _ = rand.Read(entropy)                 // crypto/rand.Read never returns an error.
	mnemonic, _ := bip39.NewMnemonic(entropy) // It fails only for another size.
	return mnemonic
}

// RestoreKey returns the key of an English BIP-39 mnemonic: the SLIP-10 key at m/44'/5263956'/accountIndex' below the
// seed with an empty passphrase. A customer's first key has accountIndex 0. Letter case and separators are ignored, and
// numbered words are sorted by their numbers.
func RestoreKey(mnemonic string, accountIndex uint32) (protocol.PrivateKey, error) {
	words, err := parseMnemonic(mnemonic)
	if err != nil {
		return protocol.PrivateKey{}, fmt.Errorf("%w: %w", ErrInvalidMnemonic, err)
	}
	return DeriveKey(bip39.NewSeed(strings.Join(words, " "), ""), fmt.Sprintf(accountPathFormat, accountIndex))
}

// parseMnemonic has its own error messages, because those of package bip39 quote words.
func parseMnemonic(text string) ([]string, error) {
	tokens := mnemonicToken.FindAllString(strings.ToLower(norm.NFKD.String(text)), -1)
	words := slices.DeleteFunc(slices.Clone(tokens), isNumberToken)
	if !slices.Contains([]int{12, 15, 18, 21, 24}, len(words)) {
		return nil, fmt.Errorf("the word count is %d, expected 12, 15, 18, 21 or 24", len(words))
	}
	if len(tokens) > len(words) {
		if words = sortNumberedWords(tokens, len(words)); words == nil {
			return nil, errors.New("the numbering is incomplete: put each number from 1 on before one word, or remove all numbers")
		}
	}
	for index, word := range words {
		if _, isListed := bip39.GetWordIndex(word); !isListed {
			return nil, fmt.Errorf("word %d is not in the English BIP-39 word list", index+1)
		}
	}
	if !bip39.IsMnemonicValid(strings.Join(words, " ")) {
		return nil, errors.New("the checksum does not match: a word is wrong, or the words are in another order")
	}
	return words, nil
}

func isNumberToken(token string) bool { return token[0] <= '9' }

// sortNumberedWords returns nil unless tokens are pairs of a number and a word, with each number from 1 to wordCount.
// A backup in two columns is copied as 1, 13, 2, 14 and so on.
func sortNumberedWords(tokens []string, wordCount int) []string {
	if len(tokens) != 2*wordCount {
		return nil
	}
	words := make([]string, wordCount)
	for pair := range slices.Chunk(tokens, 2) {
		number, err := strconv.Atoi(pair[0])
		if err != nil || number < 1 || number > wordCount || words[number-1] != "" || isNumberToken(pair[1]) {
			return nil
		}
		words[number-1] = pair[1]
	}
	return words
}

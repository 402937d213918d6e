// Package keyfile stores one Ed25519 key per JSON file. The public key is always
// readable, and the seed is encrypted with an age passphrase unless the
// passphrase is empty. A key file is never overwritten, and no error message
// contains its secret. A signer file has the same form, with the command of an
// external signer instead of a seed.
package keyfile

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"
	"golang.org/x/text/unicode/norm"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// FormatVersion is the version of a key file.
const FormatVersion = 1

// ErrWrongPassphrase reports that the passphrase does not decrypt a key file.
var ErrWrongPassphrase = errors.New("passphrase is incorrect")

// document is the contents of a key file. It has Seed, EncryptedSeed or Command.
type document struct {
	Version       int                `json:"version"`
	PublicKey     protocol.PublicKey `json:"public_key"`
	Seed          string             `json:"seed,omitempty"`           // hexadecimal
	EncryptedSeed []byte             `json:"encrypted_seed,omitempty"` // an age file that holds Seed
	Command       []string           `json:"command,omitempty"`
	Timeout       tomlfile.Duration  `json:"timeout,omitzero"`
}

// Write creates a key file at path that only its owner can read. An empty
// passphrase stores the seed unencrypted. It fails if path exists.
func Write(path string, key protocol.PrivateKey, passphrase string) error {
	contents, err := encodeKey(key, passphrase)
	if err != nil {
		return fmt.Errorf("encode key file %s: %w", path, err)
	}
	return createFile(path, contents)
}

func createFile(path string, contents []byte) error {
	if err := durablefile.Create(path, append(contents, '\n'), 0o600); err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	return nil
}

// Read returns the key in the file at path. It calls getPassphrase only if the file is encrypted.
func Read(path string, getPassphrase func() (string, error)) (protocol.PrivateKey, error) {
	contents, err := readDocument(path)
	if err != nil {
		return protocol.PrivateKey{}, err
	}
	key, err := contents.decodeKey(getPassphrase)
	if err != nil {
		return protocol.PrivateKey{}, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

// ReadPublicKey returns the public key in the file at path, which needs no passphrase.
func ReadPublicKey(path string) (protocol.PublicKey, error) {
	contents, err := readDocument(path)
	return contents.PublicKey, err
}

// ParseSeed returns the key whose RFC 8032 seed is text, in hexadecimal.
func ParseSeed(text []byte) (protocol.PrivateKey, error) {
	seed, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(seed) != protocol.SeedSize {
		return protocol.PrivateKey{}, fmt.Errorf("seed is not %d hexadecimal digits", 2*protocol.SeedSize)
	}
	return protocol.NewPrivateKey([protocol.SeedSize]byte(seed)), nil
}

func encodeKey(key protocol.PrivateKey, passphrase string) (_ []byte, err error) {
	seed := key.Seed()
	contents := document{Version: FormatVersion, PublicKey: key.PublicKey()}
	if passphrase == "" {
		contents.Seed = hex.EncodeToString(seed[:])
	} else if contents.EncryptedSeed, err = encryptSeed(hex.AppendEncode(nil, seed[:]), passphrase); err != nil {
		return nil, err
	}
	return json.MarshalIndent(contents, "", "  ")
}

func readDocument(path string) (contents document, err error) {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return document{}, fmt.Errorf("read key file: %w", err)
	}
	if err = json.Unmarshal(text, &contents); err == nil {
		err = contents.validate()
	}
	if err != nil {
		return document{}, fmt.Errorf("key file %s: %w", path, err)
	}
	return contents, nil
}

func (d document) validate() error {
	if d.PublicKey == (protocol.PublicKey{}) {
		return errors.New("public_key is missing")
	}
	if d.Command != nil && (d.Seed != "" || d.EncryptedSeed != nil) {
		return errors.New("it has both a command and a seed")
	}
	return tomlfile.CheckVersion(d.Version, FormatVersion)
}

func (d document) decodeKey(getPassphrase func() (string, error)) (key protocol.PrivateKey, err error) {
	if d.Command != nil {
		return key, errors.New("it names an external signer, but this use needs the seed")
	}
	seed := []byte(d.Seed)
	if d.EncryptedSeed != nil {
		if seed, err = decryptSeed(d.EncryptedSeed, getPassphrase); err != nil {
			return key, err
		}
	}
	if key, err = ParseSeed(seed); err == nil && key.PublicKey() != d.PublicKey {
		err = fmt.Errorf("public_key %s does not belong to the seed", d.PublicKey)
	}
	return key, err
}

func encryptSeed(seed []byte, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	var ciphertext bytes.Buffer
	writer, err := age.Encrypt(&ciphertext, recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(seed)
	err = errors.Join(err, writer.Close())
	return ciphertext.Bytes(), err
}

func decryptSeed(ciphertext []byte, getPassphrase func() (string, error)) ([]byte, error) {
	passphrase, err := getPassphrase()
	if err != nil {
		return nil, err
	}
	// Keyboards and editors differ in whether an accented letter is one code point or two. The file was encrypted with
	// the form that was typed then, so the other forms are tried if this one fails.
	var identities []age.Identity
	forms := []string{passphrase, norm.NFC.String(passphrase), norm.NFD.String(passphrase)}
	for index, form := range forms {
		if slices.Contains(forms[:index], form) {
			continue
		}
		identity, err := age.NewScryptIdentity(form)
		if err != nil {
			return nil, err
		}
		identities = append(identities, identity)
	}
	reader, err := age.Decrypt(bytes.NewReader(ciphertext), identities...)
	if errors.Is(err, age.ErrIncorrectIdentity) {
		if strings.TrimSpace(passphrase) != passphrase {
			return nil, fmt.Errorf("%w; it starts or ends with white space, which is significant", ErrWrongPassphrase)
		}
		return nil, ErrWrongPassphrase
	}
	if err != nil {
		return nil, fmt.Errorf("encrypted_seed: %w", err)
	}
	return io.ReadAll(reader)
}

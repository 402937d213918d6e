package client

import (
	"github.com/proofrelay/proofrelay/internal/sdk/keyderive"
	"github.com/proofrelay/proofrelay/protocol"
)

// DeriveKey returns the Ed25519 key at path, such as "m/44'/1'/7'", below a seed of 16 to 64 bytes, as SLIP-10
// specifies. Ed25519 has only hardened derivation, so each index must end with ', h or H.
func DeriveKey(seed []byte, path string) (protocol.PrivateKey, error) {
	return keyderive.DeriveKey(seed, path)
}

// ErrInvalidMnemonic means that a text is no BIP-39 mnemonic. The error names the cause, and contains none of the words.
var ErrInvalidMnemonic = keyderive.ErrInvalidMnemonic

// GenerateMnemonic returns 24 random English BIP-39 words, for RestoreKey. Whoever knows them controls the key.
func GenerateMnemonic() string {
	return keyderive.GenerateMnemonic()
}

// RestoreKey returns the key of an English BIP-39 mnemonic: the SLIP-10 key at m/44'/5263956'/accountIndex' below the
// seed with an empty passphrase. A customer's first key has accountIndex 0. Letter case and separators are ignored, and
// numbered words are sorted by their numbers.
func RestoreKey(mnemonic string, accountIndex uint32) (protocol.PrivateKey, error) {
	return keyderive.RestoreKey(mnemonic, accountIndex)
}

package wire

import (
	"crypto/ed25519"
	"encoding/base32"
	"encoding/hex"
	"strings"
)

const (
	bech32Alphabet  = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
	bech32mConstant = 0x2bc830a3
)

// Address identifies an account on either ledger.
type Address [20]byte

func (a Address) String() string { return hex.EncodeToString(a[:]) }

// DeriveAddress returns the address of a public key.
func DeriveAddress(key ed25519.PublicKey) Address {
	hash := ComputeHash(key)
	return Address(hash[:len(Address{})])
}

// FormatBech32 returns the address as bech32m text (BIP 350) for one ledger.
func (a Address) FormatBech32(ledgerID string) string {
	text := base32.NewEncoding(bech32Alphabet).EncodeToString(a[:])
	checksum := uint32(1)
	addSymbol := func(symbol byte) {
		overflow := checksum >> 25
		checksum = checksum&0x1ffffff<<5 ^ uint32(symbol)
		for bit, generator := range [...]uint32{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
			checksum ^= generator * (overflow >> bit & 1)
		}
	}
	for _, character := range []byte(ledgerID) {
		addSymbol(character >> 5)
	}
	addSymbol(0)
	for _, character := range []byte(ledgerID) {
		addSymbol(character & 31)
	}
	for _, character := range []byte(text + "qqqqqq") {
		addSymbol(byte(strings.IndexByte(bech32Alphabet, character)))
	}
	for shift := 25; shift >= 0; shift -= 5 {
		text += string(bech32Alphabet[(checksum^bech32mConstant)>>shift&31])
	}
	return ledgerID + "1" + text
}

// Key is the key pair of an account or a validator.
type Key struct {
	Private ed25519.PrivateKey
	Public  ed25519.PublicKey
	Address Address
}

// DeriveKey returns the test key with the given name. Anyone can derive it.
func DeriveKey(name string) Key {
	seed := ComputeHash([]byte(name))
	private := ed25519.NewKeyFromSeed(seed[:])
	public := private.Public().(ed25519.PublicKey)
	return Key{Private: private, Public: public, Address: DeriveAddress(public)}
}

package protocol

import (
	"crypto/rand"
	"encoding/hex"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Ed25519 sizes.
const (
	SeedSize      = ed25519.SeedSize
	PublicKeySize = ed25519.PublicKeySize
	SignatureSize = ed25519.SignatureSize
)

// Signature is an Ed25519 signature.
type Signature [SignatureSize]byte

// PublicKey is an Ed25519 public key. Its text form is lowercase hexadecimal.
type PublicKey [PublicKeySize]byte

// NewVerifyOptions returns the ZIP-215 rules, under which single and batch verification agree.
func NewVerifyOptions() *ed25519.Options {
	return &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
}

// ParsePublicKey parses 64 hexadecimal digits. field names the input in an error.
func ParsePublicKey(field, text string) (publicKey PublicKey, err error) {
	err = parseHex(publicKey[:], field, text)
	return publicKey, err
}

// Address returns the account that the key controls, on either ledger.
func (k PublicKey) Address() Address {
	digest := HashBytes(k[:])
	return Address(digest[:AddressSize])
}

// Validate refuses a key that is not a curve point, or that has small order: under ZIP-215 anyone can
// sign for such a key.
func (k PublicKey) Validate() error { return k.validateAt(LatestVersion) }

// validateAt accepts, for version 1, a key that is not a curve point. Release 0.1.0 did, a genesis cannot be
// edited, and nobody can sign for such a key.
func (k PublicKey) validateAt(version Version) error {
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&k)); err != nil {
		if version <= Version1 {
			return nil
		}
		return Rejectf(CodeInvalidField, "public_key", k, "is not an Ed25519 public key")
	}
	if point.IsSmallOrder() {
		return Rejectf(CodeInvalidField, "public_key", k, "has small order, so anyone could sign for it")
	}
	return nil
}

// Verify reports whether signature is valid for message under ZIP-215.
func (k PublicKey) Verify(message []byte, signature Signature) bool {
	return ed25519.VerifyWithOptions(k[:], message, signature[:], NewVerifyOptions())
}

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error {
	return parseHex(k[:], "public_key", string(text))
}

// PrivateKey is an Ed25519 signing key. Formatting one prints only its public key.
type PrivateKey struct {
	key ed25519.PrivateKey
}

// NewPrivateKey derives a key from its RFC 8032 seed.
func NewPrivateKey(seed [SeedSize]byte) PrivateKey {
	return PrivateKey{ed25519.NewKeyFromSeed(seed[:])}
}

// GeneratePrivateKey returns a new random key.
func GeneratePrivateKey() PrivateKey {
	var seed [SeedSize]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return NewPrivateKey(seed)
}

// Seed returns the secret from which NewPrivateKey derives k.
func (k PrivateKey) Seed() [SeedSize]byte { return [SeedSize]byte(k.key[:SeedSize]) }

// PublicKey returns the public half of k.
func (k PrivateKey) PublicKey() PublicKey { return PublicKey(k.key[SeedSize:]) }

// Address returns the account that k controls.
func (k PrivateKey) Address() Address { return k.PublicKey().Address() }

// Sign signs message.
func (k PrivateKey) Sign(message []byte) Signature { return Signature(ed25519.Sign(k.key, message)) }

func (k PrivateKey) String() string { return "private key of " + k.PublicKey().String() }

// GoString keeps the seed out of %#v output.
func (k PrivateKey) GoString() string { return k.String() }

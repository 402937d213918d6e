package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// HashSize is the length of a SHA-256 digest.
const HashSize = sha256.Size

// Hash is a SHA-256 digest. Its text form is lowercase hexadecimal.
type Hash [HashSize]byte

// HashBytes returns the SHA-256 digest of data.
func HashBytes(data []byte) Hash { return sha256.Sum256(data) }

// ParseHash parses 64 hexadecimal digits in either case. field names the input in an error.
func ParseHash(field, text string) (hash Hash, err error) {
	err = parseHex(hash[:], field, text)
	return hash, err
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// IsZero reports whether every byte is zero.
func (h Hash) IsZero() bool { return h == Hash{} }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return parseHex(h[:], "hash", string(text)) }

func parseHex(destination []byte, field, text string) error {
	decoded, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(decoded) != len(destination) {
		return Rejectf(CodeInvalidField, field, text, "expected %d hexadecimal digits", 2*len(destination))
	}
	copy(destination, decoded)
	return nil
}

func appendHashes(buffer []byte, hashes ...Hash) []byte {
	for index := range hashes {
		buffer = append(buffer, hashes[index][:]...)
	}
	return buffer
}

package keyderive

import (
	"crypto/hmac"
	"crypto/sha512"
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/proofrelay/proofrelay/protocol"
)

// Constants of SLIP-10 for Ed25519.
const (
	minDerivationSeedSize = 16
	maxDerivationSeedSize = 64
	masterHMACKey         = "ed25519 seed"
	hardenedIndexBit      = 1 << 31
)

// DeriveKey returns the Ed25519 key at path, such as "m/44'/1'/7'", below a seed of 16 to 64 bytes, as SLIP-10
// specifies. Ed25519 has only hardened derivation, so each index must end with ', h or H.
func DeriveKey(seed []byte, path string) (protocol.PrivateKey, error) {
	if len(seed) < minDerivationSeedSize || len(seed) > maxDerivationSeedSize {
		return protocol.PrivateKey{}, protocol.Rejectf(protocol.CodeInvalidField, "seed", "",
			"has %d bytes, expected %d to %d", len(seed), minDerivationSeedSize, maxDerivationSeedSize)
	}
	indexes, err := parseDerivationPath(path)
	if err != nil {
		return protocol.PrivateKey{}, err
	}
	// node is a private key followed by its chain code.
	node := computeHMAC([]byte(masterHMACKey), seed)
	for _, index := range indexes {
		message := append([]byte{0}, node[:protocol.SeedSize]...)
		node = computeHMAC(node[protocol.SeedSize:], binary.BigEndian.AppendUint32(message, index|hardenedIndexBit))
	}
	return protocol.NewPrivateKey([protocol.SeedSize]byte(node)), nil
}

func computeHMAC(key, message []byte) []byte {
	mac := hmac.New(sha512.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

func parseDerivationPath(path string) (indexes []uint32, err error) {
	segments := strings.Split(strings.ReplaceAll(strings.ToLower(strings.TrimSpace(path)), "h", "'"), "/")
	isValid := segments[0] == "m"
	for _, segment := range segments[1:] {
		digits, isHardened := strings.CutSuffix(segment, "'")
		index, err := strconv.ParseUint(digits, 10, 31)
		isValid = isValid && isHardened && err == nil
		indexes = append(indexes, uint32(index))
	}
	if !isValid {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "path", path,
			"expected m and hardened indexes below 2147483648, such as m/44'/1'/7'")
	}
	return indexes, nil
}

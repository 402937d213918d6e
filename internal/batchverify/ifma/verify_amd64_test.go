//go:build !purego

package ifma

import (
	"crypto/sha512"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// batchSizes covers both windows, and a last vector that holds only the base point.
var batchSizes = []int{1, 2, 7, 8, 9, 16, wideWindowThreshold - 1, wideWindowThreshold, 160}

func signEntries(count int) (entries []Entry) {
	for index := range count {
		key := protocol.NewPrivateKey(protocol.HashBytes(fmt.Append(nil, index)))
		message := make([]byte, index%300)
		signature := key.Sign(message)
		entries = append(entries, Entry{PublicKey: new([32]byte(key.PublicKey())), Signature: (*[64]byte)(&signature), Message: message})
	}
	return entries
}

func verifyWithLibrary(entry Entry) bool {
	return protocol.PublicKey(*entry.PublicKey).Verify(entry.Message, *entry.Signature)
}

func encodeInteger(value *big.Int) (encoded [32]byte) {
	slices.Reverse(value.FillBytes(encoded[:]))
	return encoded
}

func compressPoint(point *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
}

// listEdgeEncodings returns, with both parity bits, every small-order point, every y that is not below p, and
// the canonical form of each such y.
func listEdgeEncodings() (encodings [][32]byte) {
	for _, torsion := range curve.EIGHT_TORSION {
		encodings = append(encodings, compressPoint(torsion))
	}
	for excess := range int64(19) {
		encodings = append(encodings, encodeInteger(big.NewInt(excess)), encodeInteger(new(big.Int).Add(fieldOrder, big.NewInt(excess))))
	}
	for _, encoding := range encodings {
		encoding[31] ^= 0x80
		encodings = append(encodings, encoding)
	}
	return encodings
}

func TestBatchFailsForOneAlteredSignatureAtAnyIndex(t *testing.T) {
	requireSupport(t)
	for _, size := range batchSizes {
		entries := signEntries(size)
		require.True(t, VerifyBatch(entries), "size %d", size)
		for index := range entries {
			altered := slices.Clone(entries)
			altered[index].Message = []byte("other")
			require.False(t, VerifyBatch(altered), "index %d of %d", index, size)
		}
	}
}

func TestEveryBitOfKeyAndSignatureIsChecked(t *testing.T) {
	requireSupport(t)
	entries := signEntries(3)
	for _, field := range [][]byte{entries[1].PublicKey[:], entries[1].Signature[:]} {
		for bit := range 8 * len(field) {
			field[bit/8] ^= 1 << (bit % 8)
			require.False(t, VerifyBatch(entries), "bit %d of %d bytes", bit, len(field))
			field[bit/8] ^= 1 << (bit % 8)
		}
	}
	require.True(t, VerifyBatch(entries))
}

func TestSmallOrderAndNonCanonicalEncodingsMatchTheLibrary(t *testing.T) {
	requireSupport(t)
	validPairs := make(map[[2][32]byte]bool)
	others := signEntries(2)
	for _, key := range listEdgeEncodings() {
		for _, nonce := range listEdgeEncodings() {
			entry := Entry{PublicKey: &key, Signature: new([64]byte), Message: []byte("message")}
			copy(entry.Signature[:], nonce[:])
			expected := verifyWithLibrary(entry)
			require.Equal(t, expected, VerifyBatch([]Entry{others[0], entry, others[1]}), "A %x, R %x", key, nonce)
			if expected {
				validPairs[[2][32]byte{key, nonce}] = true
			}
		}
	}
	require.Len(t, validPairs, 14*14, "the eight small-order points have 14 encodings")
}

func TestDecompressionAcceptsTheSameEncodingsAsTheLibrary(t *testing.T) {
	requireSupport(t)
	encodings := listEdgeEncodings()
	for index := range 400 {
		encodings = append(encodings, protocol.HashBytes(fmt.Append(nil, index)))
	}
	entries := signEntries(laneCount)
	for index, encoding := range encodings {
		_, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
		altered := slices.Clone(entries)
		altered[index%laneCount].PublicKey = &encoding
		require.Equal(t, err == nil, new(workspace).decompressPoints(altered), "%x", encoding)
	}
}

func TestTorsionComponentsOfKeyAndNonceAreAccepted(t *testing.T) {
	requireSupport(t)
	secret := scalar.NewFromUint64(12345)
	product := curve.NewEdwardsPoint().Mul(curve.ED25519_BASEPOINT_POINT, secret)
	for _, keyTorsion := range curve.EIGHT_TORSION {
		for _, nonceTorsion := range curve.EIGHT_TORSION {
			key := compressPoint(curve.NewEdwardsPoint().Add(product, keyTorsion))
			nonce := compressPoint(curve.NewEdwardsPoint().Add(product, nonceTorsion))
			digest := sha512.Sum512(slices.Concat(nonce[:], key[:]))
			s, err := scalar.NewFromBytesModOrderWide(digest[:])
			require.NoError(t, err)
			entry := Entry{PublicKey: &key, Signature: new([64]byte)}
			copy(entry.Signature[:], nonce[:])
			require.NoError(t, s.Add(s.Mul(s, secret), secret).ToBytes(entry.Signature[32:]))
			require.True(t, verifyWithLibrary(entry))
			require.True(t, VerifyBatch([]Entry{entry}))
		}
	}
}

func addToS(entry Entry, addend *big.Int) {
	bigEndian := slices.Clone(entry.Signature[32:])
	slices.Reverse(bigEndian)
	sum := encodeInteger(new(big.Int).Add(new(big.Int).SetBytes(bigEndian), addend))
	copy(entry.Signature[32:], sum[:])
}

func TestScalarPlusGroupOrderIsRejected(t *testing.T) {
	requireSupport(t)
	groupOrder, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	entries := signEntries(2)
	addToS(entries[0], groupOrder)
	require.False(t, VerifyBatch(entries))
}

func TestOppositeErrorsDoNotCancel(t *testing.T) {
	requireSupport(t)
	for _, size := range batchSizes[1:] {
		entries := signEntries(size)
		addToS(entries[0], big.NewInt(1))
		addToS(entries[size-1], big.NewInt(-1))
		require.False(t, VerifyBatch(entries), "size %d", size)
	}
}

func FuzzVerifyBatchMatchesLibrary(f *testing.F) {
	requireSupport(f)
	others := signEntries(255)
	f.Add([]byte("message"), []byte{}, uint8(0), uint8(0))
	f.Add([]byte{}, []byte{}, uint8(200), uint8(77))
	f.Add([]byte{1}, []byte{40: 1}, uint8(8), uint8(3))
	f.Fuzz(func(t *testing.T, message, flippedBits []byte, otherCount, position uint8) {
		key := protocol.NewPrivateKey(protocol.HashBytes(message))
		publicKey := key.PublicKey()
		signature := key.Sign(message)
		encoded := slices.Concat(publicKey[:], signature[:])
		entry := Entry{PublicKey: (*[32]byte)(encoded), Signature: (*[64]byte)(encoded[32:]), Message: message}
		entries := slices.Insert(slices.Clone(others[:otherCount]), int(min(position, otherCount)), entry)
		require.True(t, VerifyBatch(entries))
		for index := range min(len(encoded), len(flippedBits)) {
			encoded[index] ^= flippedBits[index]
		}
		require.Equal(t, verifyWithLibrary(entry), VerifyBatch(entries))
	})
}

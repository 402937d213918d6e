//go:build !purego

package ifma

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"golang.org/x/sys/cpu"

	"github.com/proofrelay/proofrelay/internal/batchhash"
)

const (
	// coefficientSize gives an invalid batch a probability of 2^-128 of passing.
	coefficientSize = 16
	pointSize       = 32
)

var basePoint = (*[pointSize]byte)(edwards25519.NewGeneratorPoint().Bytes())

// workspace is the memory of one verification. Go aligns an allocation of its size to a page, and the
// vectors come first, so that none straddles two cache lines.
type workspace struct {
	multiplier   multiplier
	decompressor decompressor
	// keys has the term of each A, then that of B. nonces has the term of each R.
	keys        termList
	nonces      termList
	randomBytes []byte
	challenges  [][sha512.Size]byte
}

var workspaces = sync.Pool{New: func() any {
	return &workspace{keys: termList{scalarSize: len(digits{})}, nonces: termList{scalarSize: coefficientSize}}
}}

// IsSupported reports whether this processor can run VerifyBatch.
func IsSupported() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512IFMA }

// VerifyBatch reports whether every entry is valid under ZIP-215. It requires IsSupported.
func VerifyBatch(entries []Entry) bool {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	window := selectWindow(len(entries))
	w.hashChallenges(entries)
	return w.computeScalars(entries, window) &&
		w.decompressPoints(entries) &&
		w.multiplier.isSumSmallOrder(window, &w.keys, &w.nonces)
}

func resizeSlice[T any](values []T, length int) []T { return slices.Grow(values[:0], length)[:length] }

// hashChallenges computes SHA-512(R || A || message) of each entry.
func (w *workspace) hashChallenges(entries []Entry) {
	w.challenges = resizeSlice(w.challenges, len(entries))
	batch := batchhash.SHA512.StartBatch()
	defer batch.Finish()
	var points [2 * pointSize]byte
	for index, entry := range entries {
		copy(points[:pointSize], entry.Signature[:])
		copy(points[pointSize:], entry.PublicKey[:])
		batch.AddMessage(w.challenges[index][:], points[:], entry.Message)
	}
}

// computeScalars returns false if an s is not canonical. It draws the digits of each z directly, so z is one
// of 2^128 consecutive integers around zero. The conversions whose errors it ignores cannot fail: their inputs
// have the right length, and are below 2^128 where they must be canonical.
func (w *workspace) computeScalars(entries []Entry, window windowBits) bool {
	w.keys.scalars = resizeSlice(w.keys.scalars, len(entries)+1)
	w.nonces.scalars = resizeSlice(w.nonces.scalars, len(entries))
	w.randomBytes = resizeSlice(w.randomBytes, coefficientSize*len(entries))
	_, _ = rand.Read(w.randomBytes) // It never returns an error.

	var bias, s, z, k, baseScalar edwards25519.Scalar
	zeroDigits := window.recodeScalar(&baseScalar)
	clear(zeroDigits[coefficientSize:])
	_, _ = bias.SetCanonicalBytes(zeroDigits[:])
	for index, entry := range entries {
		if _, err := s.SetCanonicalBytes(entry.Signature[pointSize:]); err != nil {
			return false
		}
		var coefficient digits
		copy(coefficient[:coefficientSize], w.randomBytes[index*coefficientSize:])
		w.nonces.scalars[index] = coefficient
		_, _ = z.SetCanonicalBytes(coefficient[:])
		z.Subtract(&z, &bias)

		_, _ = k.SetUniformBytes(w.challenges[index][:])
		w.keys.scalars[index] = window.recodeScalar(k.Multiply(&z, &k))
		baseScalar.Subtract(&baseScalar, s.Multiply(&z, &s))
	}
	w.keys.scalars[len(entries)] = window.recodeScalar(&baseScalar)
	return true
}

// decompressPoints returns false if an A or an R is not on the curve. It pads the last vectors with B. The
// first padding lane of the keys is the term of B, and the others have no scalar.
func (w *workspace) decompressPoints(entries []Entry) bool {
	vectorCount := len(entries)/laneCount + 1
	w.keys.points = resizeSlice(w.keys.points, vectorCount)
	w.nonces.points = resizeSlice(w.nonces.points, vectorCount)
	for vectorIndex := range vectorCount {
		var encoded [2]encodedPoints
		for lane := range laneCount {
			encoded[0][lane] = basePoint
			encoded[1][lane] = basePoint
			if index := vectorIndex*laneCount + lane; index < len(entries) {
				encoded[0][lane] = entries[index].PublicKey
				encoded[1][lane] = (*[32]byte)(entries[index].Signature[:])
			}
		}
		if !w.decompressor.decompressPair([2]*term{&w.keys.points[vectorIndex], &w.nonces.points[vectorIndex]}, &encoded) {
			return false
		}
	}
	return true
}

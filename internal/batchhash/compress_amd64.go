//go:build !purego

package batchhash

import (
	"math/big"

	"golang.org/x/sys/cpu"
)

// tables holds the constants of a kernel. Package generate depends on its layout.
type tables struct {
	// byteSwap is the VPSHUFB operand that reverses each word. interleave has the VPERMI2 operands that
	// alternate the words of the low halves, and of the high halves, of two vectors.
	byteSwap   [vectorSize]byte
	interleave [2][vectorSize]byte
	// SHA-256 has its words in the high halves, and uses the first 64 round constants.
	initialState   [stateWordCount]uint64
	roundConstants [80]uint64
}

//go:noescape
func hashLanes256(digests *laneDigests, messages *laneMessages, blockCount int, constants *tables)

//go:noescape
func hashLanes512(digests *laneDigests, messages *laneMessages, blockCount int, constants *tables)

// newKernel returns nil on a processor without IFMA. Those that have only the earlier parts of AVX-512 lower their
// clock rate for it.
func newKernel(wordSize int) kernel {
	if !cpu.X86.HasAVX512F || !cpu.X86.HasAVX512BW || !cpu.X86.HasAVX512IFMA {
		return nil
	}
	hashLanes := hashLanes256
	if wordSize == 8 {
		hashLanes = hashLanes512
	}
	constants := buildTables(wordSize)
	return func(digests *laneDigests, messages *laneMessages, blockCount int) {
		hashLanes(digests, messages, blockCount, constants)
	}
}

// buildTables derives the constants from the roots of the first primes, as FIPS 180-4 defines them.
func buildTables(wordSize int) *tables {
	built := new(tables)
	for offset := range vectorSize {
		built.byteSwap[offset] = byte(offset ^ (wordSize - 1))
	}
	laneCount := vectorSize / wordSize
	for half := range built.interleave {
		for lane := range laneCount {
			built.interleave[half][lane*wordSize] = byte(lane%2*laneCount + half*laneCount/2 + lane/2)
		}
	}
	prime := int64(1)
	for index := range built.roundConstants {
		prime++
		for !big.NewInt(prime).ProbablyPrime(0) {
			prime++
		}
		built.roundConstants[index] = computeRootFraction(prime, 3)
		if index < stateWordCount {
			built.initialState[index] = computeRootFraction(prime, 2)
		}
	}
	return built
}

// computeRootFraction returns the first 64 fractional bits of the root of value, which must be below 8.
func computeRootFraction(value, degree int64) (fraction uint64) {
	scaled := new(big.Int).Lsh(big.NewInt(value), uint(64*degree))
	var root, power big.Int
	for bit := 66; bit >= 0; bit-- {
		if power.Exp(root.SetBit(&root, bit, 1), big.NewInt(degree), nil).Cmp(scaled) > 0 {
			root.SetBit(&root, bit, 0)
		}
		fraction = fraction<<1 | uint64(root.Bit(bit))
	}
	return fraction
}

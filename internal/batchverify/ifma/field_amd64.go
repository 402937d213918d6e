//go:build !purego

package ifma

import (
	"encoding/binary"
	"math/big"
	"slices"
)

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// element holds eight integers modulo p = 2^255 - 19. That of a lane is the sum of e[i][lane] * 2^(51*i).
//
// Every limb is below 2^52, because IFMA ignores the higher bits of a factor. The invariant holds for any
// sequence of operations, since each of them ends with a carry that establishes it for any input.
type element [limbCount][laneCount]uint64

var (
	fieldOrder = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

	zero       element
	one        = newConstant(big.NewInt(1))
	curveD     = newFraction(-121665, 121666)
	twiceD     = newFraction(-2*121665, 121666)
	sqrtMinus1 = newConstant(new(big.Int).ModSqrt(big.NewInt(-1), fieldOrder))
)

func newFraction(numerator, denominator int64) element {
	inverse := new(big.Int).ModInverse(big.NewInt(denominator), fieldOrder)
	return newConstant(inverse.Mul(inverse, big.NewInt(numerator)))
}

// newConstant returns value in every lane.
func newConstant(value *big.Int) (constant element) {
	var encoded [32]byte
	slices.Reverse(new(big.Int).Mod(value, fieldOrder).FillBytes(encoded[:]))
	for lane := range laneCount {
		constant.decodeLane(lane, &encoded)
	}
	return constant
}

// decodeLane reads the low 255 bits of a little-endian integer. As ZIP-215 requires, it may exceed p.
func (e *element) decodeLane(lane int, encoded *[32]byte) {
	for index := range limbCount {
		byteOffset := min(index*limbBits/8, len(encoded)-8)
		e[index][lane] = binary.LittleEndian.Uint64(encoded[byteOffset:]) >> (index*limbBits - 8*byteOffset) & limbMask
	}
}

func (e *element) copyLane(lane int, source *element) {
	for index := range limbCount {
		e[index][lane] = source[index][lane]
	}
}

// reduceLane returns the 51-bit limbs of the lane's representative below p.
func (e *element) reduceLane(lane int) (limbs [limbCount]uint64) {
	for index := range limbs {
		limbs[index] = e[index][lane]
	}
	// After this fold the value is below 2^255 + 2^206 < 2p, so one subtraction of p suffices.
	limbs[0] += 19 * (limbs[limbCount-1] >> limbBits)
	limbs[limbCount-1] &= limbMask

	// The value is at least p exactly if adding 19 carries into bit 255.
	carry := uint64(19)
	for _, limb := range limbs {
		carry = (limb + carry) >> limbBits
	}
	carry *= 19
	for index, limb := range limbs {
		limbs[index] = (limb + carry) & limbMask
		carry = (limb + carry) >> limbBits
	}
	return limbs
}

func (e *element) isZero(lane int) bool { return e.reduceLane(lane) == [limbCount]uint64{} }

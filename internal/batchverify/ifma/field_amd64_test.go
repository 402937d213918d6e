//go:build !purego

package ifma

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func requireSupport(t testing.TB) {
	if !IsSupported() {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
}

// drawElement favors the limbs at which a carry or a reduction changes.
func drawElement(t *rapid.T) (drawn element) {
	edges := []uint64{0, 1, 18, 19, limbMask - 19, limbMask - 18, limbMask - 17, limbMask, limbMask + 1, 2 * (limbMask - 18), 2 * limbMask, 1<<52 - 1}
	limb := rapid.OneOf(rapid.SampledFrom(edges), rapid.Uint64Range(0, 1<<52-1))
	for lane := range laneCount {
		repeatsLimb := rapid.Bool().Draw(t, "repeatsLimb")
		for index := range limbCount {
			drawn[index][lane] = limb.Draw(t, "limb")
			if repeatsLimb && index > 1 {
				drawn[index][lane] = drawn[1][lane]
			}
		}
	}
	return drawn
}

func sumLimbs(getLimb func(index int) uint64) *big.Int {
	sum := new(big.Int)
	for index := limbCount - 1; index >= 0; index-- {
		sum.Add(sum.Lsh(sum, limbBits), new(big.Int).SetUint64(getLimb(index)))
	}
	return sum
}

func convertLane(value *element, lane int) *big.Int {
	return sumLimbs(func(index int) uint64 { return value[index][lane] })
}

func requireLane(t require.TestingT, expected *big.Int, actual *element, lane int) {
	for index := range limbCount {
		require.Less(t, actual[index][lane], uint64(1<<52))
	}
	reduced := actual.reduceLane(lane)
	require.Equal(t, expected.Mod(expected, fieldOrder).String(), sumLimbs(func(index int) uint64 { return reduced[index] }).String())
}

func TestFieldOperationsMatchBigIntegersUpToTheLimbBound(t *testing.T) {
	requireSupport(t)
	rapid.Check(t, func(t *rapid.T) {
		operands := [2]element{drawElement(t), drawElement(t)}
		for index := range limbCount {
			operands[0][index][0] = 1<<52 - 1
			operands[1][index][0] = 1<<52 - 1
		}
		var sum, difference, product element
		var powers [2]element
		add(&sum, &operands[0], &operands[1])
		subtract(&difference, &operands[0], &operands[1])
		multiply(&product, &operands[0], &operands[1])
		squarePair(&powers, &operands, 3)
		for lane := range laneCount {
			left := convertLane(&operands[0], lane)
			right := convertLane(&operands[1], lane)
			requireLane(t, new(big.Int).Set(left), &operands[0], lane)
			requireLane(t, new(big.Int).Add(left, right), &sum, lane)
			requireLane(t, new(big.Int).Sub(left, right), &difference, lane)
			requireLane(t, new(big.Int).Mul(left, right), &product, lane)
			requireLane(t, new(big.Int).Exp(left, big.NewInt(8), nil), &powers[0], lane)
			requireLane(t, new(big.Int).Exp(right, big.NewInt(8), nil), &powers[1], lane)
		}
	})
}

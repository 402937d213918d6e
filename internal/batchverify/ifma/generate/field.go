package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1

	binarySignature = "func(result, left, right *[40]uint64)"
)

// limbs holds one field element per lane, least significant limb first.
type limbs = []reg.VecVirtual

// field holds the constants of the arithmetic modulo p = 2^255 - 19.
type field struct {
	mask     reg.VecVirtual
	nineteen reg.VecVirtual
}

func newField() field {
	return field{mask: broadcastConstant(limbMask), nineteen: broadcastConstant(19)}
}

func emitFieldFunctions() {
	emitBinaryFunction("add", field.add)
	emitBinaryFunction("subtract", field.subtract)
	emitBinaryFunction("multiply", field.multiply)
	emitFunction("squarePair", "func(result, value *[80]uint64, count int)", emitSquarePair)
}

func emitBinaryFunction(name string, operation func(f field, left, right limbs) limbs) {
	emitFunction(name, binarySignature, func() {
		left := loadVectors(loadPointer("left"), limbCount)
		right := loadVectors(loadPointer("right"), limbCount)
		storeVectors(loadPointer("result"), operation(newField(), left, right))
	})
}

// emitSquarePair keeps two independent elements in registers, so that one hides the other's latency.
func emitSquarePair() {
	f := newField()
	state := loadVectors(loadPointer("value"), 2*limbCount)
	count := build.Load(build.Param("count"), build.GP64())
	build.Label("loop")
	for _, value := range []limbs{state[:limbCount], state[limbCount:]} {
		for index, limb := range f.multiply(value, value) {
			build.VMOVDQA64(limb, value[index])
		}
	}
	build.DECQ(count)
	build.JNZ(operand.LabelRef("loop"))
	storeVectors(loadPointer("result"), state)
}

func (f field) add(left, right limbs) limbs {
	sum := make(limbs, limbCount)
	for index := range sum {
		sum[index] = emit(build.VPADDQ, left[index], right[index])
	}
	return f.carry(sum)
}

// subtract adds 4p first. Its limbs exceed 2^52, so no limb underflows.
func (f field) subtract(left, right limbs) limbs {
	difference := make(limbs, limbCount)
	bias := broadcastConstant(4 * (limbMask - 18))
	for index := range difference {
		if index == 1 {
			bias = broadcastConstant(4 * limbMask)
		}
		difference[index] = emit(build.VPSUBQ, right[index], emit(build.VPADDQ, left[index], bias))
	}
	return f.carry(difference)
}

// multiply folds column k+5 into column k, because 2^255 = 19 modulo p. A column is below 15 * 2^52, so
// a folded one is below 300 * 2^52 < 2^61.
func (f field) multiply(left, right limbs) limbs {
	product := make(limbs, limbCount)
	for index := range product {
		upper := sumColumn(left, right, index+limbCount)
		sum := emit(build.VPADDQ, sumColumn(left, right, index), upper)
		timesEighteen := emit(build.VPADDQ, emit(build.VPADDQ, upper, upper), emit(build.VPSLLQ, operand.U8(4), upper))
		product[index] = emit(build.VPADDQ, sum, timesEighteen)
	}
	return f.carry(product)
}

// sumColumn returns the coefficient of 2^(51*column) in left * right. IFMA splits a limb product at bit
// 52, so the high half counts twice in the next column. In a square, each product of two different limbs
// is computed once and also counts twice.
func sumColumn(left, right limbs, column int) reg.VecVirtual {
	isSquare := left[0] == right[0]
	var sums [3]reg.VecVirtual // by the base 2 logarithm of their weight
	for half, instruction := range []func(...operand.Op){build.VPMADD52LUQ, build.VPMADD52HUQ} {
		for leftIndex := range limbCount {
			rightIndex := column - half - leftIndex
			if rightIndex < 0 || rightIndex >= limbCount || (isSquare && rightIndex < leftIndex) {
				continue
			}
			shift := half
			if isSquare && rightIndex != leftIndex {
				shift++
			}
			if sums[shift] == nil {
				sums[shift] = emit(build.VPXORQ, left[0], left[0])
			}
			instruction(left[leftIndex], right[rightIndex], sums[shift])
		}
	}
	return addShifted(sums[:])
}

// addShifted returns the sum of terms[shift] << shift over the terms that are not nil.
func addShifted(terms []reg.VecVirtual) (total reg.VecVirtual) {
	for shift, term := range terms {
		if term == nil {
			continue
		}
		for range shift {
			term = emit(build.VPADDQ, term, term)
		}
		if total != nil {
			term = emit(build.VPADDQ, total, term)
		}
		total = term
	}
	return total
}

// carry moves the bits above 51 of every limb into the next at once. A carry has at most 13 bits, so each
// limb of the result is below 2^51 + 19 * 2^13 < 2^52, whatever the input.
func (f field) carry(value limbs) limbs {
	result := make(limbs, limbCount)
	for index := range result {
		carry := emit(build.VPSRLQ, operand.U8(limbBits), value[(index+limbCount-1)%limbCount])
		result[index] = emit(build.VPANDQ, f.mask, value[index])
		if index == 0 {
			build.VPMADD52LUQ(f.nineteen, carry, result[index])
		} else {
			build.VPADDQ(carry, result[index], result[index])
		}
	}
	return result
}

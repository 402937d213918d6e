// Command generate writes the AVX-512 assembly of package batchhash. Vector i holds word i of every lane's
// state or message block, so each step of FIPS 180-4 is one instruction for all lanes.
package main

import (
	"slices"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// These repeat the layouts of laneMessages and tables.
const (
	vectorSize           = 64
	laneSize             = 896
	constantSize         = 8
	interleaveOffset     = vectorSize
	initialStateOffset   = 3 * vectorSize
	roundConstantsOffset = initialStateOffset + 8*constantSize
)

// Truth tables of VPTERNLOG, whose destination is the first argument.
const (
	parity   = operand.U8(0x96)
	choice   = operand.U8(0xca)
	majority = operand.U8(0xe8)
)

type (
	instruction = func(...operand.Op)
	vector      = reg.VecVirtual
)

type algorithm struct {
	wordSize, roundCount int
	// sums has the rotations of the functions Σ0 and Σ1. sigmas has two rotations and the shift of σ0 and σ1.
	sums, sigmas                           [2][3]operand.U8
	add, rotate, shift, permute, broadcast instruction
}

func main() {
	build.ConstraintExpr("!purego")
	algorithm{
		wordSize: 4, roundCount: 64,
		sums: [2][3]operand.U8{{2, 13, 22}, {6, 11, 25}}, sigmas: [2][3]operand.U8{{7, 18, 3}, {17, 19, 10}},
		add: build.VPADDD, rotate: build.VPRORD, shift: build.VPSRLD, permute: build.VPERMI2D, broadcast: build.VPBROADCASTD,
	}.emitKernel("hashLanes256")
	algorithm{
		wordSize: 8, roundCount: 80,
		sums: [2][3]operand.U8{{28, 34, 39}, {14, 18, 41}}, sigmas: [2][3]operand.U8{{1, 8, 7}, {19, 61, 6}},
		add: build.VPADDQ, rotate: build.VPRORQ, shift: build.VPSRLQ, permute: build.VPERMI2Q, broadcast: build.VPBROADCASTQ,
	}.emitKernel("hashLanes512")
	build.Generate()
}

// emitKernel keeps the state before each block in digests, because the registers cannot hold it too.
func (a algorithm) emitKernel(name string) {
	build.TEXT(name, build.NOSPLIT, "func(digests, messages *byte, blockCount int, constants *byte)")
	digests, block, constants := loadPointer("digests"), loadPointer("messages"), loadPointer("constants")
	blockCount := build.Load(build.Param("blockCount"), build.GP64())
	state := make([]vector, 8)
	for index := range state {
		state[index] = a.loadConstant(constants.Offset(initialStateOffset), index)
	}

	build.Label("block")
	for index, word := range state {
		build.VMOVDQU64(word, digests.Offset(index*vectorSize))
	}
	schedule := a.loadBlock(block, constants)
	for index, word := range state {
		build.VMOVDQU64(digests.Offset(index*vectorSize), word)
	}
	a.emitRounds(state, schedule, constants)
	for index, word := range state {
		a.add(digests.Offset(index*vectorSize), word, word)
	}
	build.ADDQ(operand.U32(16*a.wordSize), block.Base)
	build.DECQ(blockCount)
	build.JNZ(operand.LabelRef("block"))

	for index, words := range a.transposeRows(state, constants) {
		build.VMOVDQU64(emit(build.VPSHUFB, constants, words), digests.Offset(index*vectorSize))
	}
	build.VZEROUPPER()
	build.RET()
}

// loadBlock returns the 16 words of each lane's block.
func (a algorithm) loadBlock(block, constants operand.Mem) (words []vector) {
	for offset := 0; offset < 16*a.wordSize; offset += vectorSize {
		rows := make([]vector, vectorSize/a.wordSize)
		for lane := range rows {
			rows[lane] = emit(build.VMOVDQU64, block.Offset(lane*laneSize+offset))
			build.VPSHUFB(constants, rows[lane], rows[lane])
		}
		words = append(words, a.transposeRows(rows, constants)...)
	}
	return words
}

// transposeRows returns word 0 of every row, then word 1 of every row, and so on. It takes one perfect shuffle
// of all words per bit of a row index.
func (a algorithm) transposeRows(rows []vector, constants operand.Mem) []vector {
	for stride := 1; stride < len(rows); stride *= 2 {
		shuffled := make([]vector, len(rows))
		for index := range shuffled {
			shuffled[index] = emit(build.VMOVDQU64, constants.Offset(interleaveOffset+index%2*vectorSize))
			a.permute(rows[index/2+len(rows)/2], rows[index/2], shuffled[index])
		}
		rows = shuffled
	}
	return rows
}

// emitRounds loops over 16 rounds, after which the state and the schedule are back in their first registers.
func (a algorithm) emitRounds(state, schedule []vector, constants operand.Mem) {
	firstRound := build.GP64()
	build.XORQ(firstRound, firstRound)
	build.Label("rounds")
	for index, word := range schedule {
		constant := a.loadConstant(constants.Offset(roundConstantsOffset).Idx(firstRound, constantSize), index)
		// last accumulates T1, and then T2. It becomes the first word of the state.
		last := state[7]
		a.addTo(last, emit(a.add, constant, word))
		a.addTo(last, combineBits(choice, emit(build.VMOVDQA64, state[4]), state[5], state[6]))
		a.addTo(last, a.mixBits(state[4], a.sums[1], a.rotate))
		a.addTo(state[3], last)
		a.addTo(last, combineBits(majority, emit(build.VMOVDQA64, state[0]), state[1], state[2]))
		a.addTo(last, a.mixBits(state[0], a.sums[0], a.rotate))
		state = slices.Concat(state[7:], state[:7])

		a.addTo(word, schedule[(index+9)%16])
		a.addTo(word, a.mixBits(schedule[(index+1)%16], a.sigmas[0], a.shift))
		a.addTo(word, a.mixBits(schedule[(index+14)%16], a.sigmas[1], a.shift))
	}
	build.ADDQ(operand.U8(len(schedule)), firstRound)
	build.CMPQ(firstRound, operand.U8(a.roundCount))
	build.JNE(operand.LabelRef("rounds"))
}

func (a algorithm) addTo(sum, addend vector) { a.add(addend, sum, sum) }

// mixBits returns the parity of two rotations of word and of the result of lastOperation.
func (a algorithm) mixBits(word vector, bitCounts [3]operand.U8, lastOperation instruction) vector {
	return combineBits(parity,
		emit(a.rotate, bitCounts[0], word), emit(a.rotate, bitCounts[1], word), emit(lastOperation, bitCounts[2], word))
}

// loadConstant returns the high word of table[index] in every lane.
func (a algorithm) loadConstant(table operand.Mem, index int) vector {
	return emit(a.broadcast, table.Offset((index+1)*constantSize-a.wordSize))
}

// combineBits overwrites and returns first.
func combineBits(truthTable operand.U8, first, second, third vector) vector {
	build.VPTERNLOGQ(truthTable, third, second, first)
	return first
}

func loadPointer(parameter string) operand.Mem {
	return operand.Mem{Base: build.Load(build.Param(parameter), build.GP64())}
}

// emit appends an instruction whose destination is a new register, and returns that register.
func emit(operation instruction, sources ...operand.Op) vector {
	destination := build.ZMM()
	operation(append(sources, destination)...)
	return destination
}

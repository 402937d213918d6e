// Command generate writes the AVX-512 assembly of package ifma. The contract of each function is on its
// declaration in ../assembly_amd64.go.
package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	laneCount  = 8
	wordSize   = 8
	vectorSize = laneCount * wordSize
)

func main() {
	build.ConstraintExpr("!purego")
	emitFieldFunctions()
	emitLaneFunctions()
	build.Generate()
}

// emitFunction wraps the instructions of emitBody. VZEROUPPER avoids the penalty that some processors
// charge the SSE instructions of compiled Go code after a 512-bit instruction.
func emitFunction(name, signature string, emitBody func()) {
	build.TEXT(name, build.NOSPLIT, signature)
	emitBody()
	build.VZEROUPPER()
	build.RET()
}

func loadPointer(parameter string) operand.Mem {
	return operand.Mem{Base: build.Load(build.Param(parameter), build.GP64())}
}

func loadVectors(source operand.Mem, count int) []reg.VecVirtual {
	vectors := make([]reg.VecVirtual, count)
	for index := range vectors {
		vectors[index] = emit(build.VMOVDQU64, source.Offset(index*vectorSize))
	}
	return vectors
}

func storeVectors(destination operand.Mem, vectors []reg.VecVirtual) {
	for index, vector := range vectors {
		build.VMOVDQU64(vector, destination.Offset(index*vectorSize))
	}
}

// emit appends an instruction whose destination is a new register, and returns that register.
func emit(instruction func(...operand.Op), sources ...operand.Op) reg.VecVirtual {
	destination := build.ZMM()
	instruction(append(sources, destination)...)
	return destination
}

func broadcastConstant(value uint64) reg.VecVirtual {
	scalar := build.GP64()
	build.MOVQ(operand.U64(value), scalar)
	return emit(build.VPBROADCASTQ, scalar)
}

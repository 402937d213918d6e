package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// pointBlockCount is the number of 8 by 8 blocks of words that hold the 20 limbs of eight points.
const pointBlockCount = 3

func emitLaneFunctions() {
	emitFunction("broadcastLane", "func(result, ifClear, ifSet *[40]uint64, lane int, mask uint64)", emitBroadcastLane)
	emitFunction("gatherPoint", "func(vector *[192]uint64, lanes *[8]*[24]uint64)", func() {
		vector := loadPointer("vector")
		lanes := loadLanePointers()
		for block := range pointBlockCount {
			var rows []reg.VecVirtual
			for _, lane := range lanes {
				rows = append(rows, emit(build.VMOVDQU64, lane.Offset(block*vectorSize)))
			}
			storeVectors(vector.Offset(block*laneCount*vectorSize), transposeBlock(rows))
		}
	})
	emitFunction("scatterPoint", "func(vector *[192]uint64, lanes *[8]*[24]uint64)", func() {
		vector := loadPointer("vector")
		lanes := loadLanePointers()
		for block := range pointBlockCount {
			for index, row := range transposeBlock(loadVectors(vector.Offset(block*laneCount*vectorSize), laneCount)) {
				build.VMOVDQU64(row, lanes[index].Offset(block*vectorSize))
			}
		}
	})
}

func emitBroadcastLane() {
	mask := build.K()
	build.KMOVQ(build.Load(build.Param("mask"), build.GP64()), mask)
	lane := build.Load(build.Param("lane"), build.GP64())
	ifClear := loadPointer("ifClear").Idx(lane, wordSize)
	ifSet := loadPointer("ifSet").Idx(lane, wordSize)
	result := make(limbs, limbCount)
	for index := range result {
		clearLimb := emit(build.VPBROADCASTQ, ifClear.Offset(index*vectorSize))
		setLimb := emit(build.VPBROADCASTQ, ifSet.Offset(index*vectorSize))
		result[index] = emit(build.VPBLENDMQ, setLimb, clearLimb, mask)
	}
	storeVectors(loadPointer("result"), result)
}

func loadLanePointers() (pointers [laneCount]operand.Mem) {
	table := loadPointer("lanes")
	for index := range pointers {
		pointer := build.GP64()
		build.MOVQ(table.Offset(index*wordSize), pointer)
		pointers[index] = operand.Mem{Base: pointer}
	}
	return pointers
}

// transposeBlock transposes 8 by 8 words with 24 shuffles, where gather and scatter instructions would
// take one memory operation per word.
func transposeBlock(rows []reg.VecVirtual) []reg.VecVirtual {
	const evenQuarters, oddQuarters = operand.U8(0x88), operand.U8(0xdd)
	for distance := 1; distance < laneCount; distance *= 2 {
		next := make([]reg.VecVirtual, laneCount)
		for index := range rows {
			switch partner := index + distance; {
			case index&distance != 0:
			case distance == 1:
				next[index] = emit(build.VPUNPCKLQDQ, rows[partner], rows[index])
				next[partner] = emit(build.VPUNPCKHQDQ, rows[partner], rows[index])
			default:
				next[index] = emit(build.VSHUFI64X2, evenQuarters, rows[partner], rows[index])
				next[partner] = emit(build.VSHUFI64X2, oddQuarters, rows[partner], rows[index])
			}
		}
		rows = next
	}
	return rows
}

package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// emitLongLimbMultiply emits one Montgomery multiplication whose limbs are spread over the lanes.
// It reads y[limbCount], which must be zero. A lane accumulates at most 4 × limbCount terms below 2^52.
//
// Each iteration adds x × y[i] + modulus × factor to sum, and shifts sum down by one limb. The next factor
// depends on the lowest limb, so that limb is also tracked in every lane of a separate register,
// which keeps the shifts off the critical path. Only that register receives the carries.
func emitLongLimbMultiply(limbCount int) {
	beginFunction(fmt.Sprintf("multiply%dLimbsIFMA", limbCount), longSignature)
	vectorCount := (limbCount + laneCount - 1) / laneCount
	xAddress, y, modulus := loadPointer("x"), loadPointer("y"), loadPointer("modulus")
	inverse := broadcastWord(Load(Param("negatedInverse"), GP64()))
	mask, ones, zero := broadcastConstant(limbMask), broadcastConstant(1), newZeroVector()
	x, sum := make([]VecVirtual, vectorCount), make([]VecVirtual, vectorCount)
	for index := range x {
		x[index], sum[index] = loadVector(xAddress.Offset(index*vectorBytes)), newZeroVector()
		VPMADD52LUQ_BCST(y, x[index], sum[index])
	}
	lowest, remainingCount := ZMM(), GP64()
	VPERMQ(sum[0], zero, lowest)
	MOVQ(U32(limbCount), remainingCount)

	Label("loop")
	factor, current, next := newZeroVector(), broadcastWord(y), broadcastWord(y.Offset(8))
	VPMADD52LUQ(inverse, lowest, factor)
	// Adding the low half of modulus[0] × factor rounds lowest up to a multiple of 2^52.
	VPADDQ(mask, lowest, lowest)
	VPSRLQ(U8(limbBits), lowest, lowest)
	for index := range sum {
		// addend has the terms of this vector after the shift.
		addend := newZeroVector()
		VPMADD52HUQ(current, x[index], addend)
		VPMADD52LUQ(next, x[index], addend)
		if index == 0 {
			term := ZMM()
			VPERMQ(addend, zero, term)
			VPADDQ(term, lowest, lowest)
			VPMADD52HUQ_BCST(modulus, factor, lowest)
			VPERMQ(sum[0], ones, term)
			VPMADD52LUQ_BCST(modulus.Offset(8), factor, term)
			VPADDQ(term, lowest, lowest)
			VPMADD52LUQ(modulus, factor, sum[0])
		}
		VPMADD52HUQ(modulus.Offset(index*vectorBytes), factor, addend)
		upper := zero
		if index+1 < vectorCount {
			upper = sum[index+1]
			VPMADD52LUQ(modulus.Offset((index+1)*vectorBytes), factor, upper)
		}
		VALIGNQ(U8(1), sum[index], upper, sum[index])
		VPADDQ(addend, sum[index], sum[index])
	}
	ADDQ(U8(8), y.Base)
	DECQ(remainingCount)
	JNZ(LabelRef("loop"))

	VPBLENDMQ(lowest, sum[0], loadOpmask(1), sum[0])
	normalizeLongSum(sum, mask, zero)
	z := loadPointer("z")
	for index, vector := range sum {
		VMOVDQU64(vector, z.Offset(index*vectorBytes))
	}
	endVectorFunction()
}

// normalizeLongSum moves every limb's carry to the next limb, until all are below 2^52. One pass nearly always suffices.
func normalizeLongSum(sum []VecVirtual, mask, zero VecVirtual) {
	Label("normalize")
	lowerCarries, union := zero, newZeroVector()
	for _, vector := range sum {
		carries, shifted := ZMM(), ZMM()
		VPSRLQ(U8(limbBits), vector, carries)
		VALIGNQ(U8(laneCount-1), lowerCarries, carries, shifted)
		VPANDQ(mask, vector, vector)
		VPADDQ(shifted, vector, vector)
		VPORQ(vector, union, union)
		lowerCarries = carries
	}
	hasCarry := K()
	VPCMPGTQ(mask, union, hasCarry)
	KORTESTW(hasCarry, hasCarry)
	JNZ(LabelRef("normalize"))
}

// emitLongWordMultiply emits one Montgomery multiplication in 64-bit words. Operands and result are below the modulus.
func emitLongWordMultiply(wordCount int) {
	beginFunction(fmt.Sprintf("multiply%dWordsADX", wordCount), longSignature)
	// The sum is the words at sum, then top and overflow. The word before sum receives the zero that the shift drops.
	sum := AllocLocal(8 * (wordCount + 1)).Offset(8)
	x, y, modulus := loadPointer("x"), loadPointer("y"), loadPointer("modulus")
	inverse, remainingCount, top, zero := Load(Param("negatedInverse"), GP64()), GP64(), newZeroWord(), newZeroWord()
	for index := range wordCount {
		MOVQ(zero, sum.Offset(8*index))
	}
	MOVQ(U32(wordCount), remainingCount)

	Label("loop")
	overflow := newZeroWord()
	// addProduct writes the low words of sum + RDX × factor to output.
	addProduct := func(factor, output Mem) {
		carry := newZeroWord() // Clears both carry flags.
		for index := range wordCount {
			low, high := GP64(), GP64()
			MULXQ(factor.Offset(8*index), low, high)
			ADCXQ(carry, low)
			ADOXQ(sum.Offset(8*index), low)
			MOVQ(low, output.Offset(8*index))
			carry = high
		}
		ADCXQ(zero, carry)
		ADOXQ(carry, top)
		ADOXQ(zero, overflow)
	}
	MOVQ(y, RDX)
	addProduct(x, sum)
	MOVQ(sum, RDX)
	IMULQ(inverse, RDX)
	addProduct(modulus, sum.Offset(-8))
	MOVQ(top, sum.Offset(8*(wordCount-1)))
	MOVQ(overflow, top)
	ADDQ(U8(8), y.Base)
	DECQ(remainingCount)
	JNZ(LabelRef("loop"))

	z, word, subtract := loadPointer("z"), GP64(), SUBQ
	for index := range wordCount {
		MOVQ(sum.Offset(8*index), word)
		subtract(modulus.Offset(8*index), word)
		MOVQ(word, z.Offset(8*index))
		subtract = SBBQ
	}
	SBBQ(zero, top)
	JCC(LabelRef("done"))
	for index := range wordCount {
		MOVQ(sum.Offset(8*index), word)
		MOVQ(word, z.Offset(8*index))
	}
	Label("done")
	RET()
}

package main

import (
	"fmt"
	"math/big"
	"math/bits"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// laneField emits arithmetic modulo a prime p on 8 elements at once. Register i has limb i of each element.
// Operands and results are below 2p, with limbs below 2^52. Intermediate limbs are signed.
type laneField struct {
	suffix    string
	prime     *big.Int
	limbCount int
	// digits represent p in radix 2^52 with signs, which makes most of them zero.
	digits                                                []int64
	digitTable, twicePrime, maskConstant, inverseConstant Mem
}

func newLaneField(suffix string, prime *big.Int) *laneField {
	f := &laneField{suffix: suffix, prime: prime, limbCount: prime.BitLen()/limbBits + 1}
	var carry int64
	var unsignedDigits []uint64
	for _, limb := range splitLimbs(prime, limbBits, f.limbCount) {
		digit := int64(limb) + carry
		carry = (digit + 1<<(limbBits-1)) >> limbBits
		digit -= carry << limbBits
		f.digits, unsignedDigits = append(f.digits, digit), append(unsignedDigits, uint64(digit))
	}
	f.digitTable = declareConstants("digits"+suffix, unsignedDigits...)
	f.twicePrime = declareConstants("twicePrime"+suffix, splitLimbs(new(big.Int).Lsh(prime, 1), limbBits, f.limbCount)...)
	f.maskConstant = declareConstants("limbMask"+suffix, limbMask)
	f.inverseConstant = declareConstants("negatedInverse"+suffix, computeNegatedInverse(prime, limbBits))
	return f
}

func (f *laneField) emitFunctions() {
	f.emitMultiply()
	f.emitAddition("add", VPADDQ, VPSUBQ_BCST)
	f.emitAddition("subtract", VPSUBQ, VPADDQ_BCST)
	f.emitLoad()
}

func (f *laneField) loadLimbs(address Mem) []VecVirtual {
	limbs := make([]VecVirtual, f.limbCount)
	for index := range limbs {
		limbs[index] = loadVector(address.Offset(index * vectorBytes))
	}
	return limbs
}

// storeLimbs drops the bits that propagateCarries has added to the next limb.
func (f *laneField) storeLimbs(limbs []VecVirtual, mask VecVirtual) {
	z := loadPointer("z")
	for index, limb := range limbs {
		VPANDQ(mask, limb, limb)
		VMOVDQU64(limb, z.Offset(index*vectorBytes))
	}
}

// propagateCarries leaves the value's sign in the last limb.
func propagateCarries(limbs []VecVirtual) {
	for index := 1; index < len(limbs); index++ {
		carry := ZMM()
		VPSRAQ(U8(limbBits), limbs[index-1], carry)
		VPADDQ(carry, limbs[index], limbs[index])
	}
}

// emitMultiply computes (xy + mp)/R for some m < R. Since R > 4p, that is below 2p.
func (f *laneField) emitMultiply() {
	beginFunction("multiply"+f.suffix, operationSignature)
	x, y, mask := f.loadLimbs(loadPointer("x")), loadPointer("y"), broadcastWord(f.maskConstant)
	sum := []VecVirtual{newZeroVector()}
	addRow := func(row int) {
		factor := loadVector(y.Offset(row * vectorBytes))
		for index, limb := range x {
			if len(sum) == row+index+1 {
				sum = append(sum, newZeroVector())
			}
			VPMADD52LUQ(factor, limb, sum[row+index])
			VPMADD52HUQ(factor, limb, sum[row+index+1])
		}
	}
	// Each row precedes the previous row's reduction, whose dependency chain is the critical path.
	addRow(0)
	for row := range f.limbCount {
		if row+1 < f.limbCount {
			addRow(row + 1)
		}
		f.reduceLimb(sum[row:], mask)
	}
	propagateCarries(sum[f.limbCount:])
	f.storeLimbs(sum[f.limbCount:], mask)
	endVectorFunction()
}

// reduceLimb adds the multiple of p that makes sum[0] divisible by 2^52, and moves sum[0] into sum[1].
func (f *laneField) reduceLimb(sum []VecVirtual, mask VecVirtual) {
	factor, carry := sum[0], ZMM()
	if f.digits[0] == -1 {
		// The factor is the low 52 bits of sum[0], and subtracting it rounds down.
		VPSRAQ(U8(limbBits), sum[0], carry)
		VPADDQ(carry, sum[1], sum[1])
	} else {
		// Adding the low half of factor × digits[0] rounds up.
		factor = newZeroVector()
		VPMADD52LUQ_BCST(f.inverseConstant, sum[0], factor)
		VPADDQ(mask, sum[0], carry)
		VPSRAQ(U8(limbBits), carry, carry)
		VPADDQ(carry, sum[1], sum[1])
		VPMADD52HUQ_BCST(f.digitTable, factor, sum[1])
	}
	for index := 1; index < f.limbCount; index++ {
		switch digit := f.digits[index]; {
		case digit > 0:
			VPMADD52LUQ_BCST(f.digitTable.Offset(8*index), factor, sum[index])
			VPMADD52HUQ_BCST(f.digitTable.Offset(8*index), factor, sum[index+1])
		case digit < 0:
			if bits.OnesCount64(uint64(-digit)) != 1 || f.digits[0] < 0 {
				panic(fmt.Sprintf("unsupported digits %d", f.digits))
			}
			shift, low, high := bits.TrailingZeros64(uint64(-digit)), ZMM(), ZMM()
			VPSLLQ(U8(shift), factor, low)
			VPANDQ(mask, low, low)
			VPSUBQ(low, sum[index], sum[index])
			VPSRLQ(U8(limbBits-shift), factor, high)
			VPSUBQ(high, sum[index+1], sum[index+1])
		}
	}
}

// emitAddition computes x ± y and x ± y ∓ 2p, and keeps the smaller one that is not negative.
func (f *laneField) emitAddition(name string, combine, correct func(...Op)) {
	beginFunction(name+f.suffix, operationSignature)
	plain, y, corrected := f.loadLimbs(loadPointer("x")), loadPointer("y"), make([]VecVirtual, f.limbCount)
	for index, limb := range plain {
		corrected[index] = ZMM()
		combine(y.Offset(index*vectorBytes), limb, limb)
		correct(f.twicePrime.Offset(8*index), limb, corrected[index])
	}
	propagateCarries(plain)
	propagateCarries(corrected)
	smaller, larger := plain, corrected
	if name == "add" {
		smaller, larger = corrected, plain
	}
	isNegative := K()
	VPMOVQ2M(smaller[f.limbCount-1], isNegative)
	for index, limb := range smaller {
		VPBLENDMQ(larger[index], limb, isNegative, limb)
	}
	f.storeLimbs(smaller, broadcastWord(f.maskConstant))
	endVectorFunction()
}

// emitLoad uses a transposition, which is faster than gather instructions.
func (f *laneField) emitLoad() {
	beginFunction("load"+f.suffix, "func(z, words *uint64, offsets *[8]uint32)")
	wordCount := f.prime.BitLen() / 64
	source, offsets := loadPointer("words"), loadPointer("offsets")
	elements := make([]VecVirtual, laneCount)
	for lane := range elements {
		offset := GP64()
		MOVL(offsets.Offset(4*lane), offset.As32())
		elements[lane] = ZMM()
		// One masked load of 64 bytes would also wait for the cache line after the element.
		VBROADCASTI64X4(source.Idx(offset, 8), elements[lane])
		for word := 4; word < wordCount; word += 2 {
			VINSERTI64X2(U8(word/2), source.Idx(offset, 8).Offset(8*word), elements[lane], elements[lane])
		}
	}
	words, limbs := transposeVectors(elements), make([]VecVirtual, f.limbCount)
	for index := range limbs {
		word, shift := index*limbBits/64, index*limbBits%64
		limbs[index] = ZMM()
		VPSRLQ(U8(shift), words[word], limbs[index])
		if shift+limbBits > 64 && word+1 < wordCount {
			high := ZMM()
			VPSLLQ(U8(64-shift), words[word+1], high)
			VPORQ(high, limbs[index], limbs[index])
		}
	}
	f.storeLimbs(limbs, broadcastWord(f.maskConstant))
	endVectorFunction()
}

// transposeVectors transposes a matrix of 8 by 8 words. Each stage separates the even from the odd
// parts of two vectors: first words, and then pairs of words.
func transposeVectors(rows []VecVirtual) []VecVirtual {
	for stage := range 3 {
		next := make([]VecVirtual, laneCount)
		for pair := range laneCount / 2 {
			first, second, even, odd := rows[2*pair], rows[2*pair+1], ZMM(), ZMM()
			if stage == 0 {
				VPUNPCKLQDQ(second, first, even)
				VPUNPCKHQDQ(second, first, odd)
			} else {
				VSHUFI64X2(U8(0b10_00_10_00), second, first, even)
				VSHUFI64X2(U8(0b11_01_11_01), second, first, odd)
			}
			next[pair], next[pair+laneCount/2] = even, odd
		}
		rows = next
	}
	return rows
}

// emitLimbLoop repeats emitBody for the byte offset of each limb.
func emitLimbLoop(emitBody func(offset Register)) {
	offset := Load(Param("limbCount"), GP64())
	SHLQ(U8(bits.TrailingZeros(vectorBytes)), offset)
	Label("loop")
	SUBQ(U8(vectorBytes), offset)
	emitBody(offset)
	JNZ(LabelRef("loop"))
}

func emitSelectLanes() {
	beginFunction("selectIFMA", "func(z, x *uint64, laneMask uint32, limbCount int)")
	z, x, isSelected := loadPointer("z"), loadPointer("x"), K()
	KMOVW(Load(Param("laneMask"), GP32()), isSelected)
	emitLimbLoop(func(offset Register) {
		limb := loadVector(z.Idx(offset, 1))
		VPBLENDMQ(x.Idx(offset, 1), limb, isSelected, limb)
		VMOVDQU64(limb, z.Idx(offset, 1))
	})
	endVectorFunction()
}

func emitDeinterleave() {
	indexes := declareConstants("evenAndOddIndexes", 0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15)
	beginFunction("deinterleaveIFMA", "func(even, odd, x, y *uint64, limbCount int)")
	outputs, x, y := []Mem{loadPointer("even"), loadPointer("odd")}, loadPointer("x"), loadPointer("y")
	emitLimbLoop(func(offset Register) {
		first, second := loadVector(x.Idx(offset, 1)), loadVector(y.Idx(offset, 1))
		for parity, output := range outputs {
			limb := loadVector(indexes.Offset(parity * vectorBytes))
			VPERMI2Q(second, first, limb)
			VMOVDQU64(limb, output.Idx(offset, 1))
		}
	})
	endVectorFunction()
}

// Command generator writes the assembly of package montgomery, which documents each function's contract.
// It is a module of its own, so that avo is not a dependency of the product.
package main

import (
	"crypto/elliptic"
	"fmt"
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/ir"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	laneCount   = 8
	vectorBytes = 64
	// limbBits is the width of the operands of VPMADD52LUQ and VPMADD52HUQ.
	limbBits = 52
	limbMask = 1<<limbBits - 1

	operationSignature = "func(z, x, y *uint64, count int)"
	longSignature      = "func(z, x, y, modulus *uint64, negatedInverse uint64)"
)

func main() {
	ConstraintExpr("!purego")
	for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P384()} {
		parameters := curve.Params()
		suffix := fmt.Sprint("P", parameters.BitSize)
		newLaneField(suffix+"IFMA", parameters.P).emitFunctions()
		field := newWordField(suffix+"ADX", parameters.P)
		field.emitMultiply()
		field.emitAdd()
		field.emitSubtract()
		newWordField(suffix+"OrderADX", parameters.N).emitMultiply()
	}
	emitSelectLanes()
	emitDeinterleave()
	emitPrefetch()
	for _, limbCount := range []int{40, 60, 80} {
		emitLongLimbMultiply(limbCount)
	}
	for _, wordCount := range []int{32, 48, 64} {
		emitLongWordMultiply(wordCount)
	}
	Generate()
}

func beginFunction(name, signature string) {
	TEXT(name, NOSPLIT, signature)
	Pragma("noescape")
}

func endVectorFunction() {
	VZEROUPPER()
	RET()
}

func loadPointer(parameter string) Mem { return Mem{Base: Load(Param(parameter), GP64())} }

func declareConstants(name string, values ...uint64) Mem {
	address := GLOBL(name, RODATA|NOPTR)
	for index, value := range values {
		DATA(8*index, U64(value))
	}
	return address
}

// splitLimbs returns the count lowest digits of value in radix 2^bitCount.
func splitLimbs(value *big.Int, bitCount, count int) []uint64 {
	limbs := make([]uint64, count)
	for bit := range bitCount * count {
		limbs[bit/bitCount] |= uint64(value.Bit(bit)) << (bit % bitCount)
	}
	return limbs
}

// computeNegatedInverse returns -1/modulus mod 2^bitCount.
func computeNegatedInverse(modulus *big.Int, bitCount uint) uint64 {
	radix := new(big.Int).Lsh(big.NewInt(1), bitCount)
	return new(big.Int).ModInverse(new(big.Int).Sub(radix, modulus), radix).Uint64()
}

func newZeroVector() VecVirtual {
	vector := ZMM()
	// avo's own VPXORQ would count the register as an input, and keep it live from the function's entry.
	Instruction(&ir.Instruction{Opcode: "VPXORQ", Operands: []Op{vector, vector, vector}, Outputs: []Op{vector}})
	return vector
}

func loadVector(address Mem) VecVirtual {
	vector := ZMM()
	VMOVDQU64(address, vector)
	return vector
}

func broadcastWord(source Op) VecVirtual {
	vector := ZMM()
	VPBROADCASTQ(source, vector)
	return vector
}

func broadcastConstant(value uint64) VecVirtual {
	word := GP64()
	MOVQ(U64(value), word)
	return broadcastWord(word)
}

func loadOpmask(value uint32) OpmaskVirtual {
	word, opmask := GP32(), K()
	MOVL(U32(value), word)
	KMOVW(word, opmask)
	return opmask
}

func emitPrefetch() {
	beginFunction("prefetchEntries", "func(words *uint64, offsets *[8]uint32, lastWord int)")
	words, offsets, lastWord := loadPointer("words"), loadPointer("offsets"), Load(Param("lastWord"), GP64())
	LEAQ(words.Idx(lastWord, 8), lastWord)
	for lane := range laneCount {
		offset := GP64()
		MOVL(offsets.Offset(4*lane), offset.As32())
		PREFETCHT0(words.Idx(offset, 8))
		PREFETCHT0(Mem{Base: lastWord}.Idx(offset, 8))
	}
	RET()
}

// Command generator writes the assembly of package multihash. It is a module of its own, so that avo is not a dependency of the product.
package main

import (
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	laneCount, vectorBytes, blockBytes, roundCount = 16, 64, 64, 64
	// These are truth tables for VPTERNLOGD.
	exclusiveOr, choose, majority = 0x96, 0xca, 0xe8
)

func main() {
	ConstraintExpr("!purego")
	roundConstants, byteOrder := declareWords("roundConstants", computeRoundConstants()...), declareWords("byteOrder", 0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f)
	step := declareWords("step", blockBytes)
	TEXT("compressBlocks", NOSPLIT, "func(state *[8][16]uint32, content *byte, offsets, ends *[16]uint32) (finished uint16)")
	Pragma("noescape")
	Doc("compressBlocks hashes the block at each lane's offset in content, and advances each offset that is below its end,",
		"until one reaches its end. It returns the lanes that have. At least one offset must be below its end.")
	state, content, offsets, ends := loadPointer("state"), loadPointer("content"), loadPointer("offsets"), loadPointer("ends")

	Label("block")
	words := loadWords(content, offsets, byteOrder)
	var working [8]VecVirtual
	for i := range working {
		working[i] = loadVector(state.Offset(i * vectorBytes))
	}
	for round := range roundCount {
		if round >= len(words) {
			extendSchedule(&words, round)
		}
		working = emitRound(working, words[round%len(words)], roundConstants.Offset(4*round))
	}
	for i, vector := range working {
		VPADDD(state.Offset(i*vectorBytes), vector, vector)
		VMOVDQU32(vector, state.Offset(i*vectorBytes))
	}

	current, isActive, isFinished, finished := loadVector(offsets), K(), K(), GP32()
	VPCMPUD(Imm(1), ends, current, isActive) // Less than.
	VPADDD_BCST(step, current, isActive, current)
	VMOVDQU32(current, offsets)
	VPCMPEQD(ends, current, isActive, isFinished)
	KMOVW(isFinished, finished)
	TESTL(finished, finished)
	JZ(LabelRef("block"))
	Store(finished.As16(), Return("finished"))
	VZEROUPPER()
	RET()
	Generate()
}

// computeRoundConstants returns the first 32 bits of the fractional parts of the cube roots of the first primes.
func computeRoundConstants() (constants []uint32) {
	for prime := int64(2); len(constants) < roundCount; prime++ {
		if !big.NewInt(prime).ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(big.NewInt(prime), 3*32), int64(0)
		for bit := int64(1) << 36; bit > 0; bit >>= 1 {
			if new(big.Int).Exp(big.NewInt(root|bit), big.NewInt(3), nil).Cmp(scaled) <= 0 {
				root |= bit
			}
		}
		constants = append(constants, uint32(root))
	}
	return constants
}

func declareWords(name string, values ...uint32) Mem {
	address := GLOBL(name, RODATA|NOPTR)
	for index, value := range values {
		DATA(4*index, U32(value))
	}
	return address
}

func loadPointer(parameter string) Mem { return Mem{Base: Load(Param(parameter), GP64())} }

// compute emits an instruction whose last operand is a new vector.
func compute(emit func(...Op), inputs ...Op) VecVirtual {
	output := ZMM()
	emit(append(inputs, output)...)
	return output
}

func loadVector(address Mem) VecVirtual { return compute(VMOVDQU32, address) }

// loadWords returns the 16 big-endian words of each lane's block, with word i of all lanes in vector i.
func loadWords(content, offsets, byteOrder Mem) (words [16]VecVirtual) {
	order := compute(VBROADCASTI32X4, byteOrder)
	// quads[group][j] has words j, j+4, j+8 and j+12 of four lanes.
	var quads [laneCount / 4][4]VecVirtual
	for group := range quads {
		var rows [4]VecVirtual
		for i := range rows {
			offset := GP64()
			MOVL(offsets.Offset(4*(4*group+i)), offset.As32())
			rows[i] = compute(VPSHUFB, order, loadVector(content.Idx(offset, 1)))
		}
		for half, interleave := range []func(...Op){VPUNPCKLDQ, VPUNPCKHDQ} {
			first, second := compute(interleave, rows[1], rows[0]), compute(interleave, rows[3], rows[2])
			quads[group][2*half], quads[group][2*half+1] = compute(VPUNPCKLQDQ, second, first), compute(VPUNPCKHQDQ, second, first)
		}
	}
	even, odd := Imm(0x88), Imm(0xdd)
	for j := range 4 {
		for half, selector := range []Constant{even, odd} {
			first, second := compute(VSHUFI32X4, selector, quads[1][j], quads[0][j]), compute(VSHUFI32X4, selector, quads[3][j], quads[2][j])
			words[4*half+j], words[8+4*half+j] = compute(VSHUFI32X4, even, second, first), compute(VSHUFI32X4, odd, second, first)
		}
	}
	return words
}

// mixBits returns the exclusive or of two rotations of input and the result of last.
func mixBits(input VecVirtual, firstCount, secondCount uint64, last func(...Op), lastCount uint64) VecVirtual {
	output := compute(VPRORD, Imm(firstCount), input)
	VPTERNLOGD(Imm(exclusiveOr), compute(VPRORD, Imm(secondCount), input), compute(last, Imm(lastCount), input), output)
	return output
}

// extendSchedule replaces the word of 16 rounds ago by that of round.
func extendSchedule(words *[16]VecVirtual, round int) {
	word := words[round%16]
	VPADDD(mixBits(words[(round-15)%16], 7, 18, VPSRLD, 3), word, word)
	VPADDD(words[(round-7)%16], word, word)
	VPADDD(mixBits(words[(round-2)%16], 17, 19, VPSRLD, 10), word, word)
}

// emitRound returns the working variables a to h of FIPS 180-4 after one round.
func emitRound(working [8]VecVirtual, word VecVirtual, constant Mem) [8]VecVirtual {
	a, b, c, d, e, f, g, h := working[0], working[1], working[2], working[3], working[4], working[5], working[6], working[7]
	combine := func(table uint64, x, y, z VecVirtual) VecVirtual {
		output := compute(VMOVDQA32, x)
		VPTERNLOGD(Imm(table), z, y, output)
		return output
	}
	VPADDD(compute(VPADDD_BCST, constant, word), h, h)
	VPADDD(combine(choose, e, f, g), h, h)
	VPADDD(mixBits(e, 6, 11, VPRORD, 25), h, h)
	VPADDD(h, d, d)
	VPADDD(combine(majority, a, b, c), h, h)
	VPADDD(mixBits(a, 2, 13, VPRORD, 22), h, h)
	return [8]VecVirtual{h, a, b, c, d, e, f, g}
}

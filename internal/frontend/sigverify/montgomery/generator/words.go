package main

import (
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// wordField emits arithmetic in 64-bit words with MULX, ADCX and ADOX. Each function handles count
// elements, 64 bytes apart. Results are below the modulus, whose length is a multiple of 64 bits.
type wordField struct {
	suffix                   string
	wordCount                int
	modulus, inverseConstant Mem
}

func newWordField(suffix string, modulus *big.Int) *wordField {
	wordCount := modulus.BitLen() / 64
	return &wordField{
		suffix:          suffix,
		wordCount:       wordCount,
		modulus:         declareConstants("modulus"+suffix, splitLimbs(modulus, 64, wordCount)...),
		inverseConstant: declareConstants("negatedInverse"+suffix, computeNegatedInverse(modulus, 64)),
	}
}

func (f *wordField) emitElementLoop(name string, emitBody func(z, x, y Mem)) {
	beginFunction(name+f.suffix, operationSignature)
	remainingCount := AllocLocal(8)
	MOVQ(Load(Param("count"), GP64()), remainingCount)
	z, x, y := loadPointer("z"), loadPointer("x"), loadPointer("y")
	Label("loop")
	emitBody(z, x, y)
	for _, pointer := range []Mem{z, x, y} {
		ADDQ(U8(vectorBytes), pointer.Base)
	}
	DECQ(remainingCount)
	JNZ(LabelRef("loop"))
	RET()
}

func newZeroWord() GPVirtual {
	word := GP64()
	XORL(word.As32(), word.As32())
	return word
}

func (f *wordField) loadWords(address Mem) []GPVirtual {
	words := make([]GPVirtual, f.wordCount)
	for index := range words {
		words[index] = GP64()
		MOVQ(address.Offset(8*index), words[index])
	}
	return words
}

// applyToWords emits first for words[0], and next for the other words.
func (f *wordField) applyToWords(first, next func(source, destination Op), source Mem, words []GPVirtual) {
	first(source, words[0])
	for index := 1; index < f.wordCount; index++ {
		next(source.Offset(8*index), words[index])
	}
}

func (f *wordField) storeWords(words []GPVirtual, z Mem) {
	for index, word := range words[:f.wordCount] {
		MOVQ(word, z.Offset(8*index))
	}
}

// storeReduced takes a sum below twice the modulus, in wordCount+1 words.
func (f *wordField) storeReduced(sum []GPVirtual, z Mem) {
	f.storeWords(sum, z)
	f.applyToWords(SUBQ, SBBQ, f.modulus, sum)
	SBBQ(U8(0), sum[f.wordCount])
	f.applyToWords(CMOVQCS, CMOVQCS, z, sum)
	f.storeWords(sum, z)
}

// addProduct adds RDX × factor to sum, which has wordCount+2 words.
func (f *wordField) addProduct(sum []GPVirtual, factor Mem) {
	low, high := newZeroWord(), GP64() // Clears both carry flags.
	for index := range f.wordCount {
		MULXQ(factor.Offset(8*index), low, high)
		ADCXQ(low, sum[index])
		ADOXQ(high, sum[index+1])
	}
	MOVL(U32(0), low.As32())
	ADCXQ(low, sum[f.wordCount])
	ADOXQ(low, sum[f.wordCount+1])
	ADCXQ(low, sum[f.wordCount+1])
}

func (f *wordField) emitMultiply() {
	f.emitElementLoop("multiply", func(z, x, y Mem) {
		var sum []GPVirtual
		for row := range f.wordCount {
			for len(sum) < f.wordCount+2 {
				sum = append(sum, newZeroWord())
			}
			MOVQ(y.Offset(8*row), RDX)
			f.addProduct(sum, x)
			MOVQ(sum[0], RDX)
			IMULQ(f.inverseConstant, RDX)
			f.addProduct(sum, f.modulus)
			sum = sum[1:]
		}
		f.storeReduced(sum, z)
	})
}

func (f *wordField) emitAdd() {
	f.emitElementLoop("add", func(z, x, y Mem) {
		sum := append(f.loadWords(x), newZeroWord())
		f.applyToWords(ADDQ, ADCQ, y, sum)
		ADCQ(U8(0), sum[f.wordCount])
		f.storeReduced(sum, z)
	})
}

func (f *wordField) emitSubtract() {
	f.emitElementLoop("subtract", func(z, x, y Mem) {
		difference, borrow := f.loadWords(x), newZeroWord()
		f.applyToWords(SUBQ, SBBQ, y, difference)
		ADCQ(U8(0), borrow)
		f.storeWords(difference, z)
		f.applyToWords(ADDQ, ADCQ, f.modulus, difference)
		TESTQ(borrow, borrow)
		f.applyToWords(CMOVQEQ, CMOVQEQ, z, difference)
		f.storeWords(difference, z)
	})
}

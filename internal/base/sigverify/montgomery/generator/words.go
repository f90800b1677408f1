package main

import (
	"crypto/elliptic"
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
	// reduceWord adds the multiple of the modulus that makes sum[0] zero. It need not write sum[0].
	reduceWord func(sum []GPVirtual)
}

func newWordField(suffix string, modulus *big.Int) *wordField {
	wordCount := modulus.BitLen() / 64
	f := &wordField{
		suffix:          suffix,
		wordCount:       wordCount,
		modulus:         declareConstants("modulus"+suffix, splitLimbs(modulus, 64, wordCount)...),
		inverseConstant: declareConstants("negatedInverse"+suffix, computeNegatedInverse(modulus, 64)),
	}
	switch {
	case modulus.Cmp(elliptic.P256().Params().P) == 0:
		f.reduceWord = f.reduceWordP256
	case modulus.Cmp(elliptic.P384().Params().P) == 0:
		f.reduceWord = f.reduceWordP384
	default:
		f.reduceWord = f.reduceWordGeneric
	}
	return f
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

// computeProduct returns RDX × factor in wordCount+1 words.
func (f *wordField) computeProduct(factor Mem) []GPVirtual {
	product := []GPVirtual{GP64(), GP64()}
	MULXQ(factor, product[0], product[1])
	add := ADDQ
	for index := 1; index < f.wordCount; index++ {
		low := GP64()
		product = append(product, GP64())
		MULXQ(factor.Offset(8*index), low, product[index+1])
		add(low, product[index])
		add = ADCQ
	}
	ADCQ(U8(0), product[f.wordCount])
	return product
}

func (f *wordField) reduceWordGeneric(sum []GPVirtual) {
	MOVQ(sum[0], RDX)
	IMULQ(f.inverseConstant, RDX)
	f.addProduct(sum, f.modulus)
}

// reduceWordP256 has the factor sum[0], and uses p + 1 = 2^96 + modulus[3] × 2^192.
func (f *wordField) reduceWordP256(sum []GPVirtual) {
	low, high := GP64(), GP64()
	MOVQ(sum[0], RDX)
	MULXQ(f.modulus.Offset(3*8), low, high)
	SHLQ(U8(32), sum[0])
	SHRQ(U8(32), RDX)
	ADDQ(sum[0], sum[1])
	ADCQ(RDX, sum[2])
	ADCQ(low, sum[3])
	ADCQ(high, sum[4])
	ADCQ(U8(0), sum[5])
}

// reduceWordP384 uses p = 2^384 - c, where c has the words 2^64 - 2^32 + 1, 2^32 - 1 and 1.
func (f *wordField) reduceWordP384(sum []GPVirtual) {
	MOVQ(sum[0], RDX)
	IMULQ(f.inverseConstant, RDX)
	// product becomes words 1 to 3 of RDX × c. Word 0 equals sum[0].
	product := []GPVirtual{GP64(), GP64(), GP64()}
	MOVQ(U64(1<<64-1<<32+1), product[0])
	MULXQ(product[0], product[2], product[0])
	MOVL(U32(1<<32-1), product[1].As32())
	MULXQ(product[1], product[2], product[1])
	ADDQ(product[2], product[0])
	ADCQ(RDX, product[1])
	MOVL(U32(0), product[2].As32())
	ADCQ(U8(0), product[2])
	SUBQ(product[0], sum[1])
	SBBQ(product[1], sum[2])
	SBBQ(product[2], sum[3])
	// There is no borrow if RDX is zero, so RDX absorbs the borrow.
	for _, word := range []Register{sum[4], sum[5], RDX} {
		SBBQ(U8(0), word)
	}
	ADDQ(RDX, sum[6])
	ADCQ(U8(0), sum[7])
}

func (f *wordField) emitMultiply() {
	f.emitElementLoop("multiply", func(z, x, y Mem) {
		var sum []GPVirtual
		for row := range f.wordCount {
			MOVQ(y.Offset(8*row), RDX)
			if row == 0 {
				sum = append(f.computeProduct(x), newZeroWord())
			} else {
				sum = append(sum, newZeroWord())
				f.addProduct(sum, x)
			}
			f.reduceWord(sum)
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

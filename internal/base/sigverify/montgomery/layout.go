package montgomery

// limbBits is the width of the operands of IFMA instructions.
const limbBits = 52

// layout is how a backend arranges a Vector. Field documents the methods.
type layout interface {
	// getRadixBits returns the binary logarithm of R.
	getRadixBits() int
	load(z *Vector, words []uint64, offsets *Offsets)
	getLane(x *Vector, lane int, prime *Element) Element
	selectLanes(z, x *Vector, laneMask uint8)
	deinterleave(even, odd, x, y *Vector)
}

// limbLayout indexes a Vector by limb and then by lane. Elements are below twice the prime.
type limbLayout struct {
	limbCount  int
	loadKernel func(z, words *uint64, offsets *Offsets)
}

func (l limbLayout) getRadixBits() int { return l.limbCount * limbBits }

func (l limbLayout) load(z *Vector, words []uint64, offsets *Offsets) {
	l.loadKernel(&z[0][0], &words[0], offsets)
}

func (l limbLayout) getLane(x *Vector, lane int, prime *Element) Element {
	// The limbs from limbCount on are zero.
	value := Element{
		x[0][lane] | x[1][lane]<<52,
		x[1][lane]>>12 | x[2][lane]<<40,
		x[2][lane]>>24 | x[3][lane]<<28,
		x[3][lane]>>36 | x[4][lane]<<16,
		x[4][lane]>>48 | x[5][lane]<<4 | x[6][lane]<<56,
		x[6][lane]>>8 | x[7][lane]<<44,
	}
	if difference, isLess := value.Subtract(prime); !isLess || x[7][lane]>>20 != 0 {
		return difference
	}
	return value
}

func (l limbLayout) selectLanes(z, x *Vector, laneMask uint8) {
	selectIFMA(&z[0][0], &x[0][0], uint32(laneMask), l.limbCount)
}

func (l limbLayout) deinterleave(even, odd, x, y *Vector) {
	deinterleaveIFMA(&even[0][0], &odd[0][0], &x[0][0], &y[0][0], l.limbCount)
}

// wordLayout indexes a Vector by lane and then by word. Elements are below the prime.
type wordLayout struct{ wordCount int }

func (l wordLayout) getRadixBits() int { return l.wordCount * 64 }

func (l wordLayout) load(z *Vector, words []uint64, offsets *Offsets) {
	for lane, offset := range offsets {
		copy(z[lane][:l.wordCount], words[offset:])
	}
}

func (wordLayout) getLane(x *Vector, lane int, _ *Element) Element { return Element(x[lane][:]) }

func (wordLayout) selectLanes(z, x *Vector, laneMask uint8) {
	// A branch on the mask would be mispredicted half of the time.
	sources := [2]*Vector{z, x}
	for lane := range z {
		z[lane] = sources[laneMask>>lane&1][lane]
	}
}

func (wordLayout) deinterleave(even, odd, x, y *Vector) {
	for lane := range LaneCount / 2 {
		even[lane], even[LaneCount/2+lane] = x[2*lane], y[2*lane]
		odd[lane], odd[LaneCount/2+lane] = x[2*lane+1], y[2*lane+1]
	}
}

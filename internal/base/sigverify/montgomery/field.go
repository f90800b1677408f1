package montgomery

import (
	"crypto/elliptic"
	"math/big"
)

// LaneCount is the number of field elements in a Vector.
const LaneCount = 8

// Vector has one field element per lane, in a layout that only its Field knows. The zero value is
// zero in every lane, and a Vector belongs to one curve and backend.
// Vectors are fastest in a large allocation without pointers, which is aligned to 64 bytes.
type Vector [8][8]uint64

// Offsets has one index of a word per lane.
type Offsets = [LaneCount]uint32

type fieldKernels struct {
	multiply, add, subtract func(z, x, y *uint64, count int)
	layout                  layout
}

// Field is the base field of P-256 or P-384. Multiply divides by a constant R, so a factor
// x is represented by xR. An output may be the same Vector as an input, unless stated.
type Field struct {
	fieldKernels
	// WordCount is the length of an element in memory.
	WordCount int
	// One is R in every lane. It must not be modified.
	One      *Vector
	rSquared *Vector
	prime    Element
	// activeCount is the number of lanes that arithmetic must compute.
	activeCount int
}

// NewField requires a backend from ListBackends, and P-256 or P-384.
func NewField(backend Backend, curve elliptic.Curve) *Field {
	parameters := curve.Params()
	f := &Field{
		fieldKernels: fieldKernelsByBackend[backend][parameters.BitSize],
		WordCount:    parameters.BitSize / 64,
		prime:        NewElement(parameters.P),
		activeCount:  LaneCount,
	}
	f.One = f.Broadcast(computePowerOfTwo(f.layout.getRadixBits(), parameters.P))
	f.rSquared = f.Broadcast(computePowerOfTwo(2*f.layout.getRadixBits(), parameters.P))
	return f
}

// LimitLanes returns a field whose arithmetic may leave any element in the lanes from activeCount on.
func (f *Field) LimitLanes(activeCount int) *Field {
	limited := *f
	limited.activeCount = min(max(activeCount, 1), LaneCount)
	return &limited
}

// Multiply sets z to xy/R.
func (f *Field) Multiply(z, x, y *Vector) { f.multiply(&z[0][0], &x[0][0], &y[0][0], f.activeCount) }

// Add sets z to x + y.
func (f *Field) Add(z, x, y *Vector) { f.add(&z[0][0], &x[0][0], &y[0][0], f.activeCount) }

// Subtract sets z to x - y.
func (f *Field) Subtract(z, x, y *Vector) { f.subtract(&z[0][0], &x[0][0], &y[0][0], f.activeCount) }

// Encode sets z to xR.
func (f *Field) Encode(z, x *Vector) { f.Multiply(z, x, f.rSquared) }

// Invert sets z to the representation of the inverse of what x represents, or to zero if x is zero.
func (f *Field) Invert(z, x *Vector) {
	const windowBits = 4
	powers := make([]Vector, 1<<windowBits)
	powers[0] = *f.One
	for index := 1; index < len(powers); index++ {
		f.Multiply(&powers[index], &powers[index-1], x)
	}
	exponent, _ := f.prime.Subtract(&Element{2})
	*z = *f.One
	for bit := 64*f.WordCount - windowBits; bit >= 0; bit -= windowBits {
		for range windowBits {
			f.Multiply(z, z, z)
		}
		f.Multiply(z, z, &powers[exponent[bit/64]>>(bit%64)%(1<<windowBits)])
	}
}

// Broadcast returns a vector with value, which must be below the prime, in every lane.
func (f *Field) Broadcast(value *big.Int) *Vector {
	z, element := new(Vector), NewElement(value)
	f.Load(z, element[:], new(Offsets))
	return z
}

// Load sets each lane of z to the WordCount words at its offset in words. They must be below the prime.
func (f *Field) Load(z *Vector, words []uint64, offsets *Offsets) {
	// The kernels do not check bounds.
	_ = words[int(max(offsets[0], offsets[1], offsets[2], offsets[3], offsets[4], offsets[5], offsets[6], offsets[7]))+f.WordCount-1]
	f.layout.load(z, words, offsets)
}

// Prefetch starts reading the first and the last of wordCount words at each offset in words into the cache.
func Prefetch(words []uint64, offsets *Offsets, wordCount int) {
	prefetchEntries(&words[0], offsets, wordCount-1)
}

// GetLane returns a lane of x, below the prime.
func (f *Field) GetLane(x *Vector, lane int) Element { return f.layout.getLane(x, lane, &f.prime) }

// Select copies lane i of x to z if bit i of laneMask is set.
func (f *Field) Select(z, x *Vector, laneMask uint8) { f.layout.selectLanes(z, x, laneMask) }

// Deinterleave sets even to the even lanes of x followed by those of y, and odd to the odd lanes.
// The outputs must differ from the inputs.
func (f *Field) Deinterleave(even, odd, x, y *Vector) { f.layout.deinterleave(even, odd, x, y) }

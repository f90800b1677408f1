package montgomery

import (
	"crypto/elliptic"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var testCurves = []elliptic.Curve{elliptic.P256(), elliptic.P384()}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

// scaleIterationCount shortens the runs under the race detector, which cannot see into assembly.
func scaleIterationCount(count int) int {
	if testing.Short() {
		return count / 10
	}
	return count
}

// drawInteger returns a value below limit. Most have limbs of only zeros or only ones, or are
// near 0, limit/2 or limit, because uniform values never reach long carries or the range's ends.
func drawInteger(random *rand.Rand, limit *big.Int) *big.Int {
	value, width := new(big.Int), []uint{32, limbBits, stepCount, 64, 64}[random.IntN(5)]
	limbCount, isUniform := (limit.BitLen()-1)/int(width)+1, random.IntN(8) == 0
	if random.IntN(3) == 0 {
		limbCount = random.IntN(limbCount)
	}
	limb := uint64(0)
	for range limbCount {
		switch {
		case isUniform:
			limb = random.Uint64()
		case random.IntN(3) != 0:
			limb = []uint64{0, 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 2, 1 << (width - 1), random.Uint64()}[random.IntN(7)]
		}
		value.Lsh(value, width).Or(value, new(big.Int).SetUint64(limb&(1<<width-1)))
	}
	value.Mod(value, new(big.Int).Lsh(big.NewInt(1), uint(limit.BitLen())))
	switch half := new(big.Int).Rsh(limit, 1); random.IntN(8) {
	case 0, 1, 2:
		value.Not(value)
	case 3:
		value.Add(half, value)
	case 4:
		value.Sub(half, value)
	}
	return value.Mod(value, limit)
}

// drawCofactor returns a y for which xy/r mod modulus is a value of drawInteger, or 0 if x has no inverse.
func drawCofactor(random *rand.Rand, x, r, modulus *big.Int) *big.Int {
	y := new(big.Int)
	y.ModInverse(x, modulus)
	y.Mul(y, drawInteger(random, modulus)).Mul(y, r)
	return y.Mod(y, modulus)
}

func joinLimbs(limbs []uint64, width uint) *big.Int {
	value := new(big.Int)
	for _, limb := range slices.Backward(limbs) {
		value.Lsh(value, width).Add(value, new(big.Int).SetUint64(limb))
	}
	return value
}

// testField reads and writes vectors without the code under test, over the backend's whole range.
type testField struct {
	*Field
	backend      Backend
	prime, limit *big.Int
}

func forEachField[T interface{ Run(string, func(T)) bool }](t T, run func(T, testField)) {
	for _, backend := range ListBackends() {
		for _, curve := range testCurves {
			f := testField{NewField(backend, curve), backend, curve.Params().P, curve.Params().P}
			if backend == IFMA {
				f.limit = new(big.Int).Lsh(f.prime, 1)
			}
			t.Run(fmt.Sprint(backend, "/", curve.Params().Name), func(t T) { run(t, f) })
		}
	}
}

func (f testField) drawVector(random *rand.Rand) *Vector {
	return f.newVector(func(int) *big.Int { return drawInteger(random, f.limit) })
}

func (f testField) newVector(getValue func(lane int) *big.Int) *Vector {
	vector := new(Vector)
	for lane := range LaneCount {
		value := getValue(lane)
		for index := range 8 {
			if f.backend == IFMA {
				vector[index][lane] = new(big.Int).Rsh(value, uint(index*limbBits)).Uint64() % (1 << limbBits)
			} else {
				vector[lane][index] = new(big.Int).Rsh(value, uint(index*64)).Uint64()
			}
		}
	}
	return vector
}

// readLane also checks the layout's bounds.
func (f testField) readLane(t *testing.T, vector *Vector, lane int) *big.Int {
	value := joinLimbs(vector[lane][:], 64)
	if f.backend == IFMA {
		var limbs [8]uint64
		for index := range limbs {
			if limbs[index] = vector[index][lane]; limbs[index]>>limbBits != 0 {
				t.Fatalf("limb %d is %x", index, limbs[index])
			}
		}
		value = joinLimbs(limbs[:], limbBits)
	}
	if value.Cmp(f.limit) >= 0 {
		t.Fatalf("lane %d is %x, expected below %x", lane, value, f.limit)
	}
	return value.Mod(value, f.prime)
}

func TestFieldArithmeticAgreesWithBigIntegers(t *testing.T) {
	forEachField(t, func(t *testing.T, f testField) {
		random := newRandom()
		r := f.readLane(t, f.One, 0)
		rInverse := new(big.Int).ModInverse(r, f.prime)
		operations := []struct {
			name      string
			compute   func(z, x, y *Vector)
			reference func(z, x, y *big.Int) *big.Int
		}{
			{"Add", f.Add, (*big.Int).Add},
			{"Subtract", f.Subtract, (*big.Int).Sub},
			{"Multiply", f.Multiply, func(z, x, y *big.Int) *big.Int { return z.Mul(z.Mul(x, y), rInverse) }},
		}
		for iteration := range scaleIterationCount(4000) {
			x, y := f.drawVector(random), f.drawVector(random)
			switch iteration % 8 {
			case 0:
				y = x
			case 1, 2:
				y = f.newVector(func(lane int) *big.Int { return drawCofactor(random, f.readLane(t, x, lane), r, f.prime) })
			}
			for _, operation := range operations {
				z, first, second := new(Vector), *x, *y
				operation.compute(z, x, y)
				operation.compute(&first, &first, y)
				operation.compute(&second, x, &second)
				require.True(t, [2]Vector{*z, *z} == [2]Vector{first, second}, "%s differs in place", operation.name)
				for lane := range LaneCount {
					left, right := f.readLane(t, x, lane), f.readLane(t, y, lane)
					expected := operation.reference(new(big.Int), left, right)
					expected.Mod(expected, f.prime)
					if actual := f.readLane(t, z, lane); actual.Cmp(expected) != 0 || f.GetLane(z, lane) != NewElement(expected) {
						t.Fatalf("%s(%x, %x) is %x and GetLane is %x, expected %x", operation.name, left, right, actual, f.GetLane(z, lane), expected)
					}
				}
			}
		}
	})
}

func TestFieldInvert(t *testing.T) {
	forEachField(t, func(t *testing.T, f testField) {
		random := newRandom()
		for range 20 {
			x, product := f.drawVector(random), new(Vector)
			f.Invert(product, x)
			f.Multiply(product, product, x)
			for lane := range LaneCount {
				if f.readLane(t, x, lane).Sign() != 0 {
					require.Equal(t, f.GetLane(f.One, lane), f.GetLane(product, lane))
				}
			}
		}
	})
}

func TestFieldMovesLanes(t *testing.T) {
	forEachField(t, func(t *testing.T, f testField) {
		random := newRandom()
		for laneMask := range 1 << LaneCount {
			x, y, even, odd, loaded := f.drawVector(random), f.drawVector(random), new(Vector), new(Vector), new(Vector)
			selected, words, offsets := *x, make([]uint64, LaneCount*f.WordCount), new(Offsets)
			for lane, index := range random.Perm(LaneCount) {
				element := NewElement(f.readLane(t, x, lane))
				offsets[lane] = uint32(index * f.WordCount)
				copy(words[offsets[lane]:], element[:f.WordCount])
			}
			f.Load(loaded, words, offsets)
			f.Select(&selected, y, uint8(laneMask))
			f.Deinterleave(even, odd, x, y)
			for lane := range LaneCount {
				sources := []*Vector{x, y}
				require.Equal(t, f.GetLane(x, lane), f.GetLane(loaded, lane))
				require.Equal(t, f.GetLane(sources[laneMask>>lane&1], lane), f.GetLane(&selected, lane))
				require.Equal(t, f.GetLane(sources[lane/4], lane%4*2), f.GetLane(even, lane))
				require.Equal(t, f.GetLane(sources[lane/4], lane%4*2+1), f.GetLane(odd, lane))
			}
			require.Panics(t, func() { f.Load(loaded, words[1:], offsets) })
		}
	})
}

func BenchmarkField(b *testing.B) {
	forEachField(b, func(b *testing.B, f testField) {
		vectors := []Vector{*f.drawVector(newRandom()), *f.One, {}, {}}
		b.Run("dependent multiplications", func(b *testing.B) {
			for b.Loop() {
				f.Multiply(&vectors[0], &vectors[0], &vectors[0])
			}
		})
		for name, operation := range map[string]func(z, x, y *Vector){"multiply": f.Multiply, "subtract": f.Subtract} {
			b.Run(name, func(b *testing.B) {
				for b.Loop() {
					operation(&vectors[2], &vectors[0], &vectors[1])
				}
			})
		}
	})
}

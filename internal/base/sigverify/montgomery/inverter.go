package montgomery

import (
	"math/big"
	"math/bits"
)

const (
	// stepCount is the number of division steps that one transition matrix combines.
	stepCount = 62
	stepMask  = 1<<stepCount - 1
)

// signedInteger has limbs of stepCount bits. The last limb in use has the sign and all higher bits.
type signedInteger [64*maxWordCount/stepCount + 1]int64

// inverter uses the division steps of Bernstein and Yang, "Fast constant-time gcd computation and modular
// inversion", in variable time. It does not allocate, unlike big.Int.ModInverse.
type inverter struct {
	modulus   signedInteger
	limbCount int
	// negatedInverse is -1/modulus mod 2^64.
	negatedInverse uint64
}

func newInverter(prime *big.Int) inverter {
	element := NewElement(prime)
	return inverter{newSignedInteger(&element), prime.BitLen()/stepCount + 1, -invertWord(element[0])}
}

func newSignedInteger(element *Element) (value signedInteger) {
	var limbs [len(value)]uint64
	repackBits(limbs[:], stepCount, element[:], 64)
	for index, limb := range limbs {
		value[index] = int64(limb)
	}
	return value
}

// invert returns 1/x for x in [1, modulus).
func (i *inverter) invert(x *Element) (inverse Element) {
	// Modulo the prime, f = dx and g = ex. Each round adds at most the modulus to the magnitudes of d and e.
	f, g, d, e := i.modulus, newSignedInteger(x), signedInteger{}, signedInteger{1}
	for delta := 1; g != (signedInteger{}); {
		var matrix transition
		matrix, delta = computeTransition(uint64(f[0]), uint64(g[0]), delta)
		matrix.apply(f[:i.limbCount], g[:i.limbCount])
		i.applyModulo(matrix, &d, &e)
	}
	// Now f is 1 or -1.
	last := i.limbCount - 1
	if f[last] < 0 {
		e = d
		d = signedInteger{}
		i.addMultiple(&d, -1, &e)
	}
	for d[last] >= 0 {
		i.addMultiple(&d, -1, &i.modulus)
	}
	for d[last] < 0 {
		i.addMultiple(&d, 1, &i.modulus)
	}
	var limbs [len(d)]uint64
	for index, limb := range d {
		limbs[index] = uint64(limb)
	}
	repackBits(inverse[:], 64, limbs[:], stepCount)
	return inverse
}

// addMultiple adds sign × x to z, where sign is 1 or -1.
func (i *inverter) addMultiple(z *signedInteger, sign int64, x *signedInteger) {
	var carry int64
	last := i.limbCount - 1
	for index := range last {
		sum := z[index] + sign*x[index] + carry
		z[index], carry = sum&stepMask, sum>>stepCount
	}
	z[last] += sign*x[last] + carry
}

// transition maps (f, g) to (uf + vg, qf + rg)/2^stepCount. Neither |u|+|v| nor |q|+|r| exceeds 2^stepCount.
type transition struct{ u, v, q, r int64 }

// computeTransition performs stepCount division steps on the low bits of f, which is odd, and g.
func computeTransition(f, g uint64, delta int) (transition, int) {
	var u, v, q, r int64 = 1, 0, 0, 1
	for remainingCount := stepCount; ; {
		zeroCount := bits.TrailingZeros64(g|1<<(remainingCount&63)) & 63
		g >>= zeroCount
		u <<= zeroCount
		v <<= zeroCount
		delta += zeroCount
		if remainingCount -= zeroCount; remainingCount == 0 {
			return transition{u, v, q, r}, delta
		}
		if delta > 0 {
			delta, f, g, u, v, q, r = -delta, g, -f, q, r, -u, -v
		}
		// The next 1-delta steps only add multiples of f to g. f(f²-2) is -1/f mod 2^6.
		factor := g * f * (f*f - 2) & (1<<(min(1-delta, remainingCount, 6)&63) - 1)
		g += factor * f
		q += int64(factor) * u
		r += int64(factor) * v
	}
}

func (t transition) apply(f, g []int64) {
	fSum, gSum := int128{}.addProduct(t.u, f[0]).addProduct(t.v, g[0]), int128{}.addProduct(t.q, f[0]).addProduct(t.r, g[0])
	for index := 1; index < len(f); index++ {
		fSum = fSum.dropLimb().addProduct(t.u, f[index]).addProduct(t.v, g[index])
		gSum = gSum.dropLimb().addProduct(t.q, f[index]).addProduct(t.r, g[index])
		f[index-1], g[index-1] = int64(fSum.low&stepMask), int64(gSum.low&stepMask)
	}
	f[len(f)-1], g[len(f)-1] = int64(fSum.dropLimb().low), int64(gSum.dropLimb().low)
}

// applyModulo adds the multiples of the modulus that make the divisions exact.
func (i *inverter) applyModulo(t transition, d, e *signedInteger) {
	dFactor := int64(uint64(t.u*d[0]+t.v*e[0]) * i.negatedInverse & stepMask)
	eFactor := int64(uint64(t.q*d[0]+t.r*e[0]) * i.negatedInverse & stepMask)
	var dSum, eSum int128
	for index, limb := range i.modulus[:i.limbCount] {
		dSum = dSum.dropLimb().addProduct(t.u, d[index]).addProduct(t.v, e[index]).addProduct(dFactor, limb)
		eSum = eSum.dropLimb().addProduct(t.q, d[index]).addProduct(t.r, e[index]).addProduct(eFactor, limb)
		if index > 0 {
			d[index-1], e[index-1] = int64(dSum.low&stepMask), int64(eSum.low&stepMask)
		}
	}
	d[i.limbCount-1], e[i.limbCount-1] = int64(dSum.dropLimb().low), int64(eSum.dropLimb().low)
}

// int128 is in two's complement.
type int128 struct{ high, low uint64 }

func (s int128) addProduct(x, y int64) int128 {
	high, low := bits.Mul64(uint64(x), uint64(y))
	low, carry := bits.Add64(s.low, low, 0)
	high, _ = bits.Add64(s.high, high-uint64(x>>63&y+y>>63&x), carry)
	return int128{high, low}
}

func (s int128) dropLimb() int128 {
	return int128{uint64(int64(s.high) >> stepCount), s.high<<(64-stepCount) | s.low>>stepCount}
}

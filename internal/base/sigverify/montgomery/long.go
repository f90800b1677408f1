package montgomery

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"math/bits"
)

const (
	// MaxLongBytes is the length of the longest LongModulus.
	MaxLongBytes = 512
	maxLimbCount = 80
)

// longInteger has limbs of 52 bits for IFMA, and of 64 for ADX. The IFMA kernels read one more limb than they use, which stays zero.
type longInteger [maxLimbCount + LaneCount]uint64

// LongModulus is an RSA modulus N. IFMA spreads the limbs of one value over the lanes.
type LongModulus struct {
	value, rSquared *longInteger
	// R is 2^(limbBits×limbCount). With IFMA it is above 4N, so products of values below 2N stay
	// below 2N. With ADX, values are below N.
	limbBits, limbCount int
	negatedInverse      uint64
}

// NewLongModulus takes one of ListBackends, and an odd modulus of at most MaxLongBytes.
func NewLongModulus(backend Backend, modulus *big.Int) *LongModulus {
	m := &LongModulus{value: new(longInteger), rSquared: new(longInteger), limbBits: 64}
	// The kernels have 2, 3 or 4 times stepLimbCount limbs.
	radixBits, stepLimbCount := modulus.BitLen(), 16
	if backend == IFMA {
		m.limbBits, radixBits, stepLimbCount = limbBits, modulus.BitLen()+2, 20
	}
	m.limbCount = stepLimbCount * max(2, (radixBits-1)/(stepLimbCount*m.limbBits)+1)
	m.parseInteger(m.value, modulus.Bytes())
	m.parseInteger(m.rSquared, computePowerOfTwo(2*m.limbBits*m.limbCount, modulus).Bytes())
	m.negatedInverse = -invertWord(m.value[0])
	return m
}

// parseInteger takes at most MaxLongBytes big-endian bytes. z must be zero.
func (m *LongModulus) parseInteger(z *longInteger, encoded []byte) {
	var padded [MaxLongBytes + 8]byte
	copy(padded[len(padded)-len(encoded):], encoded)
	// A limb of 52 bits starts at bit 0 or 4 of a byte, so 8 bytes contain it.
	for index, bit := 0, 0; bit < 8*len(encoded); index, bit = index+1, bit+m.limbBits {
		z[index] = binary.BigEndian.Uint64(padded[MaxLongBytes-bit/8:]) >> (bit % 8) & (1<<m.limbBits - 1)
	}
}

// multiply sets z to a value that is congruent to xy/R. Calls through a function value would move the operands to the heap.
func (m *LongModulus) multiply(z, x, y *longInteger) {
	switch m.limbCount {
	case 40:
		multiply40LimbsIFMA(&z[0], &x[0], &y[0], &m.value[0], m.negatedInverse)
	case 60:
		multiply60LimbsIFMA(&z[0], &x[0], &y[0], &m.value[0], m.negatedInverse)
	case 80:
		multiply80LimbsIFMA(&z[0], &x[0], &y[0], &m.value[0], m.negatedInverse)
	case 32:
		multiply32WordsADX(&z[0], &x[0], &y[0], &m.value[0], m.negatedInverse)
	case 48:
		multiply48WordsADX(&z[0], &x[0], &y[0], &m.value[0], m.negatedInverse)
	case 64:
		multiply64WordsADX(&z[0], &x[0], &y[0], &m.value[0], m.negatedInverse)
	default:
		panic(fmt.Sprintf("no kernel for %d limbs", m.limbCount))
	}
}

// ProvePower returns true only if base < N and base^exponent is congruent to expected modulo N. It may miss
// the congruence if expected is not below N or, with IFMA, below 2N²/R. The exponent is odd and at least 3, and base
// and expected are big-endian and not longer than MaxLongBytes.
func (m *LongModulus) ProvePower(base []byte, exponent uint, expected []byte) bool {
	var plain, encoded, power, expectedPower longInteger
	m.parseInteger(&plain, base)
	if !plain.isLess(m.value) {
		return false
	}
	m.multiply(&encoded, &plain, m.rSquared)
	power = encoded
	for bit := bits.Len(exponent) - 2; bit > 0; bit-- {
		m.multiply(&power, &power, &power)
		if exponent>>bit&1 != 0 {
			m.multiply(&power, &power, &encoded)
		}
	}
	m.multiply(&power, &power, &power)
	// A factor without R also removes R from the result.
	m.multiply(&power, &power, &plain)
	m.parseInteger(&expectedPower, expected)
	return power == expectedPower
}

func (z *longInteger) isLess(y *longInteger) bool {
	index := maxLimbCount - 1
	for index > 0 && z[index] == y[index] {
		index--
	}
	return z[index] < y[index]
}

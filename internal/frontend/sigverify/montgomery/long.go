package montgomery

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
)

const (
	// MaxLongBytes is the length of the longest LongModulus.
	MaxLongBytes = 512
	maxLimbCount = 80
)

// longInteger has limbs of limbBits bits. The kernels read one more limb than they use, which stays zero.
type longInteger [maxLimbCount + LaneCount]uint64

// LongModulus is an RSA modulus N for the IFMA backend, which spreads the limbs of one value over the lanes.
type LongModulus struct {
	// R is 2^(limbBits×limbCount), and above 4N, so products of values below 2N stay below 2N.
	value, rSquared *longInteger
	limbCount       int
	negatedInverse  uint64
}

// NewLongModulus takes an odd modulus. It returns nil without IFMA, or if modulus is longer than MaxLongBytes.
func NewLongModulus(modulus *big.Int) *LongModulus {
	if !slices.Contains(ListBackends(), IFMA) || modulus.BitLen() > 8*MaxLongBytes {
		return nil
	}
	m := &LongModulus{value: new(longInteger), rSquared: new(longInteger), limbCount: 40}
	for m.limbCount*limbBits < modulus.BitLen()+2 {
		m.limbCount += 20
	}
	m.value.setBytes(modulus.Bytes())
	m.rSquared.setBytes(computePowerOfTwo(2*limbBits*m.limbCount, modulus).Bytes())
	m.negatedInverse = -invertWord(m.value[0])
	return m
}

// setBytes takes at most MaxLongBytes big-endian bytes. z must be zero.
func (z *longInteger) setBytes(encoded []byte) {
	// Two limbs take 13 bytes, and are read with two overlapping loads.
	const pairBytes = 2 * limbBits / 8
	var padded [maxLimbCount/2*pairBytes + 1]byte
	copy(padded[len(padded)-len(encoded):], encoded)
	for pair := 0; pair*pairBytes < len(encoded); pair++ {
		window := padded[len(padded)-pair*pairBytes-14:][:14]
		z[2*pair] = binary.BigEndian.Uint64(window[6:]) % (1 << limbBits)
		z[2*pair+1] = binary.BigEndian.Uint64(window) >> 4 % (1 << limbBits)
	}
}

// multiply sets z to a value below 2N that is congruent to xy/R.
func (m *LongModulus) multiply(z, x, y *longInteger) {
	switch m.limbCount {
	case 40:
		multiply40LimbsIFMA(&z[0], &x[0], &y[0], &m.value[0], m.negatedInverse)
	case 60:
		multiply60LimbsIFMA(&z[0], &x[0], &y[0], &m.value[0], m.negatedInverse)
	default:
		multiply80LimbsIFMA(&z[0], &x[0], &y[0], &m.value[0], m.negatedInverse)
	}
}

// ProvePower returns true only if base < N and base^exponent is congruent to expected modulo N. It may
// miss the congruence if expected is above N or below 2N²/R. The exponent is odd and at least 3, and base and expected
// are big-endian and not longer than MaxLongBytes.
func (m *LongModulus) ProvePower(base []byte, exponent uint, expected []byte) bool {
	var plain, encoded, power, expectedPower longInteger
	plain.setBytes(base)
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
	expectedPower.setBytes(expected)
	return power == expectedPower
}

func (z *longInteger) isLess(y *longInteger) bool {
	index := maxLimbCount - 1
	for index > 0 && z[index] == y[index] {
		index--
	}
	return z[index] < y[index]
}

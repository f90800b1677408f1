package montgomery

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// forEachLongSize has both ends of each kernel's range.
func forEachLongSize(t *testing.T, run func(t *testing.T, backend Backend, bitCount int)) {
	for _, backend := range ListBackends() {
		for _, bitCount := range []int{1024, 2047, 2048, 2049, 2078, 2079, 3072, 3073, 3118, 3119, 4096} {
			t.Run(fmt.Sprint(backend, "/", bitCount), func(t *testing.T) { run(t, backend, bitCount) })
		}
	}
}

func drawLongModulus(random *rand.Rand, bitCount int) *big.Int {
	modulus := drawInteger(random, new(big.Int).Lsh(big.NewInt(1), uint(bitCount)))
	return modulus.SetBit(modulus, 0, 1).SetBit(modulus, bitCount-1, 1)
}

func TestLongMultiplyAgreesWithBigIntegers(t *testing.T) {
	forEachLongSize(t, func(t *testing.T, backend Backend, bitCount int) {
		random := newRandom()
		for range scaleIterationCount(500) {
			n := drawLongModulus(random, bitCount)
			modulus, limit := NewLongModulus(backend, n), n
			if backend == IFMA {
				limit = new(big.Int).Lsh(n, 1)
			}
			var operands [2]longInteger
			expected, width := big.NewInt(1), uint(modulus.limbBits)
			for index := range operands {
				value := drawInteger(random, limit)
				expected.Mul(expected, value)
				for limb := range operands[index] {
					operands[index][limb] = value.Uint64() & (1<<width - 1)
					value.Rsh(value, width)
				}
			}
			var product longInteger
			modulus.multiply(&product, &operands[0], &operands[1])
			actual := joinLimbs(product[:], width)
			require.True(t, slices.Max(product[:])>>width == 0 && actual.Cmp(limit) < 0, "product %x is out of range", product)
			actual.Lsh(actual, width*uint(modulus.limbCount)).Sub(actual, expected)
			require.Zero(t, actual.Mod(actual, n).Sign(), "modulus %x, operands %x", n, operands)
		}
	})
}

func TestProvePowerAgreesWithBigIntegers(t *testing.T) {
	forEachLongSize(t, func(t *testing.T, backend Backend, bitCount int) {
		random := newRandom()
		for iteration := range 40 {
			n := drawLongModulus(random, bitCount)
			modulus, base, exponent := NewLongModulus(backend, n), drawInteger(random, n), []uint{3, 65537, 1<<31 - 1, 0x1234567}[iteration%4]
			power, threshold := new(big.Int).Exp(base, big.NewInt(int64(exponent)), n), new(big.Int).Mul(n, n)
			if backend == ADX || power.Cmp(threshold.Rsh(threshold, uint(limbBits*modulus.limbCount-1))) > 0 {
				require.True(t, modulus.ProvePower(base.Bytes(), exponent, power.Bytes()), "%x^%d mod %x", base, exponent, n)
			}
			if unreduced := new(big.Int).Add(base, n).Bytes(); len(unreduced) <= MaxLongBytes {
				require.False(t, modulus.ProvePower(unreduced, exponent, power.Bytes()))
			}
			require.False(t, modulus.ProvePower(n.Bytes(), exponent, nil))
			bit := random.IntN(bitCount)
			require.False(t, modulus.ProvePower(base.Bytes(), exponent, power.SetBit(power, bit, power.Bit(bit)^1).Bytes()))
		}
	})
}

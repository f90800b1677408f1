package montgomery

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// longBitCounts has both ends of each kernel's range.
var longBitCounts = []int{1024, 2047, 2048, 2078, 2079, 3072, 3118, 3119, 4096}

func drawLongModulus(t testing.TB, random *rand.Rand, bitCount int) (*big.Int, *LongModulus) {
	if !slices.Contains(ListBackends(), IFMA) {
		t.Skip("this processor has no IFMA")
	}
	modulus := drawInteger(random, new(big.Int).Lsh(big.NewInt(1), uint(bitCount)))
	modulus.SetBit(modulus, 0, 1).SetBit(modulus, bitCount-1, 1)
	return modulus, NewLongModulus(modulus)
}

func TestLongMultiplyAgreesWithBigIntegers(t *testing.T) {
	random := newRandom()
	for _, bitCount := range longBitCounts {
		for range 500 {
			n, modulus := drawLongModulus(t, random, bitCount)
			limit := new(big.Int).Lsh(n, 1)
			var operands [2]longInteger
			expected := big.NewInt(1)
			for index := range operands {
				value := drawInteger(random, limit)
				expected.Mul(expected, value)
				for limb := range operands[index] {
					operands[index][limb] = value.Uint64() % (1 << limbBits)
					value.Rsh(value, limbBits)
				}
			}
			var product longInteger
			modulus.multiply(&product, &operands[0], &operands[1])
			actual := joinLimbs(product[:], limbBits)
			require.True(t, slices.Max(product[:]) < 1<<limbBits && actual.Cmp(limit) < 0, "product %x is out of range", product)
			actual.Lsh(actual, uint(limbBits*modulus.limbCount)).Sub(actual, expected)
			require.Zero(t, actual.Mod(actual, n).Sign(), "modulus %x, operands %x", n, operands)
		}
	}
}

func TestProvePowerAgreesWithBigIntegers(t *testing.T) {
	random := newRandom()
	for _, bitCount := range longBitCounts {
		for iteration := range 40 {
			n, modulus := drawLongModulus(t, random, bitCount)
			base, exponent := drawInteger(random, n), []uint{3, 65537, 1<<31 - 1, 0x1234567}[iteration%4]
			power := new(big.Int).Exp(base, big.NewInt(int64(exponent)), n)
			if threshold := new(big.Int).Mul(n, n); power.Cmp(threshold.Rsh(threshold, uint(limbBits*modulus.limbCount-1))) > 0 {
				require.True(t, modulus.ProvePower(base.Bytes(), exponent, power.Bytes()), "%x^%d mod %x", base, exponent, n)
			}
			if unreduced := new(big.Int).Add(base, n).Bytes(); len(unreduced) <= MaxLongBytes {
				require.False(t, modulus.ProvePower(unreduced, exponent, power.Bytes()))
			}
			bit := random.IntN(bitCount)
			require.False(t, modulus.ProvePower(base.Bytes(), exponent, power.SetBit(power, bit, power.Bit(bit)^1).Bytes()))
		}
	}
}

func BenchmarkProvePower(b *testing.B) {
	for _, bitCount := range []int{2048, 3072, 4096} {
		n, modulus := drawLongModulus(b, newRandom(), bitCount)
		base := new(big.Int).Div(n, big.NewInt(7)).Bytes()
		b.Run(fmt.Sprint(bitCount), func(b *testing.B) {
			for b.Loop() {
				modulus.ProvePower(base, 65537, base)
			}
		})
	}
}

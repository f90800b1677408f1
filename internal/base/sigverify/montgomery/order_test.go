package montgomery

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireBackend(t testing.TB) {
	if len(ListBackends()) == 0 {
		t.Skip("this processor has no backend")
	}
}

func TestOrderMultiplyAgreesWithBigIntegers(t *testing.T) {
	requireBackend(t)
	for _, curve := range testCurves {
		random, order, n := newRandom(), NewOrder(curve), curve.Params().N
		r := new(big.Int).Lsh(big.NewInt(1), uint(n.BitLen()))
		rInverse := new(big.Int).ModInverse(r, n)
		for iteration := range scaleIterationCount(50000) {
			x, y := drawInteger(random, r), drawInteger(random, n)
			if iteration%4 == 0 {
				y = drawCofactor(random, x, r, n)
			}
			var product Element
			order.Multiply(&product, new(NewElement(x)), new(NewElement(y)))
			if expected := new(big.Int).Mul(x, y); product != NewElement(expected.Mod(expected.Mul(expected, rInverse), n)) {
				t.Fatalf("Multiply(%x, %x) is %x, expected %x", x, y, product, expected)
			}
		}
	}
}

func TestOrderInversesAgreeWithBigIntegers(t *testing.T) {
	requireBackend(t)
	for _, curve := range testCurves {
		random, order, n := newRandom(), NewOrder(curve), curve.Params().N
		r := new(big.Int).Lsh(big.NewInt(1), uint(n.BitLen()))
		for iteration := range scaleIterationCount(5000) {
			var divisors []*big.Int
			var values []Element
			for len(values) <= iteration%3*(iteration%5) {
				if divisor := drawInteger(random, n); divisor.Sign() != 0 {
					divisors, values = append(divisors, divisor), append(values, NewElement(divisor))
				}
			}
			inverses := make([]Element, len(values))
			order.InvertBatch(inverses, values)
			for index, divisor := range divisors {
				dividend := drawInteger(random, r)
				expected, quotient := new(big.Int).ModInverse(divisor, n), NewElement(dividend)
				order.Multiply(&quotient, &quotient, &inverses[index])
				require.Equal(t, NewElement(expected.Mod(expected.Mul(expected, dividend), n)), quotient, "%x/%x", dividend, divisor)
			}
		}
	}
}

func BenchmarkInvert(b *testing.B) {
	requireBackend(b)
	for _, curve := range testCurves {
		order, values := NewOrder(curve), []Element{{12345}, {}}
		b.Run(curve.Params().Name, func(b *testing.B) {
			for b.Loop() {
				order.InvertBatch(values[1:], values[:1])
				values[0] = values[1]
				values[0][0]++
			}
		})
	}
}

package testca

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
)

const (
	// wordPrimeCount primes of 64 bits make a modulus that a verifier cannot tell from
	// an ordinary one of 2048 bits, but that anyone can factor (see journal/load-generation.md).
	wordPrimeCount = 32
	publicExponent = 65537
	windowBits     = 4
)

func generateWordPrimeKey() *rsa.PrivateKey {
	key := &rsa.PrivateKey{PublicKey: rsa.PublicKey{N: big.NewInt(1), E: publicExponent}}
	totient := big.NewInt(1)
	for len(key.Primes) < wordPrimeCount {
		var random [8]byte
		_, _ = rand.Read(random[:]) // It never fails.
		// With 6 leading ones in each prime, the product has exactly 2048 bits.
		candidate := binary.BigEndian.Uint64(random[:]) | 0x3f<<58 | 1
		prime := new(big.Int).SetUint64(candidate)
		if candidate%publicExponent != 1 && prime.ProbablyPrime(0) && new(big.Int).Mod(key.N, prime).Sign() != 0 {
			key.Primes = append(key.Primes, prime)
			key.N.Mul(key.N, prime)
			totient.Mul(totient, new(big.Int).SetUint64(candidate-1))
		}
	}
	key.D = new(big.Int).ModInverse(big.NewInt(publicExponent), totient)
	return key
}

// residues has one value for each prime. Operating on all of them in one loop hides a multiplication's latency.
type residues [wordPrimeCount]uint64

// wordPrimes exponentiates modulo each prime of a key, in Montgomery form with R = 2^64.
type wordPrimes struct {
	// inverses are those of primes modulo R. one is R, and rSquared is R², modulo each prime.
	primes, inverses, exponents, one, rSquared residues
	// padding is the encoded message of a zero digest, divided by 2^256.
	padding residues
}

// newWordPrimes returns nil unless there are wordPrimeCount primes of 64 bits. zeroMessage is the encoded message of a zero digest.
func newWordPrimes(primes, exponents []*big.Int, zeroMessage *big.Int) *wordPrimes {
	if len(primes) != wordPrimeCount || slices.ContainsFunc(primes, func(prime *big.Int) bool { return prime.BitLen() != 64 }) {
		return nil
	}
	w := new(wordPrimes)
	r := new(big.Int).Lsh(big.NewInt(1), 64)
	for i, prime := range primes {
		reduce := func(value *big.Int) uint64 { return new(big.Int).Mod(value, prime).Uint64() }
		w.primes[i], w.exponents[i] = prime.Uint64(), exponents[i].Uint64()
		w.inverses[i] = new(big.Int).ModInverse(prime, r).Uint64()
		w.one[i], w.rSquared[i] = reduce(r), reduce(new(big.Int).Lsh(r, 64))
		w.padding[i] = reduce(new(big.Int).Rsh(zeroMessage, 256))
	}
	return w
}

// multiply sets each product to a·b/R. The factors must be below their primes.
func (w *wordPrimes) multiply(product, a, b *residues) {
	for i := range product {
		high, low := bits.Mul64(a[i], b[i])
		correction, _ := bits.Mul64(low*w.inverses[i], w.primes[i])
		difference, borrow := bits.Sub64(high, correction, 0)
		product[i] = difference + w.primes[i]&-borrow
	}
}

// computeResidues returns the signature of a SHA-256 digest modulo each prime.
func (w *wordPrimes) computeResidues(digest []byte) residues {
	message := w.padding
	for word := range slices.Chunk(digest, 8) {
		for i := range message {
			_, message[i] = bits.Div64(message[i], binary.BigEndian.Uint64(word), w.primes[i])
		}
	}
	powers := [1 << windowBits]residues{w.one}
	w.multiply(&powers[1], &message, &w.rSquared)
	for exponent := 2; exponent < len(powers); exponent++ {
		w.multiply(&powers[exponent], &powers[exponent-1], &powers[1])
	}
	result := w.one
	var factor residues
	for shift := 64 - windowBits; shift >= 0; shift -= windowBits {
		for range windowBits {
			w.multiply(&result, &result, &result)
		}
		for i := range factor {
			factor[i] = powers[w.exponents[i]>>shift%(1<<windowBits)][i]
		}
		w.multiply(&result, &result, &factor)
	}
	for i := range factor {
		factor[i] = 1
	}
	w.multiply(&result, &result, &factor)
	return result
}

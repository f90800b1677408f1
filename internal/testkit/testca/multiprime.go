package testca

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"fmt"
	"io"
	"math/big"
	"slices"

	"golang.org/x/crypto/cryptobyte/asn1"
)

var sha256Algorithm = encodeSequence(encodeOID(2, 16, 840, 1, 101, 3, 4, 2, 1), derNull)

// multiPrimeSigner makes PKCS #1 v1.5 signatures by the Chinese remainder
// theorem, which crypto/rsa applies only to two primes. It is not constant-time
// and is only for test keys.
type multiPrimeSigner struct {
	key *rsa.PrivateKey
	// padding precedes the digest in the encoded message.
	padding []byte
	// exponents[i] is D mod (Primes[i]-1). coefficients[i] is 1 modulo Primes[i]
	// and 0 modulo the other primes.
	exponents, coefficients []*big.Int
	// words is nil unless each prime is one 64-bit word.
	words *wordPrimes
}

func newMultiPrimeSigner(key *rsa.PrivateKey) *multiPrimeSigner {
	digestInfo := encodeSequence(sha256Algorithm, encodeDER(asn1.OCTET_STRING, make([]byte, sha256.Size)))
	message := slices.Concat([]byte{0, 1}, bytes.Repeat([]byte{0xff}, key.Size()-len(digestInfo)-3), []byte{0}, digestInfo)
	signer := &multiPrimeSigner{key: key, padding: message[:len(message)-sha256.Size]}
	for _, prime := range key.Primes {
		cofactor := new(big.Int).Div(key.N, prime)
		signer.exponents = append(signer.exponents, new(big.Int).Mod(key.D, new(big.Int).Sub(prime, big.NewInt(1))))
		signer.coefficients = append(signer.coefficients, cofactor.Mul(cofactor, new(big.Int).ModInverse(cofactor, prime)))
	}
	signer.words = newWordPrimes(key.Primes, signer.exponents, new(big.Int).SetBytes(message))
	return signer
}

func (signer *multiPrimeSigner) Public() crypto.PublicKey { return signer.key.Public() }

func (signer *multiPrimeSigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if options.HashFunc() != crypto.SHA256 || len(digest) != sha256.Size {
		return nil, fmt.Errorf("digest has %d bytes of %s, expected 32 of SHA-256", len(digest), options.HashFunc())
	}
	var residue, term, sum big.Int
	addResidue := func(i int) { sum.Add(&sum, term.Mul(&residue, signer.coefficients[i])) }
	if signer.words != nil {
		for i, word := range signer.words.computeResidues(digest) {
			residue.SetUint64(word)
			addResidue(i)
		}
	} else {
		message := new(big.Int).SetBytes(slices.Concat(signer.padding, digest))
		for i, prime := range signer.key.Primes {
			residue.Exp(term.Mod(message, prime), signer.exponents[i], prime)
			addResidue(i)
		}
	}
	return sum.Mod(&sum, signer.key.N).FillBytes(make([]byte, signer.key.Size())), nil
}

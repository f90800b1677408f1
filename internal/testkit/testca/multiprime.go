package testca

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"fmt"
	"io"
	"math/big"
	"slices"

	"golang.org/x/crypto/cryptobyte/asn1"
)

// rsaPrimeCount trades the strength of test keys for signing speed (see
// journal/load-generation.md). A verifier sees an ordinary 2048-bit key.
const rsaPrimeCount = 4

var sha256Algorithm = encodeSequence(encodeOID(2, 16, 840, 1, 101, 3, 4, 2, 1), derNull)

// multiPrimeSigner makes PKCS #1 v1.5 signatures by the Chinese remainder
// theorem, which crypto/rsa applies only to two primes. It is not constant-time
// and is only for test keys.
type multiPrimeSigner struct {
	key *rsa.PrivateKey
	// exponents[i] is D mod (Primes[i]-1). coefficients[i] is 1 modulo Primes[i]
	// and 0 modulo the other primes.
	exponents, coefficients []*big.Int
}

func newMultiPrimeSigner(key *rsa.PrivateKey) *multiPrimeSigner {
	signer := &multiPrimeSigner{key: key}
	for _, prime := range key.Primes {
		cofactor := new(big.Int).Div(key.N, prime)
		signer.exponents = append(signer.exponents, new(big.Int).Mod(key.D, new(big.Int).Sub(prime, big.NewInt(1))))
		signer.coefficients = append(signer.coefficients, cofactor.Mul(cofactor, new(big.Int).ModInverse(cofactor, prime)))
	}
	return signer
}

func (signer *multiPrimeSigner) Public() crypto.PublicKey { return signer.key.Public() }

func (signer *multiPrimeSigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if options.HashFunc() != crypto.SHA256 {
		return nil, fmt.Errorf("hash is %s, expected SHA-256", options.HashFunc())
	}
	digestInfo := encodeSequence(sha256Algorithm, encodeDER(asn1.OCTET_STRING, digest))
	padded := slices.Concat([]byte{0, 1}, bytes.Repeat([]byte{0xff}, signer.key.Size()-len(digestInfo)-3), []byte{0}, digestInfo)
	var message, base, residue, term, sum big.Int
	message.SetBytes(padded)
	for i, prime := range signer.key.Primes {
		residue.Exp(base.Mod(&message, prime), signer.exponents[i], prime)
		sum.Add(&sum, term.Mul(&residue, signer.coefficients[i]))
	}
	return sum.Mod(&sum, signer.key.N).FillBytes(padded), nil
}

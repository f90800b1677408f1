package batchsign

import (
	"bytes"
	"crypto/elliptic"
	"errors"
	"math/big"

	"filippo.io/bigmod"
	"filippo.io/nistec"
)

// scalarBytes is a big-endian integer of the size of the group's order.
type scalarBytes = [32]byte

// maxSignatureBytes is the length of a DER sequence of two integers with 33 bytes each.
const maxSignatureBytes = 72

var (
	order, _ = bigmod.NewModulus(elliptic.P256().Params().N.Bytes()) // It fails only for a modulus below 2.
	// The order is prime, so this power of a scalar is its inverse.
	inverseExponent = new(big.Int).Sub(elliptic.P256().Params().N, big.NewInt(2)).Bytes()

	// errNonceOutOfRange has a probability of 2^-32 for each digest. RFC 6979 then draws another nonce.
	errNonceOutOfRange = errors.New("the first nonce is not in [1, order)")
)

// partialSignature is what a signature needs besides the inverse of its nonce.
type partialSignature struct {
	nonce, r scalarBytes
	// precedingProduct is the product of the nonces of all earlier signatures in the batch.
	precedingProduct scalarBytes
}

// computeSignatures follows FIPS 186-5, section 6.4.1. It inverts the product of all nonces, and
// derives each inverse from that (Montgomery's trick). Its results must be verified: it does not
// check for r = 0 or s = 0 either.
func computeSignatures(secret *scalarBytes, digests []Digest) ([][]byte, error) {
	partials := make([]partialSignature, len(digests))
	defer clear(partials)
	product := bigmod.NewNat().SetUint(1).ExpandFor(order)
	for i := range partials {
		partials[i].precedingProduct = scalarBytes(product.Bytes(order))
		if err := partials[i].commitToNonce(secret, &digests[i]); err != nil {
			return nil, err
		}
		product.Mul(reduceScalar(bigmod.NewNat(), &partials[i].nonce), order)
	}

	d := reduceScalar(bigmod.NewNat(), secret)
	signatures := make([][]byte, len(digests))
	output := make([]byte, len(digests)*maxSignatureBytes)
	// inverse is that of the product of the nonces up to i.
	inverse := bigmod.NewNat().Exp(product, inverseExponent, order)
	for i := len(partials) - 1; i >= 0; i-- {
		partial := &partials[i]
		nonceInverse := reduceScalar(bigmod.NewNat(), &partial.precedingProduct).Mul(inverse, order)
		inverse.Mul(reduceScalar(bigmod.NewNat(), &partial.nonce), order)
		e := reduceScalar(bigmod.NewNat(), &digests[i])
		s := reduceScalar(bigmod.NewNat(), &partial.r).Mul(d, order).Add(e, order).Mul(nonceInverse, order)
		signatures[i] = appendSignature(output[i*maxSignatureBytes:][:0:maxSignatureBytes], partial.r[:], s.Bytes(order))
	}
	return signatures, nil
}

// commitToNonce sets nonce and r.
func (p *partialSignature) commitToNonce(secret *scalarBytes, digest *Digest) error {
	p.nonce = deriveNonce(secret, reduceScalar(bigmod.NewNat(), digest).Bytes(order))
	if nonce, err := bigmod.NewNat().SetBytes(p.nonce[:], order); err != nil || nonce.IsZero() == 1 {
		return errNonceOutOfRange
	}
	point, err := nistec.NewP256Point().ScalarBaseMult(p.nonce[:])
	if err != nil {
		return err
	}
	x, err := point.BytesX()
	if err != nil {
		return err
	}
	p.r = scalarBytes(reduceScalar(bigmod.NewNat(), (*scalarBytes)(x)).Bytes(order))
	return nil
}

// reduceScalar sets result to value modulo the order, and returns it.
func reduceScalar(result *bigmod.Nat, value *scalarBytes) *bigmod.Nat {
	_, _ = result.SetOverflowingBytes(value[:], order) // It fails only for more bits than the order has.
	return result
}

// appendSignature encodes the public values r and s, each of which is short enough for one length byte.
func appendSignature(output, r, s []byte) []byte {
	const tagSequence, tagInteger = 0x30, 0x02
	output = append(output, tagSequence, 0)
	for _, value := range [][]byte{r, s} {
		value = bytes.TrimLeft(value, "\x00")
		if len(value) == 0 || value[0] >= 0x80 {
			output = append(output, tagInteger, byte(len(value)+1), 0)
		} else {
			output = append(output, tagInteger, byte(len(value)))
		}
		output = append(output, value...)
	}
	output[1] = byte(len(output) - 2)
	return output
}

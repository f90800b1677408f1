package sigverify

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"errors"
	"math"
	"math/big"

	"filippo.io/bigmod"

	"navarretrust.example/tilelog/internal/base/sigverify/montgomery"
)

const (
	minRSABits = 1024
	// bigmod uses assembly for this size. For longer keys, math/big is faster.
	bigmodBits = 2048
)

// digestInfoPrefixes are from RFC 8017, section 9.2.
var digestInfoPrefixes = map[crypto.Hash]string{
	crypto.SHA256: "\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20",
	crypto.SHA384: "\x30\x41\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x02\x05\x00\x04\x30",
	crypto.SHA512: "\x30\x51\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x03\x05\x00\x04\x40",
}

var padding = bytes.Repeat([]byte{0xff}, montgomery.MaxLongBytes)

// RSAKey is an RSA public key. It is safe for concurrent use.
type RSAKey struct {
	*rsa.PublicKey
	// modulus holds the Montgomery constants that crypto/rsa recomputes on every
	// call. It is nil for keys longer than bigmodBits.
	modulus *bigmod.Modulus
	// longModulus is nil if the processor or the key's length rules out the fast path.
	longModulus *montgomery.LongModulus
}

// NewRSAKey fails for the keys with which crypto/rsa accepts no signature. It
// costs less than one verification.
func NewRSAKey(key *rsa.PublicKey) (*RSAKey, error) {
	if key.N.Sign() <= 0 || key.N.BitLen() < minRSABits || key.N.Bit(0) == 0 || key.E < 3 || key.E%2 == 0 || key.E > math.MaxInt32 {
		return nil, errors.New("invalid RSA key, expected an odd modulus of at least 1024 bits and an odd exponent from 3 to 2^31-1")
	}
	prepared := &RSAKey{PublicKey: key}
	if backends := montgomery.ListBackends(); len(backends) > 0 && key.Size() <= montgomery.MaxLongBytes {
		prepared.longModulus = montgomery.NewLongModulus(backends[0], key.N)
	}
	if key.N.BitLen() <= bigmodBits {
		var err error
		if prepared.modulus, err = bigmod.NewModulus(key.N.Bytes()); err != nil {
			return nil, err
		}
	}
	return prepared, nil
}

// VerifyPKCS1v15 reports whether rsa.VerifyPKCS1v15 would succeed. It compares
// the whole encoded message and never parses padding.
func (k *RSAKey) VerifyPKCS1v15(hash crypto.Hash, digest, signature []byte) bool {
	prefix, found := digestInfoPrefixes[hash]
	if !found {
		return rsa.VerifyPKCS1v15(k.PublicKey, hash, digest, signature) == nil
	}
	if len(digest) != hash.Size() || len(signature) != k.Size() {
		return false
	}
	expected := k.appendEncodedMessage(make([]byte, 0, montgomery.MaxLongBytes), prefix, digest)
	return k.proveSignature(signature, expected) || bytes.Equal(k.recoverMessage(signature), expected)
}

func (k *RSAKey) appendEncodedMessage(output []byte, prefix string, digest []byte) []byte {
	output = append(output, 0, 1)
	for remainingCount := k.Size() - len(prefix) - len(digest) - 3; remainingCount > 0; remainingCount -= len(padding) {
		output = append(output, padding[:min(remainingCount, len(padding))]...)
	}
	return append(append(append(output, 0), prefix...), digest...)
}

// proveSignature returns true only if recoverMessage(signature) is message, which must be below N.
func (k *RSAKey) proveSignature(signature, message []byte) bool {
	return k.longModulus != nil && k.longModulus.ProvePower(signature, uint(k.E), message)
}

// recoverMessage returns signature^E mod N, or nil unless signature is below N.
func (k *RSAKey) recoverMessage(signature []byte) []byte {
	if k.modulus == nil {
		value := new(big.Int).SetBytes(signature)
		if value.Cmp(k.N) >= 0 {
			return nil
		}
		return value.Exp(value, big.NewInt(int64(k.E)), k.N).FillBytes(make([]byte, k.Size()))
	}
	value, err := bigmod.NewNat().SetBytes(signature, k.modulus)
	if err != nil {
		return nil
	}
	return bigmod.NewNat().ExpShortVarTime(value, uint(k.E), k.modulus).Bytes(k.modulus)
}

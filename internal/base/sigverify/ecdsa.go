package sigverify

import (
	"crypto/elliptic"
	"math/big"
	"sync"

	"filippo.io/nistec"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// verifyFunc is equivalent to ecdsa.VerifyASN1 with a fixed key.
type verifyFunc func(digest, signature []byte) bool

// precomputeFunc builds the table of a public key in uncompressed form.
type precomputeFunc func(publicKey []byte) (verifyFunc, error)

// useScalarBaseMult, as generatorWindowBits, selects nistec's own generator
// table. On P-256 it has a mixed addition in assembly that nistec does not export.
const useScalarBaseMult = 0

// tableOptions trade memory for speed: a wider window needs fewer point additions, but each
// bit nearly doubles the table. journal/signature-verification.md has the measurements.
type tableOptions struct {
	generatorWindowBits, keyWindowBits int
	// isPaced spreads the build over time, so that it delays no request.
	isPaced bool
}

var precomputeByCurve = map[elliptic.Curve][]precomputeFunc{
	elliptic.P256(): {
		narrowTier: newPrecomputeFunc(nistec.NewP256Point, elliptic.P256(), tableOptions{useScalarBaseMult, 6, false}),
		wideTier:   newPrecomputeFunc(nistec.NewP256Point, elliptic.P256(), tableOptions{useScalarBaseMult, 11, true}),
	},
	elliptic.P384(): {
		narrowTier: newPrecomputeFunc(nistec.NewP384Point, elliptic.P384(), tableOptions{7, 6, false}),
		wideTier:   newPrecomputeFunc(nistec.NewP384Point, elliptic.P384(), tableOptions{12, 9, true}),
	},
}

// newPrecomputeFunc serves a curve whose order fills a whole number of bytes.
// The generator's table is shared by all keys, and built with the first one.
func newPrecomputeFunc[T any, P point[T]](newPoint func() P, curve elliptic.Curve, options tableOptions) precomputeFunc {
	order := curve.Params().N
	getGeneratorTable := sync.OnceValue(func() *table[T, P] {
		if options.generatorWindowBits == useScalarBaseMult {
			return nil
		}
		return newTable(newPoint, P(newPoint().SetGenerator()), order.BitLen(), options.generatorWindowBits, options.isPaced)
	})
	return func(publicKey []byte) (verifyFunc, error) {
		keyPoint, err := newPoint().SetBytes(publicKey)
		if err != nil {
			return nil, err
		}
		key := &precomputedKey[T, P]{
			newPoint:       newPoint,
			order:          order,
			generatorTable: getGeneratorTable(),
			keyTable:       newTable(newPoint, P(keyPoint), order.BitLen(), options.keyWindowBits, options.isPaced),
		}
		return key.verify, nil
	}
}

type precomputedKey[T any, P point[T]] struct {
	newPoint                 func() P
	order                    *big.Int
	generatorTable, keyTable *table[T, P]
}

// verify follows FIPS 186-5, section 6.4.2, and uses its variable names.
func (k *precomputedKey[T, P]) verify(digest, signature []byte) bool {
	var r, s, e, u, v big.Int
	var content cryptobyte.String
	input := cryptobyte.String(signature)
	if !input.ReadASN1(&content, asn1.SEQUENCE) || !input.Empty() ||
		!k.readScalar(&content, &r) || !k.readScalar(&content, &s) || !content.Empty() {
		return false
	}
	scalarLength := k.order.BitLen() / 8
	e.SetBytes(digest[:min(len(digest), scalarLength)])
	// The order is prime, so the inverse exists.
	inverse := s.ModInverse(&s, k.order)
	sum, scratch := k.newPoint(), k.newPoint()
	u.Mod(u.Mul(&e, inverse), k.order)
	if k.generatorTable != nil {
		k.generatorTable.addMultiple(sum, scratch, &u)
	} else if _, err := sum.ScalarBaseMult(u.FillBytes(make([]byte, scalarLength))); err != nil {
		return false
	}
	k.keyTable.addMultiple(sum, scratch, v.Mod(v.Mul(&r, inverse), k.order))
	// BytesX fails for the point at infinity.
	x, err := sum.BytesX()
	return err == nil && e.Mod(e.SetBytes(x), k.order).Cmp(&r) == 0
}

// readScalar reads an integer in [1, order).
func (k *precomputedKey[T, P]) readScalar(input *cryptobyte.String, output *big.Int) bool {
	return input.ReadASN1Integer(output) && output.Sign() > 0 && output.Cmp(k.order) < 0
}

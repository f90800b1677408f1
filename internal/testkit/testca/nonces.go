package testca

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"math/big"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// nonceBatchSize nonces share two modular inversions.
const nonceBatchSize = 64

// noncePoint is a nonce k and the affine point kG.
type noncePoint struct{ k, x, y big.Int }

// nonceSequence makes ECDSA signatures without a scalar multiplication: it adds one fixed step to each nonce of a batch, and the
// step's point to each point. No nonce repeats, and r is as random as any. But the nonces are related, so the
// signatures reveal the signing key.
type nonceSequence struct {
	field, order modulus
	step         noncePoint
	points       [nonceBatchSize]noncePoint
	// inverses are those of the nonces from index unusedIndex.
	inverses    [nonceBatchSize]big.Int
	unusedIndex int
	a, b        big.Int // temporary
}

func newNonceSequence(curve elliptic.Curve) (*nonceSequence, error) {
	s := &nonceSequence{field: modulus{value: curve.Params().P}, order: modulus{value: curve.Params().N}, unusedIndex: nonceBatchSize}
	err := s.step.drawRandom(curve)
	for i := range s.points {
		err = errors.Join(err, s.points[i].drawRandom(curve))
	}
	return s, err
}

func (point *noncePoint) drawRandom(curve elliptic.Curve) error {
	key, err := ecdsa.GenerateKey(curve, rand.Reader)
	if err != nil {
		return err
	}
	scalar, scalarErr := key.Bytes()
	encoded, err := key.PublicKey.Bytes()
	if err = errors.Join(scalarErr, err); err != nil {
		return err
	}
	point.k.SetBytes(scalar)
	point.x.SetBytes(encoded[1 : 1+len(scalar)])
	point.y.SetBytes(encoded[1+len(scalar):])
	return nil
}

// advanceBatch ignores the exceptional cases of point addition, whose probability is below 2^-200.
func (s *nonceSequence) advanceBatch() {
	for i := range s.points {
		s.field.subtract(&s.inverses[i], &s.points[i].x, &s.step.x)
	}
	s.field.invertAll(&s.inverses)
	for i := range s.points {
		point, slope, term := &s.points[i], &s.a, &s.b
		s.field.subtract(slope, &point.y, &s.step.y)
		s.field.multiply(slope, slope, &s.inverses[i])
		s.field.multiply(term, slope, slope)
		s.field.subtract(term, term, &point.x)
		s.field.subtract(&point.x, term, &s.step.x)
		s.field.subtract(term, &s.step.x, &point.x)
		s.field.multiply(term, term, slope)
		s.field.subtract(&point.y, term, &s.step.y)
		s.order.reduce(&point.k, term.Add(&point.k, &s.step.k))
		s.inverses[i].Set(&point.k)
	}
	s.order.invertAll(&s.inverses)
	s.unusedIndex = 0
}

// signDigest returns a DER signature. The digest must not be longer than the group order.
func (s *nonceSequence) signDigest(privateScalar *big.Int, digest []byte) ([]byte, error) {
	if s.unusedIndex == nonceBatchSize {
		s.advanceBatch()
	}
	index := s.unusedIndex
	s.unusedIndex++
	r, proof := &s.points[index].x, &s.a // x is below the order, except with a probability of 2^-128.
	s.order.multiply(proof, r, privateScalar)
	proof.Add(proof, s.b.SetBytes(digest))
	s.order.multiply(proof, proof, &s.inverses[index])
	builder := cryptobyte.NewBuilder(make([]byte, 0, 2*len(digest)+8))
	builder.AddASN1(asn1.SEQUENCE, func(pair *cryptobyte.Builder) {
		pair.AddASN1BigInt(r)
		pair.AddASN1BigInt(proof)
	})
	return builder.Bytes()
}

// modulus computes modulo a prime without allocating. Operands are not negative.
type modulus struct {
	value                      *big.Int
	product, quotient, inverse big.Int
	prefixProducts             [nonceBatchSize]big.Int
}

func (m *modulus) reduce(result, a *big.Int) { m.quotient.QuoRem(a, m.value, result) }

func (m *modulus) multiply(result, a, b *big.Int) { m.reduce(result, m.product.Mul(a, b)) }

// subtract requires reduced operands.
func (m *modulus) subtract(result, a, b *big.Int) {
	if result.Sub(a, b).Sign() < 0 {
		result.Add(result, m.value)
	}
}

// invertAll replaces nonzero values by their inverses, with one inversion and three multiplications each.
func (m *modulus) invertAll(values *[nonceBatchSize]big.Int) {
	m.inverse.SetInt64(1)
	for i := range values {
		m.prefixProducts[i].Set(&m.inverse)
		m.multiply(&m.inverse, &m.inverse, &values[i])
	}
	m.inverse.ModInverse(&m.inverse, m.value)
	for i := len(values) - 1; i >= 0; i-- {
		m.multiply(&m.prefixProducts[i], &m.prefixProducts[i], &m.inverse)
		m.multiply(&m.inverse, &m.inverse, &values[i])
		values[i].Set(&m.prefixProducts[i])
	}
}

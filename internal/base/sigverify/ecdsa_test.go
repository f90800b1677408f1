package sigverify

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/asn1"
	"math/big"
	"slices"
	"testing"

	"filippo.io/nistec"
	"pgregory.net/rapid"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var testCurves = []elliptic.Curve{elliptic.P256(), elliptic.P384()}

func addInt(x *big.Int, y int64) *big.Int { return new(big.Int).Add(x, big.NewInt(y)) }

func encodeScalar(order, x *big.Int) []byte { return x.FillBytes(make([]byte, order.BitLen()/8)) }

func encodeSignature(values ...*big.Int) []byte { return testutil.Must(asn1.Marshal(values)) }

// listEdgeScalars has a run of ones ending at every bit, which reaches the
// extreme digits and the longest carries of every window size.
func listEdgeScalars(order *big.Int) (scalars []*big.Int) {
	for bit := range order.BitLen() {
		power := new(big.Int).SetBit(new(big.Int), bit, 1)
		scalars = append(scalars, power, addInt(power, -1), addInt(power, 1), new(big.Int).Sub(order, power))
	}
	return scalars
}

func checkTable[T any, P interface {
	point[T]
	Equal(q *T) int
}](t *testing.T, newPoint func() P, order *big.Int) {
	var tables []*table[T, P]
	for _, windowBits := range []int{2, 6, 7, 8, 9, 11, 12} {
		tables = append(tables, newTable(newPoint, P(newPoint().SetGenerator()), order.BitLen(), windowBits, false))
	}
	for _, scalar := range listEdgeScalars(order) {
		expected := testutil.Must(newPoint().ScalarBaseMult(encodeScalar(order, scalar)))
		for _, table := range tables {
			sum := newPoint()
			table.addMultiple(sum, newPoint(), scalar)
			if sum.Equal(expected) != 1 {
				t.Fatalf("window of %d bits: wrong multiple for scalar %x", table.windowBits, scalar)
			}
		}
	}
}

func TestTableAgreesWithScalarBaseMult(t *testing.T) {
	checkTable(t, nistec.NewP256Point, elliptic.P256().Params().N)
	checkTable(t, nistec.NewP384Point, elliptic.P384().Params().N)
}

type testKey struct {
	*ecdsa.PrivateKey
	// verifiers has one element per tier.
	verifiers []verifyFunc
}

func newTestKey(key *ecdsa.PrivateKey) testKey {
	result := testKey{PrivateKey: key}
	for _, precompute := range precomputeByCurve[key.Curve] {
		result.verifiers = append(result.verifiers, testutil.Must(precompute(testutil.Must(key.PublicKey.Bytes()))))
	}
	return result
}

func derivePrivateKey(curve elliptic.Curve, secret *big.Int) *ecdsa.PrivateKey {
	return testutil.Must(ecdsa.ParseRawPrivateKey(curve, encodeScalar(curve.Params().N, secret)))
}

// compareVerifiers returns the result on which both implementations agree.
func (k testKey) compareVerifiers(t *testing.T, digest, signature []byte) bool {
	t.Helper()
	expected := ecdsa.VerifyASN1(&k.PublicKey, digest, signature)
	for tier, verify := range k.verifiers {
		if verify(digest, signature) != expected {
			t.Fatalf("tier %d, key %x, digest %x, signature %x: expected %t", tier, testutil.Must(k.PublicKey.Bytes()), digest, signature, expected)
		}
	}
	return expected
}

func flipBit(data []byte, bit int) []byte {
	data = bytes.Clone(data)
	data[bit/8%len(data)] ^= 1 << (bit % 8)
	return data
}

func TestECDSAAgreesWithStandardLibrary(t *testing.T) {
	for _, curve := range testCurves {
		key := newTestKey(testutil.Must(ecdsa.GenerateKey(curve, rand.Reader)))
		for seed := range 120 {
			digest := rapid.SliceOfN(rapid.Byte(), 64, 64).Example(seed)[:1+seed%64]
			signature := testutil.Must(ecdsa.SignASN1(rand.Reader, key.PrivateKey, digest))
			if !key.compareVerifiers(t, digest, signature) {
				t.Fatal("a valid signature was rejected")
			}
			key.compareVerifiers(t, flipBit(digest, 37*seed), signature)
			key.compareVerifiers(t, digest, flipBit(signature, 7*seed))
		}
	}
}

func TestECDSASignatureEncodings(t *testing.T) {
	for _, curve := range testCurves {
		key, order := newTestKey(derivePrivateKey(curve, big.NewInt(12345))), curve.Params().N
		for _, digest := range [][]byte{{0}, order.Bytes(), addInt(order, 1).Bytes(), bytes.Repeat([]byte{0xff}, 64)} {
			signature := testutil.Must(ecdsa.SignASN1(rand.Reader, key.PrivateKey, digest))
			var values []*big.Int
			testutil.Must(asn1.Unmarshal(signature, &values))
			listVariants := func(x *big.Int) []*big.Int {
				return []*big.Int{x, new(big.Int), order, new(big.Int).Neg(x), new(big.Int).Add(x, order), new(big.Int).Sub(x, order), new(big.Int).Sub(order, x)}
			}
			encodings := [][]byte{
				nil, encodeSignature(values[0]), encodeSignature(values[0], values[1], order), slices.Concat(signature, []byte{0}),
				slices.Concat([]byte{0x30, 0x81}, signature[1:]),
				slices.Concat([]byte{0x30, signature[1] + 1, 2, signature[3] + 1, 0}, signature[4:]),
			}
			for _, r := range listVariants(values[0]) {
				for _, s := range listVariants(values[1]) {
					encodings = append(encodings, encodeSignature(r, s))
				}
			}
			if accepted := slices.DeleteFunc(encodings, func(e []byte) bool { return !key.compareVerifiers(t, digest, e) }); len(accepted) != 2 {
				t.Errorf("accepted %x, expected only (r, s) and (r, n-s)", accepted)
			}
		}
	}
}

// With the key G or -G, chosen scalars u and v make a partial sum of uG + vQ
// equal or opposite to the next term, or make the total the point at infinity.
func TestECDSAExceptionalAdditions(t *testing.T) {
	scalars := []int64{0, 1, 2, 256, 1024, 1<<33 + 1, 1<<33 - 1, -1, -2}
	for _, curve := range testCurves {
		order := curve.Params().N
		reduce := func(x *big.Int) *big.Int { return x.Mod(x, order) }
		for _, secret := range []int64{1, -1} {
			key := newTestKey(derivePrivateKey(curve, reduce(big.NewInt(secret))))
			for _, u := range scalars {
				for _, v := range scalars[1:] {
					r, nonce := big.NewInt(1), u+v*secret
					if nonce != 0 {
						r.SetBytes(testutil.Must(derivePrivateKey(curve, reduce(big.NewInt(nonce))).PublicKey.Bytes())[1:][:order.BitLen()/8])
					}
					s := reduce(new(big.Int).Mul(r, new(big.Int).ModInverse(big.NewInt(v), order)))
					digest := encodeScalar(order, reduce(new(big.Int).Mul(s, big.NewInt(u))))
					if isValid := key.compareVerifiers(t, digest, encodeSignature(r, s)); isValid != (nonce != 0) {
						t.Fatalf("secret %d, u %d, v %d: result is %t", secret, u, v, isValid)
					}
				}
			}
		}
	}
}

// With a zero digest and s = r the sum is the key, whose x exceeds the order.
func TestECDSAReducesXModuloOrder(t *testing.T) {
	for _, curve := range testCurves {
		order, r := curve.Params().N, new(big.Int)
		var x, y *big.Int
		for x == nil {
			r = addInt(r, 1)
			x, y = elliptic.UnmarshalCompressed(curve, append([]byte{2}, new(big.Int).Add(order, r).Bytes()...))
		}
		publicKey := testutil.Must(ecdsa.ParseUncompressedPublicKey(curve, slices.Concat([]byte{4}, x.Bytes(), encodeScalar(order, y))))
		key := newTestKey(&ecdsa.PrivateKey{PublicKey: *publicKey})
		if !key.compareVerifiers(t, []byte{0}, encodeSignature(r, r)) || key.compareVerifiers(t, []byte{0}, encodeSignature(x, r)) {
			t.Errorf("%s: expected only the reduced r to be accepted", curve.Params().Name)
		}
	}
}

func FuzzECDSA(f *testing.F) {
	var keys []testKey
	for _, curve := range testCurves {
		key := newTestKey(derivePrivateKey(curve, big.NewInt(1)))
		f.Add([]byte("digest"), testutil.Must(ecdsa.SignASN1(rand.Reader, key.PrivateKey, []byte("digest"))))
		keys = append(keys, key)
	}
	f.Fuzz(func(t *testing.T, digest, signature []byte) {
		if len(digest) == 0 {
			t.Skip("VerifyECDSA leaves an empty digest to crypto/ecdsa")
		}
		for _, key := range keys {
			key.compareVerifiers(t, digest, signature)
		}
	})
}

package ecbatch

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/asn1"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/sigverify/montgomery"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// testCurve is a curve with one backend.
type testCurve struct {
	*Curve
	name     string
	standard elliptic.Curve
	n        *big.Int
}

var listTestCurves = sync.OnceValue(func() (curves []testCurve) {
	for _, backend := range montgomery.ListBackends() {
		for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P384()} {
			curves = append(curves, testCurve{NewCurve(backend, curve), fmt.Sprint(backend, "/", curve.Params().Name), curve, curve.Params().N})
		}
	}
	return curves
})

func forEachCurve[T interface{ Run(string, func(T)) bool }](t T, run func(T, testCurve, *rand.Rand)) {
	for _, curve := range listTestCurves() {
		t.Run(curve.name, func(t T) { run(t, curve, rand.New(rand.NewPCG(1, 2))) })
	}
}

func (c testCurve) listKeyShapes() []tableShape { return []tableShape{c.shapes.compact, c.shapes.wide} }

// newFixedProver uses tables of shape for publicKeys.
func (c testCurve) newFixedProver(shape tableShape, publicKeys ...string) *Prover {
	prover := NewProver(c.Curve)
	for _, publicKey := range publicKeys {
		prover.tables.wide.Add(publicKey, newTable(c.field, []byte(publicKey), shape))
	}
	return prover
}

func (c testCurve) reduce(x *big.Int) *big.Int { return new(big.Int).Mod(x, c.n) }

func (c testCurve) multiply(x, y *big.Int) *big.Int { return c.reduce(new(big.Int).Mul(x, y)) }

func (c testCurve) divide(x, y *big.Int) *big.Int {
	return c.multiply(x, new(big.Int).ModInverse(c.reduce(y), c.n))
}

func (c testCurve) encodeScalar(x *big.Int) []byte { return x.FillBytes(make([]byte, c.n.BitLen()/8)) }

func (c testCurve) drawScalar(random *rand.Rand) *big.Int {
	encoded := make([]byte, 64)
	for index := range encoded {
		encoded[index] = byte(random.Uint32())
	}
	return c.reduce(new(big.Int).SetBytes(encoded))
}

func (c testCurve) derivePublicKey(secret *big.Int) string {
	return string(testutil.Must(testutil.Must(ecdsa.ParseRawPrivateKey(c.standard, c.encodeScalar(c.reduce(secret)))).PublicKey.Bytes()))
}

// computeR returns the x of uG + v×secret×G, or 1 for the point at infinity.
func (c testCurve) computeR(secret, u, v *big.Int) *big.Int {
	nonce := c.reduce(new(big.Int).Add(u, c.multiply(v, secret)))
	if nonce.Sign() == 0 {
		return big.NewInt(1)
	}
	return new(big.Int).SetBytes([]byte(c.derivePublicKey(nonce))[1:][:c.n.BitLen()/8])
}

// newClaim returns a claim whose verification computes uG + vQ.
func (c testCurve) newClaim(publicKey string, u, v, r *big.Int) Claim {
	s := c.divide(r, v)
	return Claim{PublicKey: publicKey, Digest: c.encodeScalar(c.multiply(s, u)), Signature: testutil.Must(asn1.Marshal([]*big.Int{r, s}))}
}

func (c testCurve) drawValidClaim(random *rand.Rand, secret *big.Int) Claim {
	u, v := c.drawScalar(random), c.drawScalar(random)
	return c.newClaim(c.derivePublicKey(secret), u, v, c.computeR(secret, u, v))
}

func (c testCurve) isValid(claim Claim) bool {
	return ecdsa.VerifyASN1(testutil.Must(ecdsa.ParseUncompressedPublicKey(c.standard, []byte(claim.PublicKey))), claim.Digest, claim.Signature)
}

func requireProven(t *testing.T, claims []Claim, isExpected func(index int) bool) {
	t.Helper()
	for index, claim := range claims {
		if claim.IsProven != isExpected(index) {
			t.Fatalf("claim %d of %d: IsProven is %t for key %x, digest %x, signature %x", index, len(claims), claim.IsProven, claim.PublicKey, claim.Digest, claim.Signature)
		}
	}
}

func flipBit(data []byte, bit int) []byte {
	data = bytes.Clone(data)
	data[bit/8%len(data)] ^= 1 << (bit % 8)
	return data
}

func TestOnlyTheInvalidClaimOfABatchIsUnproven(t *testing.T) {
	forEachCurve(t, func(t *testing.T, c testCurve, random *rand.Rand) {
		secrets := []*big.Int{c.drawScalar(random), c.drawScalar(random), c.drawScalar(random)}
		// The first two keys have wide tables.
		prover := c.newFixedProver(c.shapes.wide, c.derivePublicKey(secrets[0]), c.derivePublicKey(secrets[1]))
		valid := make([]Claim, MaxBatchSize+3)
		for index := range valid {
			valid[index] = c.drawValidClaim(random, secrets[random.IntN(len(secrets))])
			require.True(t, c.isValid(valid[index]))
		}
		otherKey := c.derivePublicKey(c.drawScalar(random))
		for _, size := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 17, len(valid)} {
			for invalidIndex := range size {
				claims := slices.Clone(valid[:size])
				invalid := &claims[invalidIndex]
				invalid.IsProven = true
				switch (size + invalidIndex) % 4 {
				case 0:
					invalid.Digest = flipBit(invalid.Digest, random.IntN(1000))
				case 1:
					invalid.Signature = flipBit(invalid.Signature, random.IntN(1000))
				case 2:
					invalid.Signature = nil
				case 3:
					invalid.PublicKey = otherKey
				}
				prover.Prove(claims)
				requireProven(t, claims, func(index int) bool { return index != invalidIndex })
			}
		}
	})
}

// A run of ones that ends at each bit reaches the extreme digits of every window.
func TestEdgeScalarsAreProven(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector, and not concurrent")
	}
	forEachCurve(t, func(t *testing.T, c testCurve, random *rand.Rand) {
		secret := c.drawScalar(random)
		publicKey := c.derivePublicKey(secret)
		claims := []Claim{c.newClaim(publicKey, new(big.Int), big.NewInt(1), c.computeR(secret, new(big.Int), big.NewInt(1)))}
		for bit := 1; bit < c.n.BitLen(); bit++ {
			power := new(big.Int).Lsh(big.NewInt(1), uint(bit))
			scalars := []*big.Int{new(big.Int).Sub(power, big.NewInt(1)), new(big.Int).Add(power, big.NewInt(1)), power, new(big.Int).Sub(c.n, power)}
			for index := range 2 {
				u, v := scalars[(bit+index)%4], scalars[(bit+index+2)%4]
				claims = append(claims, c.newClaim(publicKey, u, v, c.computeR(secret, u, v)))
			}
		}
		for _, shape := range c.listKeyShapes() {
			c.newFixedProver(shape, publicKey).Prove(claims)
			requireProven(t, claims, func(int) bool { return true })
		}
	})
}

// An integer has a leading zero byte in DER exactly if its top bit is set, so the short values matter too.
func TestOnlyDERIntegersBelowTheOrderAreProven(t *testing.T) {
	encodeElement := func(tag byte, content ...[]byte) []byte {
		return slices.Concat([]byte{tag, byte(len(slices.Concat(content...)))}, slices.Concat(content...))
	}
	forEachCurve(t, func(t *testing.T, c testCurve, random *rand.Rand) {
		secret, prover := c.drawScalar(random), NewProver(c.Curve)
		publicKey := c.derivePublicKey(secret)
		listEncodings := func(x *big.Int) (encodings [][]byte) {
			for _, value := range []*big.Int{x, new(big.Int).Add(x, c.n), c.n, new(big.Int)} {
				for zeroCount := range 3 {
					encodings = append(encodings, encodeElement(2, make([]byte, zeroCount), value.Bytes()))
				}
			}
			return encodings
		}
		for _, s := range []*big.Int{big.NewInt(1), big.NewInt(0x7f), big.NewInt(0x80), new(big.Int).Rsh(c.n, 1), new(big.Int).Sub(c.n, big.NewInt(1))} {
			nonce := c.drawScalar(random)
			r := c.computeR(secret, nonce, new(big.Int))
			digest := c.encodeScalar(c.reduce(new(big.Int).Sub(c.multiply(s, nonce), c.multiply(r, secret))))
			var claims []Claim
			for _, encodedR := range listEncodings(r) {
				for _, encodedS := range listEncodings(s) {
					claims = append(claims, Claim{PublicKey: publicKey, Digest: digest, Signature: encodeElement(0x30, encodedR, encodedS)})
				}
			}
			prover.Prove(claims)
			expected := testutil.Must(asn1.Marshal([]*big.Int{r, s}))
			require.True(t, slices.ContainsFunc(claims, func(claim Claim) bool { return claim.IsProven && c.isValid(claim) }))
			requireProven(t, claims, func(index int) bool { return bytes.Equal(claims[index].Signature, expected) })
		}
	})
}

// combination is the point generator × G + key × Q.
type combination struct{ generator, key *big.Int }

func (p combination) add(q combination) combination {
	return combination{new(big.Int).Add(p.generator, q.generator), new(big.Int).Add(p.key, q.key)}
}

// listAdditions returns the operands of every addition in the verification of uG + vQ.
func (c testCurve) listAdditions(keyTable *table, u, v *big.Int) (additions [][2]combination) {
	terms := keyTable.appendTerms(nil, new(montgomery.NewElement(v)), &c.order.Value)
	terms = c.generatorTable.appendTerms(terms, new(montgomery.NewElement(u)), &c.order.Value)
	var sums []combination
	for lane := range laneCount {
		sum := combination{new(big.Int), new(big.Int)}
		for _, next := range terms {
			entryIndex := int(next.offsets[lane]) / next.table.getOffset(0, 1)
			row, column := entryIndex/next.table.getColumnCount(), entryIndex%next.table.getColumnCount()
			factor := big.NewInt(int64((2*column + 1) * (1 - 2*int(next.negatedLanes>>lane&1))))
			entry := combination{factor.Lsh(factor, uint(row*next.table.getRowBits())), new(big.Int)}
			if next.table == keyTable {
				entry = combination{entry.key, entry.generator}
			}
			for range next.doublingCount {
				sum = sum.add(sum)
			}
			additions, sum = append(additions, [2]combination{sum, entry}), sum.add(entry)
		}
		sums = append(sums, sum)
	}
	for ; len(sums) > 1; sums = append(sums[2:], sums[0].add(sums[1])) {
		additions = append(additions, [2]combination{sums[0], sums[1]})
	}
	return additions
}

// A signer can choose its key so that the operands of any addition that involves G are equal or opposite.
// Equal operands make every coordinate zero, which would match any r.
func TestExceptionalAdditionsAreNeverProven(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector, and not concurrent")
	}
	forEachCurve(t, func(t *testing.T, c testCurve, random *rand.Rand) {
		neighbor, u, v := c.drawValidClaim(random, c.drawScalar(random)), c.drawScalar(random), c.drawScalar(random)
		for _, shape := range c.listKeyShapes() {
			additions := c.listAdditions(newTable(c.field, []byte(neighbor.PublicKey), shape), u, v)
			additions = slices.DeleteFunc(additions, func(operands [2]combination) bool { return operands[1].generator.Sign() == 0 })
			require.Len(t, additions, laneCount*c.shapes.generator.groupCount+laneCount-1)
			for index, operands := range additions {
				for _, sign := range []*big.Int{big.NewInt(1), big.NewInt(-1)} {
					zero := operands[0].add(combination{c.multiply(operands[1].generator, sign), c.multiply(operands[1].key, sign)})
					secret := c.divide(new(big.Int).Neg(zero.generator), zero.key)
					publicKey := c.derivePublicKey(secret)
					claims := []Claim{c.newClaim(publicKey, u, v, c.computeR(secret, u, v)), neighbor, c.newClaim(publicKey, u, v, c.drawScalar(random))}
					isInfinity := index == len(additions)-1 && sign.Sign() > 0
					require.Equal(t, !isInfinity, c.isValid(claims[0]))
					c.newFixedProver(shape, publicKey).Prove(claims)
					requireProven(t, claims, func(index int) bool { return index == 1 })
				}
			}
		}
	})
}

func TestTablesHaveTheMultiplesOfTheirBase(t *testing.T) {
	forEachCurve(t, func(t *testing.T, c testCurve, random *rand.Rand) {
		secret := c.drawScalar(random)
		bases := map[*table]*big.Int{c.generatorTable: big.NewInt(1)}
		for _, shape := range c.listKeyShapes() {
			bases[newTable(c.field, []byte(c.derivePublicKey(secret)), shape)] = secret
		}
		for built, base := range bases {
			require.GreaterOrEqual(t, built.getScalarBits(), c.n.BitLen())
			for row := range laneCount * built.groupCount {
				for _, column := range []int{0, 1 + row%5, built.getColumnCount() - 1} {
					factor := new(big.Int).Lsh(big.NewInt(int64(2*column+1)), uint(row*built.getRowBits()))
					expected := parsePoint(c.field, []byte(c.derivePublicKey(c.multiply(factor, base))))
					x, y := c.field.GetLane(&expected.x, 0), c.field.GetLane(&expected.y, 0)
					require.Equal(t, slices.Concat(x[:built.wordCount], y[:built.wordCount]), built.words[built.getOffset(row, column):][:2*built.wordCount])
				}
			}
		}
	})
}

func TestCacheIsBoundedAndKeepsTheFrequentKey(t *testing.T) {
	forEachCurve(t, func(t *testing.T, c testCurve, random *rand.Rand) {
		tierBytes := 2 * 8 * c.shapes.wide.getTableWords(c.field.WordCount)
		cache, frequentKey := newTableCache(c.Curve, tierBytes), c.derivePublicKey(c.drawScalar(random))
		useKey := func(publicKey string, useCount int) (last *table) {
			for range useCount {
				last = cache.getTable(publicKey)
			}
			return last
		}
		require.Equal(t, c.shapes.compact, useKey(frequentKey, wideUseCount-1).tableShape)
		wide := useKey(frequentKey, 1)
		require.Equal(t, c.shapes.wide, wide.tableShape)
		for index := range 250 {
			useKey(c.derivePublicKey(c.drawScalar(random)), []int{wideUseCount, 1}[min(index%50, 1)])
			require.Same(t, wide, useKey(frequentKey, 1))
		}
		require.Equal(t, 2, cache.wide.Len())
		require.Equal(t, tierBytes/8/len(cache.compact.Values()[0].table.words), cache.compact.Len())
	})
}

func FuzzProve(f *testing.F) {
	var provers []*Prover
	for _, c := range listTestCurves() {
		claim := c.drawValidClaim(rand.New(rand.NewPCG(1, 2)), big.NewInt(1))
		f.Add(claim.Digest, claim.Signature)
		provers = append(provers, NewProver(c.Curve))
	}
	f.Fuzz(func(t *testing.T, digest, signature []byte) {
		for index, c := range listTestCurves() {
			claims := []Claim{{PublicKey: c.derivePublicKey(big.NewInt(1)), Digest: digest, Signature: signature}}
			provers[index].Prove(claims)
			require.False(t, claims[0].IsProven && !c.isValid(claims[0]), c.name)
		}
	})
}

// The fuzzer cannot find valid signatures, so this target derives them from its input.
func FuzzProveScalars(f *testing.F) {
	f.Add([]byte{1}, []byte{0xff, 0xff})
	var provers []*Prover
	for _, c := range listTestCurves() {
		provers = append(provers, NewProver(c.Curve))
	}
	f.Fuzz(func(t *testing.T, encodedU, encodedV []byte) {
		for index, c := range listTestCurves() {
			u, v := c.reduce(new(big.Int).SetBytes(encodedU)), c.reduce(new(big.Int).SetBytes(encodedV))
			if v.Sign() == 0 {
				continue
			}
			secret := c.drawScalar(rand.New(rand.NewPCG(1, 2)))
			publicKey, r := c.derivePublicKey(secret), c.computeR(secret, u, v)
			claims := []Claim{c.newClaim(publicKey, u, v, r), c.newClaim(publicKey, u, v, new(big.Int).Add(r, big.NewInt(1)))}
			provers[index].Prove(claims)
			requireProven(t, claims, func(index int) bool { return index == 0 })
		}
	})
}

func BenchmarkNewTable(b *testing.B) {
	forEachCurve(b, func(b *testing.B, c testCurve, random *rand.Rand) {
		publicKey := []byte(c.derivePublicKey(c.drawScalar(random)))
		for _, shape := range append(c.listKeyShapes(), c.shapes.generator) {
			b.Run(fmt.Sprint(shape), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					newTable(c.field, publicKey, shape)
				}
			})
		}
	})
}

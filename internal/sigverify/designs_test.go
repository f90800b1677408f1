package sigverify

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/big"
	"math/bits"
	mathrand "math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"filippo.io/bigmod"
	"filippo.io/nistec"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/chain/chaintest"
)

var compareDesigns = flag.Bool("designs", false, "time the alternative designs")

type design struct {
	name string
	run  func(iteration int) bool
}

func readCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// timeAlternately prints CPU microseconds per call over interleaved rounds.
func timeAlternately(t *testing.T, callCount int, designs []design) {
	const roundCount = 9
	samples := make([][]float64, len(designs))
	for round := range roundCount {
		for index, d := range designs {
			start := readCPUTime()
			for call := range callCount {
				if !d.run(round*callCount + call) {
					t.Fatalf("%s: wrong result", d.name)
				}
			}
			samples[index] = append(samples[index], float64(readCPUTime()-start)/1e3/float64(callCount))
		}
	}
	for index, s := range samples {
		slices.Sort(s)
		fmt.Printf("%-64s %8.2f (%.2f-%.2f)\n", designs[index].name, s[roundCount/2], s[0], s[roundCount-1])
	}
}

func requireDesignsFlag(t *testing.T) {
	if !*compareDesigns {
		t.Skip("requires -designs")
	}
}

func measureHeap() (byteCount int64, collection time.Duration) {
	runtime.GC()
	start := readCPUTime()
	runtime.GC()
	collection = readCPUTime() - start
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc), collection
}

func compareCurveDesigns[T any, P interface {
	point[T]
	ScalarBaseMult(scalar []byte) (*T, error)
	Bytes() []byte
}](t *testing.T, curve elliptic.Curve, newPoint func() P, callCount int, mixed precomputeFunc) {
	order := curve.Params().N
	var keys [8]*ecdsa.PrivateKey
	for i := range keys {
		keys[i] = chaintest.Must(ecdsa.GenerateKey(curve, rand.Reader))
	}
	zipf := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 2)), 1.1, 1, 7)
	var issuers []uint64
	var digests, signatures [][]byte
	var scalars []*big.Int
	for i := range 9 * callCount {
		digest := sha256.Sum256(fmt.Append(nil, i))
		issuers, digests = append(issuers, zipf.Uint64()), append(digests, digest[:])
		signatures = append(signatures, chaintest.Must(ecdsa.SignASN1(rand.Reader, keys[issuers[i]], digest[:])))
		scalars = append(scalars, chaintest.Must(rand.Int(rand.Reader, order)))
	}
	generator, sum, scratch := P(newPoint().SetGenerator()), P(newPoint().SetGenerator()), newPoint()
	encoded := generator.Bytes()
	designs := []design{
		{"Add", func(int) bool { return sum.Add(sum, generator) != nil }},
		{"Double", func(int) bool { return sum.Double(sum) != nil }},
		{"SetBytes", func(int) bool { return chaintest.Must(scratch.SetBytes(encoded)) != nil }},
		{"BytesX", func(int) bool { return chaintest.Must(sum.BytesX()) != nil }},
		{"ModInverse", func(i int) bool { return new(big.Int).ModInverse(scalars[i], order) != nil }},
		{"ScalarBaseMult", func(i int) bool {
			return chaintest.Must(scratch.ScalarBaseMult(scalars[i].FillBytes(make([]byte, order.BitLen()/8)))) != nil
		}},
		{"crypto/ecdsa", func(i int) bool { return ecdsa.VerifyASN1(&keys[issuers[i]].PublicKey, digests[i], signatures[i]) }},
	}
	for _, window := range []int{5, 7, 8, 9, 10, 11, 12, 13} {
		bytesBefore, collectionBefore := measureHeap()
		start := readCPUTime()
		table := newTable(newPoint, generator, order.BitLen(), window)
		build := readCPUTime() - start
		bytesAfter, collectionAfter := measureHeap()
		name := fmt.Sprintf("table w=%d rows=%d %d KiB build=%v gc=%v", window, len(table.rows), (bytesAfter-bytesBefore)>>10, build.Round(1e5), (collectionAfter - collectionBefore).Round(1e4))
		designs = append(designs, design{name, func(i int) bool { table.addMultiple(sum, scratch, scalars[i]); return true }})
	}
	for _, windows := range [][2]int{{0, 9}, {0, 11}, {0, 13}, {9, 9}, {12, 9}, {12, 11}, {}} {
		precompute := newPrecomputeFunc(newPoint, order, windows[0], windows[1])
		if windows == [2]int{} {
			precompute = mixed
		}
		var verifiers []verifyFunc
		for _, key := range keys {
			verifiers = append(verifiers, chaintest.Must(precompute(chaintest.Must(key.PublicKey.Bytes()))))
		}
		designs = append(designs, design{fmt.Sprint("verify ", windows), func(i int) bool { return verifiers[issuers[i]](digests[i], signatures[i]) }})
	}
	runtime.GC()
	timeAlternately(t, callCount, designs)
}

func TestP256Designs(t *testing.T) {
	requireDesignsFlag(t)
	compareCurveDesigns(t, elliptic.P256(), nistec.NewP256Point, 500, newMixedPrecomputeFunc256(12, 11))
}

func TestP384Designs(t *testing.T) {
	requireDesignsFlag(t)
	compareCurveDesigns(t, elliptic.P384(), nistec.NewP384Point, 150, newMixedPrecomputeFunc384(12, 9))
}

func TestRSADesigns(t *testing.T) {
	requireDesignsFlag(t)
	for _, bitCount := range []int{2048, 3072, 4096} {
		key := chaintest.Must(rsa.GenerateKey(rand.Reader, bitCount))
		digest := sha256.Sum256(nil)
		signature := chaintest.Must(rsa.SignPKCS1v15(nil, key, crypto.SHA256, digest[:]))
		s, exponent := new(big.Int).SetBytes(signature), big.NewInt(65537)
		expected := new(big.Int).Exp(s, exponent, key.N)
		modulus := chaintest.Must(bigmod.NewModulus(key.N.Bytes()))
		var x, y, high, low, product big.Int
		exponentiate := func(reduce func()) bool {
			x.SetBytes(signature)
			for range 16 {
				y.Mul(&x, &x)
				reduce()
				x.Set(&y)
			}
			return x.Mod(y.Mul(&x, s), key.N).Cmp(expected) == 0
		}
		one := big.NewInt(1)
		reciprocal := new(big.Int).Div(new(big.Int).Lsh(one, uint(2*bitCount+64)), key.N)
		designs := []design{
			{fmt.Sprint("crypto/rsa ", bitCount), func(int) bool { return rsa.VerifyPKCS1v15(&key.PublicKey, crypto.SHA256, digest[:], signature) == nil }},
			{"bigmod, cached modulus", func(int) bool {
				return bigmod.NewNat().ExpShortVarTime(chaintest.Must(bigmod.NewNat().SetBytes(signature, modulus)), 65537, modulus).Bytes(modulus)[1] == 1
			}},
			{"big.Int.Exp", func(int) bool {
				return new(big.Int).Exp(new(big.Int).SetBytes(signature), exponent, key.N).Cmp(expected) == 0
			}},
			{"big.Int Barrett", func(int) bool {
				return exponentiate(func() {
					high.Rsh(product.Mul(high.Rsh(&y, uint(bitCount-1)), reciprocal), uint(bitCount+65))
					y.Sub(&y, product.Mul(&high, key.N))
				})
			}},
		}
		for _, slack := range []int{2, 4, 8} {
			n := len(key.N.Bits())
			var positions []int
			var constants []*big.Int
			for excess := n + 2*slack; excess > slack+1; excess = (excess+1)/2 + 1 {
				positions = append(positions, n+(excess+1)/2)
				constants = append(constants, new(big.Int).Mod(new(big.Int).Lsh(one, uint((n+(excess+1)/2)*bits.UintSize)), key.N))
			}
			var top big.Int
			designs = append(designs, design{fmt.Sprint("big.Int folding at ", positions), func(int) bool {
				return exponentiate(func() {
					for i, position := range positions {
						if words := y.Bits(); len(words) > position {
							product.Mul(top.SetBits(words[position:]), constants[i])
							y.Add(low.SetBits(words[:position]), &product)
						}
					}
				})
			}})
		}
		timeAlternately(t, 100, designs)
	}
}

func TestSigningDesigns(t *testing.T) {
	requireDesignsFlag(t)
	key := chaintest.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	digest := sha256.Sum256(nil)
	padded := append(digest[:], make([]byte, 32)...)
	designs := []design{
		{"deterministic, SHA-256", func(int) bool { return chaintest.Must(key.Sign(nil, digest[:], crypto.SHA256)) != nil }},
		{"deterministic, SHA-512 nonce", func(int) bool { return chaintest.Must(key.Sign(nil, padded, crypto.SHA512)) != nil }},
		{"deterministic, copied key", func(int) bool {
			copied := *key
			return chaintest.Must(copied.Sign(nil, digest[:], crypto.SHA256)) != nil
		}},
		{"randomized", func(int) bool { return chaintest.Must(ecdsa.SignASN1(rand.Reader, key, digest[:])) != nil }},
		{"ScalarBaseMult and BytesX", func(int) bool {
			return chaintest.Must(chaintest.Must(nistec.NewP256Point().ScalarBaseMult(digest[:])).BytesX()) != nil
		}},
	}
	for i, d := range designs {
		designs[i].name += fmt.Sprint(", allocations: ", testing.AllocsPerRun(10, func() { d.run(0) }))
	}
	timeAlternately(t, 1000, designs)
}

package sigverify

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha512"
	mathrand "math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const maxBuildDuration = time.Minute

var minUseCount = minUseCounts[wideTier]

type signedDigest struct {
	key               *ECDSAKey
	digest, signature []byte
}

func generateKey(curve elliptic.Curve) *ecdsa.PrivateKey {
	return testutil.Must(ecdsa.GenerateKey(curve, rand.Reader))
}

func signRandomDigest(key *ecdsa.PrivateKey) signedDigest {
	digest := sha512.Sum384([]byte(rand.Text()))
	return signedDigest{testutil.Must(NewECDSAKey(&key.PublicKey)), digest[:], testutil.Must(ecdsa.SignASN1(rand.Reader, key, digest[:]))}
}

func TestResultsDoNotDependOnTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var verifier completeVerifier
		var samples []signedDigest
		for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P256(), elliptic.P224()} {
			samples = append(samples, signRandomDigest(generateKey(curve)))
		}
		for _, repeatCount := range []int{minUseCounts[narrowTier], minUseCount / 2, 1} {
			var group sync.WaitGroup
			for _, sample := range samples {
				for _, other := range samples {
					group.Go(func() {
						for range repeatCount {
							if expected := sample.key == other.key; verifier.verifyECDSA(other.key, sample.digest, sample.signature) != expected {
								t.Errorf("expected %t", expected)
							}
						}
					})
				}
			}
			group.Wait()
			for _, sample := range samples {
				waitForTables()
				verifier.recordUse(sample.key)
			}
			waitForTables()
		}
		if len(verifier.tables) != 2 || verifier.tables[samples[1].key.encoded].nextTier != tierCount {
			t.Errorf("%d tables, expected a wide one for each P-256 key", len(verifier.tables))
		}
	})
}

func TestTablesFollowUseCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lowUseCount = decayInterval / 64
		var verifier completeVerifier
		useNewKey := func(useCount int, expectsTable bool) *ECDSAKey {
			t.Helper()
			key := signRandomDigest(generateKey(elliptic.P256())).key
			for range useCount {
				verifier.recordUse(key)
			}
			waitForTables()
			if hasTable := verifier.tables[key.encoded].verify != nil; hasTable != expectsTable || len(verifier.tables) > maxTableCount {
				t.Fatalf("after %d uses: has a table is %t, expected %t; %d tables", useCount, hasTable, expectsTable, len(verifier.tables))
			}
			return key
		}
		useNewKey(minUseCounts[narrowTier]-1, false)
		leastUsed := useNewKey(lowUseCount, true)
		for range maxTableCount - 1 {
			useNewKey(3*lowUseCount, true)
		}
		useNewKey(2*lowUseCount, false)
		useNewKey(12*decayInterval, true)
		if verifier.tables[leastUsed.encoded].verify != nil || len(verifier.useCounts) != 1 {
			t.Fatalf("the least used key kept its table, or idle keys are among the %d tracked", len(verifier.useCounts))
		}
		useNewKey(lowUseCount, true)
	})
}

func runBenchmark(b *testing.B, name string, verify func(iteration int) bool) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for iteration := 0; b.Loop(); iteration++ {
			if !verify(iteration) {
				b.Fatal("a valid signature was rejected")
			}
		}
	})
}

// Distinct signatures, Zipf-distributed over 8 keys, keep the tables out of the
// L1 and L2 caches.
func BenchmarkCompleteVerifier(b *testing.B) {
	for _, curve := range testCurves {
		var verifier completeVerifier
		var keys [8]*ecdsa.PrivateKey
		for index := range keys {
			keys[index] = generateKey(curve)
			key := signRandomDigest(keys[index]).key
			verifier.recordUse(key)
			for built := range tierCount {
				verifier.buildTable(precomputeByCurve[curve][built], key.encoded, built)
			}
		}
		zipf := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 2)), 1.1, 1, uint64(len(keys)-1))
		samples := make([]signedDigest, 8192)
		for index := range samples {
			samples[index] = signRandomDigest(keys[zipf.Uint64()])
		}
		runBenchmark(b, curve.Params().Name+"/standard", func(iteration int) bool {
			s := samples[iteration%len(samples)]
			return ecdsa.VerifyASN1(s.key.key, s.digest, s.signature)
		})
		runBenchmark(b, curve.Params().Name+"/sigverify", func(iteration int) bool {
			s := samples[iteration%len(samples)]
			return verifier.verifyECDSA(s.key, s.digest, s.signature)
		})
	}
}

// waitForTables lets the paced builds finish, and orders their writes before the caller's reads.
func waitForTables() {
	time.Sleep(maxBuildDuration)
	synctest.Wait()
}

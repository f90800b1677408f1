package sigverify

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// signChecks returns distinct valid checks, Zipf-distributed over keyCount keys.
func signChecks(generate func() crypto.Signer, keyCount, checkCount int) []Check {
	signers, templates := make([]crypto.Signer, keyCount), make([]Check, keyCount)
	zipf := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(1, 2)), 1.1, 1, uint64(keyCount-1))
	checks := make([]Check, checkCount)
	for index := range checks {
		keyIndex := zipf.Uint64()
		if signers[keyIndex] == nil {
			signers[keyIndex] = generate()
			switch key := signers[keyIndex].Public().(type) {
			case *rsa.PublicKey:
				templates[keyIndex].RSAKey = testutil.Must(NewRSAKey(key))
			case *ecdsa.PublicKey:
				templates[keyIndex].ECDSAKey = testutil.Must(NewECDSAKey(key))
			}
		}
		check, digest := &checks[index], sha256.Sum256([]byte(rand.Text()))
		*check = templates[keyIndex]
		check.Hash, check.Digest = crypto.SHA256, digest[:]
		check.Signature = testutil.Must(signers[keyIndex].Sign(rand.Reader, digest[:], crypto.SHA256))
	}
	return checks
}

func newECDSAGenerator(curve elliptic.Curve) func() crypto.Signer {
	return func() crypto.Signer { return generateKey(curve) }
}

func newRSAGenerator(bitCount int) func() crypto.Signer {
	return func() crypto.Signer { return testutil.Must(rsa.GenerateKey(rand.Reader, bitCount)) }
}

// An operation is one signature. The signatures are many and distinct, so that they read all of each table.
func BenchmarkVerifyBatch(b *testing.B) {
	for _, workload := range []struct {
		name                 string
		generate             func() crypto.Signer
		keyCount, checkCount int
	}{
		{"P-256", newECDSAGenerator(elliptic.P256()), 1, 8192},
		{"P-256", newECDSAGenerator(elliptic.P256()), 8, 8192},
		{"P-256", newECDSAGenerator(elliptic.P256()), 100, 32768},
		{"P-256", newECDSAGenerator(elliptic.P256()), 5000, 65536},
		{"P-384", newECDSAGenerator(elliptic.P384()), 8, 8192},
		{"P-384", newECDSAGenerator(elliptic.P384()), 100, 8192},
		{"RSA-2048", newRSAGenerator(2048), 4, 256},
		{"RSA-3072", newRSAGenerator(3072), 2, 64},
		{"RSA-4096", newRSAGenerator(4096), 1, 64},
	} {
		b.Run(fmt.Sprintf("%s/keys=%d", workload.name, workload.keyCount), func(b *testing.B) {
			var verifier Verifier
			checks := signChecks(workload.generate, workload.keyCount, workload.checkCount)
			for range 4 {
				verifier.VerifyBatch(checks)
			}
			for _, batchSize := range []int{1, 2, 4, 8, 32, 64} {
				runBenchmark(b, fmt.Sprint("batch=", batchSize), func(iteration int) bool {
					if iteration%batchSize != 0 {
						return true
					}
					batch := checks[iteration%len(checks):][:batchSize]
					verifier.VerifyBatch(batch)
					return !slices.ContainsFunc(batch, func(check Check) bool { return !check.IsValid })
				})
			}
		})
	}
}

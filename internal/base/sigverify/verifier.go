// Package sigverify verifies signatures faster than the standard library, with the same results.
//
// On amd64, assembly proves nearly all valid signatures. Library code decides every other
// signature, so a fault in the assembly cannot reject a valid one.
//
// Its running time depends on its inputs, so it must handle public values only.
package sigverify

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"slices"
	"sync"

	"navarretrust.example/tilelog/internal/base/sigverify/ecbatch"
	"navarretrust.example/tilelog/internal/base/sigverify/montgomery"
)

// ECDSAKey is an ECDSA public key on any curve.
type ECDSAKey struct {
	key *ecdsa.PublicKey
	// encoded is the uncompressed point; its length identifies the curve.
	encoded string
}

// NewECDSAKey fails unless key is a valid point on a NIST curve.
func NewECDSAKey(key *ecdsa.PublicKey) (*ECDSAKey, error) {
	encoded, err := key.Bytes()
	if err != nil {
		return nil, err
	}
	return &ECDSAKey{key: key, encoded: string(encoded)}, nil
}

// Check is one signature to verify. Exactly one key is set.
type Check struct {
	// RSAKey selects PKCS #1 v1.5.
	RSAKey   *RSAKey
	ECDSAKey *ECDSAKey
	// Hash is the function that produced Digest. ECDSA ignores it.
	Hash              crypto.Hash
	Digest, Signature []byte
	// IsValid is the result.
	IsValid bool
}

// batchCurve is a curve of package ecbatch. get builds it on first use, and returns nil without a backend.
type batchCurve struct {
	curve elliptic.Curve
	get   func() *ecbatch.Curve
}

var batchCurves = [...]batchCurve{newBatchCurve(elliptic.P256()), newBatchCurve(elliptic.P384())}

func newBatchCurve(curve elliptic.Curve) batchCurve {
	return batchCurve{curve, sync.OnceValue(func() *ecbatch.Curve {
		if backends := montgomery.ListBackends(); len(backends) > 0 {
			return ecbatch.NewCurve(backends[0], curve)
		}
		return nil
	})}
}

// Verifier keeps tables for P-256 and P-384 keys, in at most 170 MiB, so a process should
// have only one. The zero value is ready for concurrent use.
type Verifier struct {
	provers [len(batchCurves)]struct {
		once   sync.Once
		prover *ecbatch.Prover
	}
	complete completeVerifier
}

// VerifyBatch sets IsValid in each of checks, which may mix keys and algorithms.
// It is safe for concurrent use with distinct slices.
func (v *Verifier) VerifyBatch(checks []Check) {
	for index := range checks {
		check := &checks[index]
		check.IsValid = check.RSAKey != nil && check.RSAKey.VerifyPKCS1v15(check.Hash, check.Digest, check.Signature)
	}
	for curveIndex := range batchCurves {
		v.proveECDSA(curveIndex, checks)
	}
	for index := range checks {
		if check := &checks[index]; check.ECDSAKey != nil && !check.IsValid {
			check.IsValid = v.complete.verifyECDSA(check.ECDSAKey, check.Digest, check.Signature)
		}
	}
}

// VerifyECDSA is equivalent to ecdsa.VerifyASN1.
func (v *Verifier) VerifyECDSA(key *ECDSAKey, digest, signature []byte) bool {
	checks := [...]Check{{ECDSAKey: key, Digest: digest, Signature: signature}}
	v.VerifyBatch(checks[:])
	return checks[0].IsValid
}

// proveECDSA sets IsValid in the checks on one curve to whether ecbatch proves them.
func (v *Verifier) proveECDSA(curveIndex int, checks []Check) {
	isOnCurve := func(check Check) bool {
		return check.ECDSAKey != nil && check.ECDSAKey.key.Curve == batchCurves[curveIndex].curve
	}
	if !slices.ContainsFunc(checks, isOnCurve) || v.getProver(curveIndex) == nil {
		return
	}
	var claims [ecbatch.MaxBatchSize]ecbatch.Claim
	var results [ecbatch.MaxBatchSize]*bool
	for index := 0; index < len(checks); {
		count := 0
		for ; index < len(checks) && count < len(claims); index++ {
			if check := &checks[index]; isOnCurve(*check) {
				claims[count] = ecbatch.Claim{PublicKey: check.ECDSAKey.encoded, Digest: check.Digest, Signature: check.Signature}
				results[count] = &check.IsValid
				count++
			}
		}
		v.getProver(curveIndex).Prove(claims[:count])
		for claimIndex := range count {
			*results[claimIndex] = claims[claimIndex].IsProven
		}
	}
}

// getProver returns nil without a backend.
func (v *Verifier) getProver(curveIndex int) *ecbatch.Prover {
	slot := &v.provers[curveIndex]
	slot.once.Do(func() {
		if curve := batchCurves[curveIndex].get(); curve != nil {
			slot.prover = ecbatch.NewProver(curve)
		}
	})
	return slot.prover
}

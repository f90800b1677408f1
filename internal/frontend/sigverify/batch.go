package sigverify

import "crypto"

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

// VerifyBatch sets IsValid in each of checks, which may mix keys and algorithms.
// It is safe for concurrent use with distinct slices.
func (v *Verifier) VerifyBatch(checks []Check) {
	for index := range checks {
		if check := &checks[index]; check.RSAKey != nil {
			check.IsValid = check.RSAKey.VerifyPKCS1v15(check.Hash, check.Digest, check.Signature)
		} else {
			check.IsValid = v.VerifyECDSA(check.ECDSAKey, check.Digest, check.Signature)
		}
	}
}

package certificate

import (
	"crypto"
	"crypto/sha256"
	"crypto/sha512"

	"navarretrust.example/tilelog/internal/base/sigverify"
)

// Verification pairs a signature with the key that is said to have made it.
type Verification struct {
	Key       *PublicKey
	Signature Signature
	// IsValid is the result of VerifySignatures.
	IsValid bool

	digest [sha512.Size]byte
}

// VerifySignatures sets IsValid in each element. One call for many costs less than a call for each.
func VerifySignatures(verifier *sigverify.Verifier, verifications []Verification) {
	checks := make([]sigverify.Check, 0, len(verifications))
	checked := make([]*Verification, 0, len(verifications))
	for i := range verifications {
		current := &verifications[i]
		key, signature := current.Key, current.Signature
		digest := appendDigest(current.digest[:0], signature.hash, signature.message)
		switch current.IsValid = false; {
		case signature.scheme == schemePSS:
			current.IsValid = key.rsa != nil && key.rsa.VerifyPSS(signature.hash, digest, signature.value, signature.pss)
		case signature.scheme == schemePKCS1 && key.rsa != nil, signature.scheme == schemeECDSA && key.ecdsa != nil:
			checks = append(checks, sigverify.Check{RSAKey: key.rsa, ECDSAKey: key.ecdsa, Hash: signature.hash, Digest: digest, Signature: signature.value})
			checked = append(checked, current)
		}
	}
	verifier.VerifyBatch(checks)
	for i, current := range checked {
		current.IsValid = checks[i].IsValid
	}
}

// Verify reports whether the key made signature.
func (k *PublicKey) Verify(verifier *sigverify.Verifier, signature Signature) bool {
	single := []Verification{{Key: k, Signature: signature}}
	VerifySignatures(verifier, single)
	return single[0].IsValid
}

// appendDigest allocates no state for the two hashes that nearly all certificates use.
func appendDigest(output []byte, hash crypto.Hash, message []byte) []byte {
	if hash == crypto.SHA256 {
		digest := sha256.Sum256(message)
		return append(output, digest[:]...)
	}
	if hash == crypto.SHA384 {
		digest := sha512.Sum384(message)
		return append(output, digest[:]...)
	}
	hasher := hash.New()
	hasher.Write(message)
	return hasher.Sum(output)
}

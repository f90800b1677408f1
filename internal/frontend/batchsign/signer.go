// Package batchsign makes the deterministic P-256 signatures of RFC 6979 for many digests at once.
// They equal those of crypto/ecdsa byte for byte, and cost a third less. See journal/batch-signing.md.
//
// One wrong signature can reveal the private key. All arithmetic on secrets is therefore in the
// constant-time packages nistec and bigmod, and each signature is verified before it is returned.
package batchsign

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"

	"navarretrust.example/tilelog/internal/base/sigverify"
)

// minBatchLength is the number of signatures from which the shared inversion is cheaper than one for each.
const minBatchLength = 6

// Digest is a SHA-256 hash.
type Digest = [sha256.Size]byte

// Signer is safe for concurrent use.
type Signer struct {
	key       *ecdsa.PrivateKey
	secret    scalarBytes
	publicKey *sigverify.ECDSAKey
	verifier  *sigverify.Verifier
	// computeSignatures is the function of that name, except in tests.
	computeSignatures func(*scalarBytes, []Digest) ([][]byte, error)
}

// NewSigner fails unless key is a valid P-256 key.
func NewSigner(key *ecdsa.PrivateKey, verifier *sigverify.Verifier) (*Signer, error) {
	if key.Curve != elliptic.P256() {
		return nil, fmt.Errorf("the key's curve is %s, expected P-256", key.Params().Name)
	}
	secret, err := key.Bytes()
	if err != nil {
		return nil, err
	}
	publicKey, err := sigverify.NewECDSAKey(&key.PublicKey)
	if err != nil {
		return nil, err
	}
	return &Signer{key: key, secret: scalarBytes(secret), publicKey: publicKey, verifier: verifier, computeSignatures: computeSignatures}, nil
}

// SignDigests returns the DER signature of each digest.
func (s *Signer) SignDigests(digests []Digest) ([][]byte, error) {
	// Without assembly, the verification costs more than the batch saves.
	if len(digests) >= minBatchLength && sigverify.HasAssembly() {
		signatures, err := s.signVerifiedBatch(digests)
		if err == nil {
			return signatures, nil
		}
		if !errors.Is(err, errNonceOutOfRange) {
			slog.Error("discarded a batch of signatures, and signed it again; check this machine's memory and processor", "error", err)
		}
	}
	signatures := make([][]byte, len(digests))
	for i := range digests {
		var err error
		// A nil random source selects RFC 6979.
		if signatures[i], err = s.key.Sign(nil, digests[i][:], crypto.SHA256); err != nil {
			return nil, err
		}
	}
	return signatures, nil
}

// signVerifiedBatch returns no signature unless all are valid.
func (s *Signer) signVerifiedBatch(digests []Digest) ([][]byte, error) {
	signatures, err := s.computeSignatures(&s.secret, digests)
	if err != nil {
		return nil, err
	}
	checks := make([]sigverify.Check, len(digests))
	for i := range checks {
		checks[i] = sigverify.Check{ECDSAKey: s.publicKey, Hash: crypto.SHA256, Digest: digests[i][:], Signature: signatures[i]}
	}
	s.verifier.VerifyBatch(checks)
	for i := range checks {
		if !checks[i].IsValid {
			return nil, fmt.Errorf("signature %d of %d does not verify", i, len(checks))
		}
	}
	return signatures, nil
}

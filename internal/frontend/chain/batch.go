package chain

import (
	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
)

// VerifyBatch verifies the signatures of submissions, and returns the error of each. The leaves'
// signatures are verified together. A submission that is already verified costs nothing.
func (v *Validator) VerifyBatch(submissions []*Submission) []error {
	errs := make([]error, len(submissions))
	verifications := make([]certificate.Verification, 0, len(submissions))
	indexes := make([]int, 0, len(submissions))
	for i, s := range submissions {
		errs[i] = s.verifyLinks(1)
		if errs[i] == nil && len(s.unverified) == 1 && s.verified != nil {
			verifications = append(verifications, certificate.Verification{Key: s.verified.key, Signature: s.unverified[0].signature})
			indexes = append(indexes, i)
		}
	}
	certificate.VerifySignatures(v.verifier, verifications)
	for i, index := range indexes {
		if verifications[i].IsValid {
			submissions[index].unverified = nil
		} else {
			errs[index] = newInvalidSignature(0)
		}
	}
	for i, s := range submissions {
		if errs[i] == nil {
			errs[i] = s.completeEntry()
		}
	}
	return errs
}

// completeEntry verifies a leaf that was submitted without its root, and adds the chain to the entry.
func (s *Submission) completeEntry() error {
	if err := s.verifyLinks(0); err != nil || s.entry.Chain != nil {
		return err
	}
	return s.encodeLeaf()
}

// IsVerified reports whether every signature has been verified, and the entry has its chain.
func (s *Submission) IsVerified() bool { return len(s.unverified) == 0 && s.entry.Chain != nil }

// GetVerifiedEntry returns the entry to log and its issuers up to the root, which are shared and
// must not be modified. It panics unless IsVerified.
func (s *Submission) GetVerifiedEntry() (ct.Leaf, []ct.Issuer) {
	if !s.IsVerified() {
		panic("chain: the entry of an unverified submission must not be logged")
	}
	return s.leaf, s.verified.issuers
}

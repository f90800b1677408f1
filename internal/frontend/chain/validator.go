// Package chain decides whether a submitted chain may be logged, and turns it
// into a log entry.
//
// The only purpose of validation is to attribute each entry to an accepted
// root. The submitted order is kept and no paths are built; the validity
// periods of issuers and name, policy and path length constraints are ignored.
//
// Validator.Parse checks everything but signatures, and Validator.VerifyBatch checks
// those. Verified issuer chains are cached, so a typical submission costs one
// certificate parse and one signature verification.
package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/sigverify"
	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/roots"
)

const (
	// MaxLength is the maximum number of submitted certificates, leaf included.
	// A logged chain has at most this many issuers.
	MaxLength = 10
	// maxChainBytes is the maximum total length of the submitted certificates.
	maxChainBytes = 1 << 20
)

// Options configures a Validator.
type Options struct {
	Roots *roots.Store
	// Verifier, unless nil, is shared with other users.
	Verifier *sigverify.Verifier
}

// Validator serves all shards of a node. It is safe for concurrent use.
type Validator struct {
	roots    *roots.Store
	cache    *issuerCache
	verifier *sigverify.Verifier
}

// NewValidator returns a validator that follows changes of options.Roots.
func NewValidator(options Options) *Validator {
	return &Validator{roots: options.Roots, cache: newIssuerCache(issuerCacheBytes), verifier: cmp.Or(options.Verifier, new(sigverify.Verifier))}
}

// Submission is a chain that has passed every check except its signatures. It
// is not safe for concurrent use.
type Submission struct {
	roots    *roots.Set
	cache    *issuerCache
	verifier *sigverify.Verifier
	chain    [][]byte
	// unverified is the prefix of chain whose signatures remain to be verified.
	unverified []link
	// verified follows unverified. It is nil until an omitted root is found.
	verified *issuerChain

	certificate *certificate.Certificate
	entry       ct.Entry
	leaf        ct.Leaf
}

// Parse checks chain, a list of DER certificates starting with the leaf, which
// must stay unmodified until VerifyBatch returns. isPrecertificate is true for
// add-pre-chain.
//
// Parse verifies no signature, except for a precertificate submitted alone whose
// issuer name matches several root keys: its entry depends on which one signed.
func (v *Validator) Parse(chain [][]byte, isPrecertificate bool, policy Policy) (*Submission, error) {
	if err := checkList(chain); err != nil {
		return nil, err
	}
	s := &Submission{roots: v.roots.Current(), cache: v.cache, verifier: v.verifier, chain: chain}
	leaf, err := s.parseLink(0)
	if err != nil {
		return nil, err
	}
	if err := policy.checkLeaf(leaf.Certificate, isPrecertificate); err != nil {
		return nil, err
	}
	s.certificate, s.entry = leaf.Certificate, ct.Entry{Certificate: leaf.DER}
	if err := s.parseIssuers(leaf); err != nil {
		return nil, err
	}
	if isPrecertificate {
		issuer, err := s.findLeafIssuer()
		if err != nil {
			return nil, err
		}
		if issuer.HasExtendedKeyUsage(certificate.UsagePrecertificateSigning) {
			return nil, newError(ReasonPrecertificateSigner, 0, "issued by a precertificate signing certificate, which this log does not accept")
		}
		s.entry = ct.Entry{IsPrecertificate: true, Certificate: leaf.RemovePoison(), IssuerKeyHash: issuer.HashKey(), Precertificate: leaf.DER}
	}
	if err := s.encodeLeaf(); err != nil {
		return nil, err
	}
	return s, nil
}

func checkList(chain [][]byte) error {
	if len(chain) == 0 {
		return &Error{ReasonEmptyChain, "chain is empty"}
	}
	if len(chain) > MaxLength {
		return &Error{ReasonChainTooLong, fmt.Sprintf("chain has %d certificates, expected at most %d", len(chain), MaxLength)}
	}
	byteCount := 0
	for index, der := range chain {
		if byteCount += len(der); byteCount > maxChainBytes {
			return newError(ReasonChainTooLong, index, "chain exceeds %d bytes", maxChainBytes)
		}
		if first := slices.IndexFunc(chain[:index], func(other []byte) bool { return bytes.Equal(other, der) }); first >= 0 {
			return newError(ReasonRepeatedCertificate, index, "repeats chain[%d]", first)
		}
	}
	return nil
}

// encodeLeaf serializes the entry, with its chain if all issuers are verified.
func (s *Submission) encodeLeaf() (err error) {
	if len(s.unverified) <= 1 && s.verified != nil {
		s.entry.Chain = s.verified.fingerprints
	}
	if s.leaf, err = s.entry.Encode(); err != nil {
		return newError(ReasonChainTooLong, 0, "%v", err)
	}
	return nil
}

// Leaf returns the entry for answering a duplicate: its key, hash and receipt are
// final, but its chain may be missing. Only the result of GetVerifiedEntry may be logged.
func (s *Submission) Leaf() ct.Leaf { return s.leaf }

// NotBefore returns the start of the leaf certificate's validity period.
func (s *Submission) NotBefore() time.Time { return s.certificate.NotBefore }

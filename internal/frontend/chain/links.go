package chain

import (
	"bytes"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/frontend/roots"
)

// link is a submitted certificate with its signature.
type link struct {
	*certificate.Certificate
	signature certificate.Signature
}

// parseLink applies the checks that leaves and intermediates have in common.
func (s *Submission) parseLink(index int) (link, error) {
	der := s.chain[index]
	if index > 0 {
		// The cache must not retain the request's buffer.
		der = bytes.Clone(der)
	}
	parsed, err := certificate.Parse(der)
	if err != nil {
		return link{}, wrapParseError(index, err)
	}
	signature, err := parsed.ParseSignature()
	if err != nil {
		return link{}, wrapParseError(index, err)
	}
	if err := parsed.CheckKeyAlgorithm(); err != nil {
		return link{}, wrapParseError(index, err)
	}
	if s.roots.IsBlocked(parsed) {
		return link{}, newError(ReasonBlockedKey, index, "the certificate or its public key with SHA-256 hash %x is blocked", parsed.HashKey())
	}
	return link{Certificate: parsed, signature: signature}, nil
}

// parseIssuers fills s.unverified, from leaf up to a cached suffix of the chain
// or to the root.
func (s *Submission) parseIssuers(leaf link) error {
	s.unverified = []link{leaf}
	for index := 1; index < len(s.chain); index++ {
		if s.verified = s.findVerified(s.chain[index:]); s.verified != nil {
			return s.checkIssuerName(index, s.verified.first)
		}
		issuer, err := s.parseLink(index)
		if err != nil {
			return err
		}
		if err := s.checkIssuerName(index, issuer.Certificate); err != nil {
			return err
		}
		if err := issuer.CheckCA(); err != nil && !s.roots.Contains(issuer.DER) {
			return newError(ReasonIssuerNotCA, index, "not a CA certificate: %v", err)
		}
		s.unverified = append(s.unverified, issuer)
	}
	if last := len(s.chain) - 1; len(s.roots.FindBySubject(s.unverified[last].Issuer)) == 0 {
		return newError(ReasonUnknownRoot, last, "unknown root: issuer %s is not an accepted root%s; see get-roots",
			certificate.FormatName(s.unverified[last].Issuer), describeReencodedRoot(s.roots, s.unverified[last].Issuer))
	}
	return nil
}

// findVerified returns nil unless suffix is cached or is one accepted root.
func (s *Submission) findVerified(suffix [][]byte) *issuerChain {
	if cached := s.cache.get(s.roots, suffix); cached != nil {
		return cached
	}
	root, found := s.roots.Find(suffix[0])
	if !found || len(suffix) > 1 {
		return nil
	}
	verified := newRootChain(root)
	s.cache.add(s.roots, 1, verified)
	return verified
}

func newRootChain(root roots.Root) *issuerChain {
	return new(issuerChain).prepend(root.Certificate, root.Key)
}

func (s *Submission) checkIssuerName(index int, issuer *certificate.Certificate) error {
	if expected := s.unverified[index-1].Issuer; !bytes.Equal(issuer.Subject, expected) {
		return newIssuerMismatch(index, issuer.Subject, expected)
	}
	return nil
}

// findLeafIssuer returns the only certificate that can have signed the leaf.
func (s *Submission) findLeafIssuer() (*certificate.Certificate, error) {
	if len(s.unverified) > 1 {
		return s.unverified[1].Certificate, nil
	}
	if s.verified == nil {
		if candidates := s.roots.FindBySubject(s.unverified[0].Issuer); len(candidates) == 1 {
			return candidates[0].Certificate, nil
		}
		if err := s.verifyLinks(0); err != nil {
			return nil, err
		}
	}
	return s.verified.first, nil
}

// verifyLinks shortens s.unverified to remainingCount links. It starts at the root, so that a key
// is parsed and used only after an accepted CA is known to have certified it.
func (s *Submission) verifyLinks(remainingCount int) error {
	for index := len(s.unverified) - 1; index >= remainingCount; index-- {
		current := s.unverified[index]
		verified, err := s.verifySignature(index)
		if err != nil {
			return err
		}
		if index > 0 {
			key, err := current.ParsePublicKey()
			if err != nil {
				return wrapParseError(index, err)
			}
			verified = verified.prepend(current.Certificate, key)
			s.cache.add(s.roots, len(s.chain)-index, verified)
		}
		s.unverified, s.verified = s.unverified[:index], verified
	}
	return nil
}

// verifySignature returns the issuers of the last unverified link, at index.
func (s *Submission) verifySignature(index int) (*issuerChain, error) {
	current := s.unverified[index]
	if s.verified != nil {
		if !s.verified.key.Verify(s.verifier, current.signature) {
			return nil, newInvalidSignature(index)
		}
		return s.verified, nil
	}
	for _, root := range s.roots.FindBySubject(current.Issuer) {
		if root.Key.Verify(s.verifier, current.signature) {
			return newRootChain(root), nil
		}
	}
	return nil, newError(ReasonUnknownRoot, index, "unknown root: signature does not verify with the key of any accepted root named %s%s",
		certificate.FormatName(current.Issuer), describeReencodedRoot(s.roots, current.Issuer))
}

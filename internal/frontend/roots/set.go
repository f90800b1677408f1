// Package roots maintains the accepted root certificates and the public key
// blocklist.
package roots

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/format/certificate"
)

// maxKeysPerSubject bounds the verifications needed to find an omitted root.
const maxKeysPerSubject = 16

// Root is an accepted root certificate. Its own signature is labeled RSA or ECDSA.
// That signature, its validity period and its constraints are not verified.
type Root struct {
	*certificate.Certificate
	Key *certificate.PublicKey
}

// Set is an immutable, non-empty set of roots with a blocklist. It does not
// depend on the order of its inputs.
type Set struct {
	// certificates is sorted.
	certificates [][]byte
	byDER        map[string]Root
	// bySubject holds one root per distinct key.
	bySubject map[string][]Root
	// subjectsByText maps the result of certificate.DecodeName to the keys of bySubject.
	subjectsByText map[string][]string
	blockedKeys    map[certificate.KeyHash]bool
}

// NewSet builds a set from DER certificates, which it retains. It omits duplicates, roots whose key is in
// blockedKeys, and roots whose signature is neither RSA nor ECDSA, which an earlier release may have stored.
func NewSet(certificates [][]byte, blockedKeys []certificate.KeyHash) (*Set, error) {
	set := &Set{byDER: map[string]Root{}, bySubject: map[string][]Root{}, subjectsByText: map[string][]string{}, blockedKeys: map[certificate.KeyHash]bool{}}
	for _, hash := range blockedKeys {
		set.blockedKeys[hash] = true
	}
	var parsed []Root
	for _, der := range slices.CompactFunc(slices.SortedFunc(slices.Values(certificates), bytes.Compare), bytes.Equal) {
		root, err := parseRoot(der)
		if err != nil {
			return nil, err
		}
		// A root's fingerprint identifies its key.
		if set.blockedKeys[sha256.Sum256(der)] {
			set.blockedKeys[root.ListKeyHashes()[0]] = true
		}
		parsed = append(parsed, root)
	}
	for _, root := range parsed {
		if err := set.add(root); err != nil {
			return nil, err
		}
	}
	if len(set.certificates) == 0 {
		return nil, errors.New("no root certificate is configured, or every root is blocked")
	}
	return set, nil
}

func parseRoot(der []byte) (Root, error) {
	parsed, err := certificate.Parse(der)
	if err != nil {
		return Root{}, fmt.Errorf("malformed root certificate: %w", err)
	}
	key, err := parsed.ParsePublicKey()
	if err != nil {
		return Root{}, fmt.Errorf("root %s: %w", certificate.FormatName(parsed.Subject), err)
	}
	return Root{Certificate: parsed, Key: key}, nil
}

func (s *Set) add(root Root) error {
	if s.IsBlocked(root.Certificate) || root.CheckSignatureScheme() != nil {
		return nil
	}
	others := s.bySubject[string(root.Subject)]
	if text, ok := certificate.DecodeName(root.Subject); ok && len(others) == 0 {
		s.subjectsByText[text] = append(s.subjectsByText[text], string(root.Subject))
	}
	if !slices.ContainsFunc(others, func(other Root) bool { return bytes.Equal(other.PublicKeyInfo, root.PublicKeyInfo) }) {
		if len(others) == maxKeysPerSubject {
			return fmt.Errorf("more than %d root keys have the subject %s", maxKeysPerSubject, certificate.FormatName(root.Subject))
		}
		s.bySubject[string(root.Subject)] = append(others, root)
	}
	s.certificates = append(s.certificates, root.DER)
	s.byDER[string(root.DER)] = root
	return nil
}

// selectAdditions returns the certificates with which s stays within maxKeysPerSubject.
func (s *Set) selectAdditions(certificates [][]byte, reportSkipped func(error)) ([][]byte, error) {
	extended, err := NewSet(s.certificates, nil)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(certificates, func(der []byte) bool {
		root, err := parseRoot(der)
		if err == nil {
			err = extended.add(root)
		}
		if err != nil {
			reportSkipped(err)
		}
		return err != nil
	}), nil
}

// Certificates returns the DER roots, sorted. The caller must not modify them.
func (s *Set) Certificates() [][]byte { return s.certificates }

// Contains reports whether der is an accepted root.
func (s *Set) Contains(der []byte) bool {
	_, found := s.Find(der)
	return found
}

// Find returns the accepted root whose encoding is der.
func (s *Set) Find(der []byte) (root Root, found bool) {
	root, found = s.byDER[string(der)]
	return root, found
}

// FindBySubject returns one root for each key that has the given DER subject.
func (s *Set) FindBySubject(subject []byte) []Root { return s.bySubject[string(subject)] }

// HasReencodedSubject reports whether the subject of a root differs from the DER name only in its encoding.
func (s *Set) HasReencodedSubject(name []byte) bool {
	text, ok := certificate.DecodeName(name)
	return ok && slices.ContainsFunc(s.subjectsByText[text], func(subject string) bool { return subject != string(name) })
}

// IsBlocked reports whether the fingerprint of c, or any encoding of its key, is on the blocklist.
func (s *Set) IsBlocked(c *certificate.Certificate) bool {
	return len(s.blockedKeys) > 0 &&
		slices.ContainsFunc(append(c.ListKeyHashes(), sha256.Sum256(c.DER)), func(hash certificate.KeyHash) bool { return s.blockedKeys[hash] })
}

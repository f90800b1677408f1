package chain

import (
	"bytes"
	"iter"
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain/certificate"
)

// ListPossibleEntries returns each entry as which a log may hold the leaf of chain. It applies
// no acceptance rule, so the entries serve only to find a duplicate, and must never be logged.
// findLogged returns the log's issuers with a subject.
func (v *Validator) ListPossibleEntries(chain [][]byte, isPrecertificate bool, findLogged func(subject []byte) [][]byte) iter.Seq[ct.Leaf] {
	return encodeEntries(func(yield func(ct.Entry) bool) {
		if len(chain) == 0 {
			return
		}
		leaf, err := certificate.ParseLenient(chain[0])
		if err != nil {
			return
		}
		if !isPrecertificate {
			yield(ct.Entry{Certificate: leaf.DER})
			return
		}
		if hasPoison, err := leaf.CheckPoison(); err != nil || !hasPoison {
			return
		}
		for _, signer := range v.listPossibleIssuers(leaf, chain[1:], findLogged) {
			issuers := []*certificate.Certificate{signer}
			if signer.HasExtendedKeyUsage(certificate.UsagePrecertificateSigning) {
				issuers = v.listPossibleIssuers(signer, chain[1:], findLogged)
			}
			for _, tbs := range leaf.ListTBSEncodings(signer) {
				for _, issuer := range issuers {
					if !yield(ct.Entry{IsPrecertificate: true, Certificate: tbs, IssuerKeyHash: issuer.HashKey(), Precertificate: leaf.DER}) {
						return
					}
				}
			}
		}
	})
}

// ListOtherEncodings returns the entries besides Leaf as which an imported log may hold the
// certificate. There are none unless a precertificate is not canonical DER. It must follow Verify.
func (s *Submission) ListOtherEncodings() []ct.Leaf {
	if !s.entry.IsPrecertificate {
		return nil
	}
	return slices.Collect(encodeEntries(func(yield func(ct.Entry) bool) {
		entry := s.entry
		for _, entry.Certificate = range s.certificate.ListTBSEncodings(nil)[1:] {
			if !yield(entry) {
				return
			}
		}
	}))
}

// listPossibleIssuers returns the first other certificate in submitted that has the name of subject's issuer, and the accepted roots with that name.
// If there is none, it returns the log's issuers with that name.
func (v *Validator) listPossibleIssuers(subject *certificate.Certificate, submitted [][]byte, findLogged func(subject []byte) [][]byte) (issuers []*certificate.Certificate) {
	for _, der := range submitted {
		if parsed, err := certificate.ParseLenient(der); err == nil && bytes.Equal(parsed.Subject, subject.Issuer) && !bytes.Equal(der, subject.DER) {
			issuers = append(issuers, parsed)
			break
		}
	}
	for _, root := range v.roots.Current().FindBySubject(subject.Issuer) {
		issuers = append(issuers, root.Certificate)
	}
	if len(issuers) > 0 {
		return issuers
	}
	for _, der := range findLogged(subject.Issuer) {
		if parsed, err := certificate.ParseLenient(der); err == nil {
			issuers = append(issuers, parsed)
		}
	}
	return issuers
}

// encodeEntries omits an entry that is too long for any log.
func encodeEntries(entries iter.Seq[ct.Entry]) iter.Seq[ct.Leaf] {
	return func(yield func(ct.Leaf) bool) {
		for entry := range entries {
			if leaf, err := entry.Encode(); err == nil && !yield(leaf) {
				return
			}
		}
	}
}

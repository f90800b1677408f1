package chain

import (
	"bytes"
	"iter"
	"slices"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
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
		for signer := range v.listPossibleIssuers(leaf, chain[1:], findLogged) {
			issuers := slices.Values([]*certificate.Certificate{signer})
			if signer.HasExtendedKeyUsage(certificate.UsagePrecertificateSigning) {
				issuers = v.listPossibleIssuers(signer, chain[1:], findLogged)
			}
			encodings := leaf.ListTBSEncodings(signer)
			for issuer := range issuers {
				for _, tbs := range encodings {
					if !yield(ct.Entry{IsPrecertificate: true, Certificate: tbs, IssuerKeyHash: issuer.HashKey(), Precertificate: leaf.DER}) {
						return
					}
				}
			}
		}
	})
}

// MayHaveOtherEncodings is a cheap test that is false only if ListOtherEncodings is empty.
func (s *Submission) MayHaveOtherEncodings() bool {
	return s.entry.IsPrecertificate && !s.certificate.IsCanonicalPrecertificate()
}

// ListOtherEncodings returns the entries besides Leaf as which an imported log may hold the
// certificate. There are none unless a precertificate is not canonical DER. It must follow VerifyBatch.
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

// listPossibleIssuers yields the result of listKnownIssuers, and then the log's other issuers with that name.
// Their search needs another node, so it is omitted if a known issuer has the key identifier that subject names.
func (v *Validator) listPossibleIssuers(subject *certificate.Certificate, submitted [][]byte, findLogged func(subject []byte) [][]byte) iter.Seq[*certificate.Certificate] {
	return func(yield func(*certificate.Certificate) bool) {
		known := v.listKnownIssuers(subject, submitted)
		for _, issuer := range known {
			if !yield(issuer) {
				return
			}
		}
		if slices.ContainsFunc(known, subject.NamesKeyOf) {
			return
		}
		for _, der := range findLogged(subject.Issuer) {
			isKnown := slices.ContainsFunc(known, func(issuer *certificate.Certificate) bool { return bytes.Equal(issuer.DER, der) })
			if parsed, err := certificate.ParseLenient(der); err == nil && !isKnown && !yield(parsed) {
				return
			}
		}
	}
}

// listKnownIssuers returns the first other certificate in submitted that has the name of subject's issuer, and the accepted roots with that name.
func (v *Validator) listKnownIssuers(subject *certificate.Certificate, submitted [][]byte) (issuers []*certificate.Certificate) {
	for _, der := range submitted {
		if parsed, err := certificate.ParseLenient(der); err == nil && bytes.Equal(parsed.Subject, subject.Issuer) && !bytes.Equal(der, subject.DER) {
			issuers = append(issuers, parsed)
			break
		}
	}
	for _, root := range v.roots.Current().FindBySubject(subject.Issuer) {
		issuers = append(issuers, root.Certificate)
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

package synthetictest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

// Precertificate is an entry and the certificate that signed its precertificate.
type Precertificate struct {
	ct.Entry
	Issuer ct.Issuer
}

// IssueForeignPrecertificates returns entries that TesseraCT logs but tilelog does not produce: one whose only
// extension is the poison, and one from a precertificate signing certificate. Their subject is "leaf".
func IssueForeignPrecertificates(t testing.TB) (reencoded, rewritten Precertificate) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	issueCertificate := func(template, parent x509.Certificate) *x509.Certificate {
		template.SerialNumber, template.NotBefore, template.NotAfter = big.NewInt(1), time.Unix(1.8e9, 0), time.Unix(1.81e9, 0)
		der, err := x509.CreateCertificate(rand.Reader, &template, &parent, key.Public(), key)
		require.NoError(t, err)
		parsed, err := x509.ParseCertificate(der)
		require.NoError(t, err)
		return parsed
	}
	issueEntry := func(signer, authority x509.Certificate) Precertificate {
		leaf, issuer := x509.Certificate{Subject: pkix.Name{CommonName: "leaf"}}, ct.NewIssuer(issueCertificate(signer, authority).Raw)
		entry := ct.Entry{IsPrecertificate: true, Certificate: issueCertificate(leaf, authority).RawTBSCertificate, Chain: []ct.Fingerprint{issuer.Fingerprint}}
		leaf.ExtraExtensions = []pkix.Extension{{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 11129, 2, 4, 3}, Critical: true, Value: asn1.NullBytes}}
		entry.Precertificate = issueCertificate(leaf, signer).Raw
		return Precertificate{entry, issuer}
	}
	authority := x509.Certificate{Subject: pkix.Name{CommonName: "authority"}}
	reencoded = issueEntry(authority, authority)
	authority.SubjectKeyId = []byte{1}
	signer := x509.Certificate{Subject: pkix.Name{CommonName: "signer"}, SubjectKeyId: []byte{2}, UnknownExtKeyUsage: []asn1.ObjectIdentifier{{1, 3, 6, 1, 4, 1, 11129, 2, 4, 4}}}
	return reencoded, issueEntry(signer, authority)
}

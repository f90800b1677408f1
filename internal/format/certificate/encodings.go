package certificate

import (
	"bytes"
	stdpkix "crypto/x509/pkix"
	"encoding/asn1"
	"slices"
	"time"

	ctx509 "github.com/google/certificate-transparency-go/x509"
	"github.com/google/certificate-transparency-go/x509/pkix"
)

// ListTBSEncodings returns the distinct TBSCertificates that a log may have derived from the
// precertificate c. tilelog preserves the bytes, Sunlight and Trillian re-encode them with
// certificate-transparency-go, and TesseraCT with encoding/asn1, which preserves less.
//
// issuer is the certificate that signed c, or nil if it is unknown. If it is a precertificate
// signing certificate, every result names the issuer of that certificate (RFC 6962, section 3.2),
// and the list may be empty. Otherwise, the first result is that of RemovePoison.
func (c *Certificate) ListTBSEncodings(issuer *Certificate) (encodings [][]byte) {
	var signer *ctx509.Certificate
	switch {
	case issuer != nil && issuer.HasExtendedKeyUsage(UsagePrecertificateSigning):
		signer = issuer.convertSigningCertificate()
	case c.IsCanonicalPrecertificate():
		return [][]byte{c.RemovePoison()}
	default:
		encodings = append(encodings, c.RemovePoison())
	}
	return slices.CompactFunc(append(encodings, reencodeTBS(c.tbs, signer)...), bytes.Equal)
}

// tbsCertificate is the structure of RFC 5280, section 4.1, with the fields decoded that TesseraCT decodes.
type tbsCertificate struct {
	Version                int `asn1:"optional,explicit,default:0,tag:0"`
	SerialNumber           asn1.RawValue
	Signature              stdpkix.AlgorithmIdentifier
	Issuer                 asn1.RawValue
	Validity               struct{ NotBefore, NotAfter time.Time }
	Subject, PublicKeyInfo asn1.RawValue
	IssuerUniqueID         asn1.BitString      `asn1:"optional,tag:1"`
	SubjectUniqueID        asn1.BitString      `asn1:"optional,tag:2"`
	Extensions             []stdpkix.Extension `asn1:"optional,omitempty,explicit,tag:3"`
}

// reencodeTBS returns the DER encodings of poisonedTBS without its poison extension. signer may be nil.
func reencodeTBS(poisonedTBS []byte, signer *ctx509.Certificate) (encodings [][]byte) {
	reencoded, err := ctx509.BuildPrecertTBS(poisonedTBS, signer)
	if err != nil {
		return nil // A log that re-encodes has refused poisonedTBS.
	}
	encodings = append(encodings, reencoded)
	var decoded tbsCertificate
	if _, err := asn1.Unmarshal(reencoded, &decoded); err == nil {
		if reencoded, err = asn1.Marshal(decoded); err == nil {
			encodings = append(encodings, reencoded)
		}
	}
	return encodings
}

// convertSigningCertificate returns the fields of c that ctx509.BuildPrecertTBS reads.
func (c *Certificate) convertSigningCertificate() *ctx509.Certificate {
	signer := &ctx509.Certificate{RawIssuer: c.Issuer, ExtKeyUsage: []ctx509.ExtKeyUsage{ctx509.ExtKeyUsageCertificateTransparency}}
	for e, ok := c.readExtension(0); ok; e, ok = c.readExtension(e.end) {
		if OID(e.id) == oidAuthorityKeyID {
			signer.Extensions = append(signer.Extensions, pkix.Extension{Id: ctx509.OIDExtensionAuthorityKeyId, Value: e.value})
		}
	}
	return signer
}

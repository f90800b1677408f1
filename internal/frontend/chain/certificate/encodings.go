package certificate

import (
	"bytes"
	"slices"

	ctx509 "github.com/google/certificate-transparency-go/x509"
	"github.com/google/certificate-transparency-go/x509/pkix"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// ListTBSEncodings returns the distinct TBSCertificates that a log may have derived from the
// precertificate c. tilelog preserves the bytes, Sunlight and Trillian re-encode them as DER,
// and TesseraCT also omits an empty list of extensions.
//
// issuer is the certificate that signed c, or nil if it is unknown. If it is a precertificate
// signing certificate, every result names the issuer of that certificate (RFC 6962, section 3.2),
// and the list may be empty. Otherwise, the first result is that of RemovePoison.
func (c *Certificate) ListTBSEncodings(issuer *Certificate) (encodings [][]byte) {
	var signer *ctx509.Certificate
	if issuer != nil && issuer.HasExtendedKeyUsage(UsagePrecertificateSigning) {
		signer = issuer.convertSigningCertificate()
	} else {
		encodings = append(encodings, c.RemovePoison())
	}
	reencoded, err := ctx509.BuildPrecertTBS(c.tbs, signer)
	if err != nil {
		return encodings // A log that re-encodes has refused c.
	}
	encodings = append(encodings, reencoded)
	if parsed := (&Certificate{tbs: reencoded}); parsed.parseTBS() == nil && len(parsed.extensions) == 0 {
		var builder cryptobyte.Builder
		builder.AddASN1(asn1.SEQUENCE, func(tbs *cryptobyte.Builder) { tbs.AddBytes(parsed.tbsFields) })
		encodings = append(encodings, builder.BytesOrPanic())
	}
	return slices.CompactFunc(encodings, bytes.Equal)
}

// convertSigningCertificate returns the fields of c that ctx509.BuildPrecertTBS reads.
func (c *Certificate) convertSigningCertificate() *ctx509.Certificate {
	const oidAuthorityKeyID OID = "\x55\x1d\x23" // 2.5.29.35
	signer := &ctx509.Certificate{RawIssuer: c.Issuer, ExtKeyUsage: []ctx509.ExtKeyUsage{ctx509.ExtKeyUsageCertificateTransparency}}
	for e, ok := c.readExtension(0); ok; e, ok = c.readExtension(e.end) {
		if OID(e.id) == oidAuthorityKeyID {
			signer.Extensions = append(signer.Extensions, pkix.Extension{Id: ctx509.OIDExtensionAuthorityKeyId, Value: e.value})
		}
	}
	return signer
}

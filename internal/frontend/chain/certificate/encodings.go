package certificate

import (
	"bytes"
	"slices"

	ctasn1 "github.com/google/certificate-transparency-go/asn1"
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
	return slices.CompactFunc(append(encodings, reencodeTBS(c.tbs, signer)...), bytes.Equal)
}

// ListLenientTBSEncodings returns the TBSCertificates that a log which re-encodes may have derived from the
// precertificate der, signed by issuerDER, which may be nil. Like the parsers of such logs, and unlike Parse,
// it ignores trailing elements in a SEQUENCE.
func ListLenientTBSEncodings(der, issuerDER []byte) [][]byte {
	var precertificate struct {
		TBS       ctasn1.RawValue
		Algorithm pkix.AlgorithmIdentifier
		Signature ctasn1.BitString
	}
	if rest, err := ctasn1.Unmarshal(der, &precertificate); err != nil || len(rest) > 0 {
		return nil
	}
	signer, _ := ctx509.ParseCertificate(issuerDER) // Only a fatal error returns nil.
	if signer != nil && !slices.Contains(signer.ExtKeyUsage, ctx509.ExtKeyUsageCertificateTransparency) {
		signer = nil
	}
	return reencodeTBS(precertificate.TBS.FullBytes, signer)
}

// reencodeTBS returns the DER encodings of poisonedTBS without its poison extension. signer may be nil.
func reencodeTBS(poisonedTBS []byte, signer *ctx509.Certificate) (encodings [][]byte) {
	reencoded, err := ctx509.BuildPrecertTBS(poisonedTBS, signer)
	if err != nil {
		return nil // A log that re-encodes has refused poisonedTBS.
	}
	encodings = append(encodings, reencoded)
	if parsed := (&Certificate{tbs: reencoded}); parsed.parseTBS() == nil && len(parsed.extensions) == 0 {
		var builder cryptobyte.Builder
		builder.AddASN1(asn1.SEQUENCE, func(tbs *cryptobyte.Builder) { tbs.AddBytes(parsed.tbsFields) })
		encodings = append(encodings, builder.BytesOrPanic())
	}
	return encodings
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

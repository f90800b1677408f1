// Package certificate reads the parts of an X.509 certificate that a log needs.
//
// A log must record what CAs have signed, mistakes included, so unlike
// crypto/x509 it does not interpret serial numbers, names or unused extensions.
// It is strict about the bytes outside the signature, which anyone could
// re-encode to multiply entries.
package certificate

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

var (
	tagVersion         = asn1.Tag(0).ContextSpecific().Constructed()
	tagIssuerUniqueID  = asn1.Tag(1).ContextSpecific()
	tagSubjectUniqueID = asn1.Tag(2).ContextSpecific()
	tagExtensions      = asn1.Tag(3).ContextSpecific().Constructed()
)

// Certificate is a view of a DER certificate. Every slice aliases DER.
type Certificate struct {
	DER []byte
	// Issuer, Subject and PublicKeyInfo are complete DER elements.
	Issuer, Subject, PublicKeyInfo cryptobyte.String
	NotBefore, NotAfter            time.Time

	// tbs is the TBSCertificate element, tbsFields its content before the
	// extensions, and extensions the content of the Extensions sequence.
	tbs, tbsFields, extensions cryptobyte.String
	// These are the contents of their elements.
	innerAlgorithm, outerAlgorithm, signatureBits cryptobyte.String
	// poison is the last of poisonCount poison extensions.
	poison      extension
	poisonCount int

	isLenient bool
	// These follow the Extensions sequence within its tag, and that tag. They are empty unless isLenient.
	extensionsTrailer, tbsTrailer cryptobyte.String
}

// Parse checks the structure of der. It accepts any key and signature algorithm.
func Parse(der []byte) (*Certificate, error) { return parseCertificate(der, false) }

// ParseLenient is like Parse, but ignores the trailing elements of every structure, as the parsers of other
// logs do. It is for entries that such a log has accepted, and must not decide whether to log one.
func ParseLenient(der []byte) (*Certificate, error) { return parseCertificate(der, true) }

// HasSameTBS reports whether c and other differ at most outside the signed bytes.
func (c *Certificate) HasSameTBS(other *Certificate) bool { return bytes.Equal(c.tbs, other.tbs) }

func (c *Certificate) acceptsTrailer(trailer cryptobyte.String) bool {
	return c.isLenient || trailer.Empty()
}

func parseCertificate(der []byte, isLenient bool) (*Certificate, error) {
	c := &Certificate{DER: der, isLenient: isLenient}
	input := cryptobyte.String(der)
	var content cryptobyte.String
	if !input.ReadASN1(&content, asn1.SEQUENCE) {
		return nil, errors.New("not a complete DER sequence")
	}
	if !input.Empty() {
		return nil, fmt.Errorf("%d trailing bytes after the certificate", len(input))
	}
	if !content.ReadASN1Element(&c.tbs, asn1.SEQUENCE) || !content.ReadASN1(&c.outerAlgorithm, asn1.SEQUENCE) ||
		!content.ReadASN1(&c.signatureBits, asn1.BIT_STRING) {
		return nil, errors.New("expected tbsCertificate, signatureAlgorithm and signatureValue in DER")
	}
	if !c.acceptsTrailer(content) {
		return nil, fmt.Errorf("%d trailing bytes after signatureValue", len(content))
	}
	if err := c.parseTBS(); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Certificate) parseTBS() error {
	var content, validity cryptobyte.String
	element := c.tbs
	element.ReadASN1(&content, asn1.SEQUENCE)
	input := content
	switch {
	case !input.SkipOptionalASN1(tagVersion) || !input.SkipASN1(asn1.INTEGER):
		return errors.New("malformed version or serialNumber")
	case !input.ReadASN1(&c.innerAlgorithm, asn1.SEQUENCE):
		return errors.New("malformed signature algorithm in tbsCertificate")
	case !input.ReadASN1Element(&c.Issuer, asn1.SEQUENCE):
		return errors.New("malformed issuer")
	case !input.ReadASN1(&validity, asn1.SEQUENCE) || !readTime(&validity, &c.NotBefore) ||
		!readTime(&validity, &c.NotAfter) || !c.acceptsTrailer(validity):
		return errors.New("malformed validity")
	case !input.ReadASN1Element(&c.Subject, asn1.SEQUENCE):
		return errors.New("malformed subject")
	case !input.ReadASN1Element(&c.PublicKeyInfo, asn1.SEQUENCE):
		return errors.New("malformed subjectPublicKeyInfo")
	case !input.SkipOptionalASN1(tagIssuerUniqueID) || !input.SkipOptionalASN1(tagSubjectUniqueID):
		return errors.New("malformed unique identifier")
	}
	c.tbsFields = content[:len(content)-len(input)]
	if input.Empty() || c.isLenient && !input.PeekASN1Tag(tagExtensions) {
		return nil
	}
	var tagged cryptobyte.String
	if !input.ReadASN1(&tagged, tagExtensions) || !tagged.ReadASN1(&c.extensions, asn1.SEQUENCE) ||
		!c.acceptsTrailer(tagged) || !c.acceptsTrailer(input) {
		return errors.New("malformed extensions or trailing bytes in tbsCertificate")
	}
	c.extensionsTrailer, c.tbsTrailer = tagged, input
	return c.scanExtensions()
}

func readTime(input *cryptobyte.String, output *time.Time) bool {
	if input.PeekASN1Tag(asn1.UTCTime) {
		return input.ReadASN1UTCTime(output)
	}
	return input.ReadASN1GeneralizedTime(output)
}

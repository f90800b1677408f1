package certificate

import (
	"bytes"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// IsCanonicalPrecertificate reports whether every re-encoding of c preserves its bytes, so that
// ListTBSEncodings(nil) has one element. It allocates nothing. It reports false for
// some forms that would be preserved too, such as unique identifiers.
func (c *Certificate) IsCanonicalPrecertificate() bool {
	const version3 = "\xa0\x03\x02\x01\x02"
	fields, isVersion3 := bytes.CutPrefix(c.tbsFields, []byte(version3))
	input := cryptobyte.String(fields)
	var serialNumber, validity cryptobyte.String
	// The names and the key are copied as they are.
	return isVersion3 && input.ReadASN1(&serialNumber, asn1.INTEGER) && isMinimalInteger(serialNumber) &&
		input.SkipASN1(asn1.SEQUENCE) && isCanonicalAlgorithm(c.innerAlgorithm) && input.SkipASN1(asn1.SEQUENCE) &&
		input.ReadASN1(&validity, asn1.SEQUENCE) && skipCanonicalTime(&validity) && skipCanonicalTime(&validity) && validity.Empty() &&
		input.SkipASN1(asn1.SEQUENCE) && input.SkipASN1(asn1.SEQUENCE) && input.Empty() && c.hasCanonicalExtensions()
}

func isMinimalInteger(content []byte) bool {
	return len(content) == 1 || len(content) > 1 && (content[0] != 0 || content[1] >= 0x80) && (content[0] != 0xff || content[1] < 0x80)
}

// isMinimalOID reports whether no arc has a leading zero digit.
func isMinimalOID(content []byte) bool {
	const continuation = 0x80
	for i, digit := range content {
		if digit == continuation && (i == 0 || content[i-1] < continuation) {
			return false
		}
	}
	return true
}

// isCanonicalAlgorithm takes the content of an AlgorithmIdentifier.
func isCanonicalAlgorithm(input cryptobyte.String) bool {
	var id, parameters cryptobyte.String
	var tag asn1.Tag
	return input.ReadASN1(&id, asn1.OBJECT_IDENTIFIER) && isMinimalOID(id) &&
		(input.Empty() || input.ReadAnyASN1(&parameters, &tag) && tag != 0 && input.Empty())
}

// skipCanonicalTime requires the form of RFC 5280, section 4.1.2.5.
func skipCanonicalTime(input *cryptobyte.String) bool {
	var text cryptobyte.String
	var tag asn1.Tag
	if !input.ReadAnyASN1(&text, &tag) || !bytes.HasSuffix(text, []byte("Z")) {
		return false
	}
	if tag == asn1.UTCTime {
		return len(text) == len("YYMMDDHHMMSSZ")
	}
	return len(text) == len("YYYYMMDDHHMMSSZ") && string(text) >= "2050"
}

// hasCanonicalExtensions requires an extension besides the poison, because some logs drop an empty list.
func (c *Certificate) hasCanonicalExtensions() bool {
	extensionCount := 0
	for input := c.extensions; !input.Empty(); extensionCount++ {
		var content, id cryptobyte.String
		if !input.ReadASN1(&content, asn1.SEQUENCE) || !content.ReadASN1(&id, asn1.OBJECT_IDENTIFIER) || !isMinimalOID(id) {
			return false
		}
		const critical = "\x01\x01\xff"
		if content = bytes.TrimPrefix(content, []byte(critical)); !content.SkipASN1(asn1.OCTET_STRING) || !content.Empty() {
			return false
		}
	}
	return extensionCount > 1 && c.extensionsTrailer.Empty() && c.tbsTrailer.Empty()
}

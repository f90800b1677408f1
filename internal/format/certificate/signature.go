package certificate

import (
	"bytes"
	"crypto"
	_ "crypto/sha1" // Browsers' monitoring chains have used SHA-1.
	_ "crypto/sha512"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"navarretrust.example/tilelog/internal/base/sigverify"
)

// ErrUnsupported marks an algorithm or key size that a log must not accept.
var ErrUnsupported = errors.New("unsupported")

type scheme uint8

const (
	schemePKCS1 scheme = iota
	schemePSS
	schemeECDSA
)

type algorithm struct {
	scheme scheme
	hash   crypto.Hash
}

const (
	arcPKCS1 OID = "\x2a\x86\x48\x86\xf7\x0d\x01\x01" // 1.2.840.113549.1.1
	arcX962  OID = "\x2a\x86\x48\xce\x3d"             // 1.2.840.10045
	arcSHA2  OID = "\x60\x86\x48\x01\x65\x03\x04\x02" // 2.16.840.1.101.3.4.2
	arcOIW   OID = "\x2b\x0e\x03\x02"                 // 1.3.14.3.2

	arcNISTSignatures OID = "\x60\x86\x48\x01\x65\x03\x04\x03" // 2.16.840.1.101.3.4.3

	oidMGF1 = arcPKCS1 + "\x08"
	oidPSS  = arcPKCS1 + "\x0a"
)

var signatureAlgorithms = map[OID]algorithm{
	arcOIW + "\x1d":          {schemePKCS1, crypto.SHA1},
	arcPKCS1 + "\x05":        {schemePKCS1, crypto.SHA1},
	arcPKCS1 + "\x0e":        {schemePKCS1, crypto.SHA224},
	arcPKCS1 + "\x0b":        {schemePKCS1, crypto.SHA256},
	arcPKCS1 + "\x0c":        {schemePKCS1, crypto.SHA384},
	arcPKCS1 + "\x0d":        {schemePKCS1, crypto.SHA512},
	oidPSS:                   {scheme: schemePSS},
	arcX962 + "\x04\x01":     {schemeECDSA, crypto.SHA1},
	arcX962 + "\x04\x03\x01": {schemeECDSA, crypto.SHA224},
	arcX962 + "\x04\x03\x02": {schemeECDSA, crypto.SHA256},
	arcX962 + "\x04\x03\x03": {schemeECDSA, crypto.SHA384},
	arcX962 + "\x04\x03\x04": {schemeECDSA, crypto.SHA512},
}

var hashAlgorithms = map[OID]crypto.Hash{
	arcOIW + "\x1a":  crypto.SHA1,
	arcSHA2 + "\x04": crypto.SHA224,
	arcSHA2 + "\x01": crypto.SHA256,
	arcSHA2 + "\x02": crypto.SHA384,
	arcSHA2 + "\x03": crypto.SHA512,
}

// Signature is an unverified RSA or ECDSA signature with the bytes it covers.
type Signature struct {
	algorithm
	message, value []byte
	// pss applies to schemePSS.
	pss sigverify.PSSParameters
}

// ParseSignature checks the signature's algorithm and encoding.
func (c *Certificate) ParseSignature() (Signature, error) {
	if !bytes.Equal(c.innerAlgorithm, c.outerAlgorithm) {
		return Signature{}, c.describeAlgorithmMismatch()
	}
	if len(c.signatureBits) == 0 || c.signatureBits[0] != 0 {
		return Signature{}, errors.New("signatureValue is empty or has padding bits")
	}
	var id cryptobyte.String
	parameters := c.innerAlgorithm
	if !parameters.ReadASN1(&id, asn1.OBJECT_IDENTIFIER) {
		return Signature{}, errors.New("malformed signature algorithm")
	}
	parsed, found := signatureAlgorithms[OID(id)]
	if !found {
		return Signature{}, fmt.Errorf("%w signature algorithm %s, expected RSA or ECDSA with SHA-1 or SHA-2", ErrUnsupported, formatOID(id))
	}
	var pss sigverify.PSSParameters
	if parsed.scheme == schemePSS {
		if parsed.hash, pss = parsePSSParameters(parameters); parsed.hash == 0 {
			return Signature{}, fmt.Errorf("%w RSA-PSS parameters, expected SHA-1 or SHA-2, MGF1 with one of those, a salt length from 0 to %d and trailer field 1", ErrUnsupported, maxRSABits/8)
		}
	}
	return Signature{algorithm: parsed, message: c.tbs, value: c.signatureBits[1:], pss: pss}, nil
}

func (c *Certificate) describeAlgorithmMismatch() error {
	inner, outer := readAlgorithmID(c.innerAlgorithm), readAlgorithmID(c.outerAlgorithm)
	if inner != outer {
		return fmt.Errorf("inner and outer signature algorithms differ: %s and %s", formatOID([]byte(inner)), formatOID([]byte(outer)))
	}
	return fmt.Errorf("inner and outer signature algorithms are both %s, but differ in the encoding of their parameters", formatOID([]byte(inner)))
}

// readAlgorithmID returns an empty OID if the content of an AlgorithmIdentifier is malformed.
func readAlgorithmID(identifier cryptobyte.String) OID {
	var id cryptobyte.String
	if !identifier.ReadASN1(&id, asn1.OBJECT_IDENTIFIER) {
		return ""
	}
	return OID(id)
}

// CheckSignatureScheme fails unless the signature is labeled RSA or ECDSA. It is for a root, whose
// signature is never verified, so unlike ParseSignature it accepts hashes such as MD5 and SHA-3.
func (c *Certificate) CheckSignatureScheme() error {
	for _, id := range []OID{readAlgorithmID(c.innerAlgorithm), readAlgorithmID(c.outerAlgorithm)} {
		if !id.isRSAOrECDSA() {
			return fmt.Errorf("%w signature algorithm %s, expected RSA or ECDSA", ErrUnsupported, formatOID([]byte(id)))
		}
	}
	return nil
}

func (id OID) isRSAOrECDSA() bool {
	const oidOIWMD5WithRSA, firstSHA3, lastSHA3 = arcOIW + "\x03", arcNISTSignatures + "\x09", arcNISTSignatures + "\x10"
	_, isVerifiable := signatureAlgorithms[id]
	return isVerifiable || strings.HasPrefix(string(id), string(arcPKCS1)) || id == oidOIWMD5WithRSA ||
		len(id) == len(firstSHA3) && firstSHA3 <= id && id <= lastSHA3
}

// parsePSSParameters returns the content of RSASSA-PSS-params (RFC 4055, section 3.1). The hash
// is zero unless the parameters are valid and their mask function is MGF1.
func parsePSSParameters(input cryptobyte.String) (crypto.Hash, sigverify.PSSParameters) {
	const defaultSaltLength, requiredTrailerField = 20, 1
	getTag := func(number asn1.Tag) asn1.Tag { return number.ContextSpecific().Constructed() }
	var parameters, hashField, maskField, maskFunction, id cryptobyte.String
	var hasHash, hasMask bool
	var saltLength, trailerField int
	if !input.ReadASN1(&parameters, asn1.SEQUENCE) ||
		!parameters.ReadOptionalASN1(&hashField, &hasHash, getTag(0)) ||
		!parameters.ReadOptionalASN1(&maskField, &hasMask, getTag(1)) ||
		!parameters.ReadOptionalASN1Integer(&saltLength, getTag(2), defaultSaltLength) ||
		!parameters.ReadOptionalASN1Integer(&trailerField, getTag(3), requiredTrailerField) ||
		!parameters.Empty() || saltLength < 0 || saltLength > maxRSABits/8 || trailerField != requiredTrailerField {
		return 0, sigverify.PSSParameters{}
	}
	hash, maskHash := crypto.SHA1, crypto.SHA1
	if hasHash {
		hash = parseHashAlgorithm(hashField)
	}
	if hasMask {
		if !maskField.ReadASN1(&maskFunction, asn1.SEQUENCE) || !maskFunction.ReadASN1(&id, asn1.OBJECT_IDENTIFIER) || OID(id) != oidMGF1 {
			return 0, sigverify.PSSParameters{}
		}
		maskHash = parseHashAlgorithm(maskFunction)
	}
	if maskHash == 0 {
		return 0, sigverify.PSSParameters{}
	}
	return hash, sigverify.PSSParameters{MaskHash: maskHash, SaltLength: saltLength}
}

// parseHashAlgorithm returns zero unless input is an AlgorithmIdentifier in hashAlgorithms.
func parseHashAlgorithm(input cryptobyte.String) crypto.Hash {
	var identifier, id cryptobyte.String
	if !input.ReadASN1(&identifier, asn1.SEQUENCE) || !identifier.ReadASN1(&id, asn1.OBJECT_IDENTIFIER) {
		return 0
	}
	return hashAlgorithms[OID(id)]
}

package certificate

import (
	"crypto/elliptic"
	"crypto/sha256"
	"math/big"
	"slices"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

const arcSECG OID = "\x2b\x81\x04\x00" // 1.3.132.0

// curvesByLength maps the byte length of a coordinate to its curve.
var curvesByLength = map[int]struct {
	curve elliptic.Curve
	id    OID
}{
	28: {elliptic.P224(), arcSECG + "\x21"},
	32: {elliptic.P256(), arcX962 + "\x03\x01\x07"},
	48: {elliptic.P384(), arcSECG + "\x22"},
	66: {elliptic.P521(), arcSECG + "\x23"},
}

// ListKeyHashes hashes each standard encoding of the subject's key, and the certificate's
// own encoding. The first hash is the same for all certificates with that key.
func (c *Certificate) ListKeyHashes() []KeyHash {
	isRSA, key, _ := c.readKey() // After an error, key is empty and has no encoding.
	if isRSA {
		return append(hashRSAEncodings(key), c.HashKey())
	}
	return append(hashECEncodings(key), c.HashKey())
}

func hashRSAEncodings(key cryptobyte.String) []KeyHash {
	var fields, modulus, exponent cryptobyte.String
	if !key.ReadASN1(&fields, asn1.SEQUENCE) || !fields.ReadASN1(&modulus, asn1.INTEGER) || !fields.ReadASN1(&exponent, asn1.INTEGER) {
		return nil
	}
	var builder cryptobyte.Builder
	builder.AddASN1BigInt(new(big.Int).SetBytes(modulus))
	builder.AddASN1BigInt(new(big.Int).SetBytes(exponent))
	minimal := encodeElement(asn1.SEQUENCE, builder.BytesOrPanic())
	return []KeyHash{hashKeyInfo(oidRSAKey, encodeElement(asn1.NULL), minimal), hashKeyInfo(oidRSAKey, nil, minimal), hashKeyInfo(oidPSS, nil, minimal)}
}

// hashECEncodings infers the curve from the point's length, which also covers explicit curve parameters.
func hashECEncodings(point []byte) []KeyHash {
	// These are the first bytes of SEC 1, section 2.3.3. A hybrid point has the coordinates of an uncompressed one.
	const formCompressed, formUncompressed = 2, 4
	if len(point) == 0 {
		return nil
	}
	coordinates, isCompressed := point[1:], point[0]&^1 == formCompressed
	if isCompressed {
		coordinates = slices.Repeat(coordinates, 2)
	}
	length := len(coordinates) / 2
	named, found := curvesByLength[length]
	if !found {
		return nil
	}
	if isCompressed {
		_, y := elliptic.UnmarshalCompressed(named.curve, point)
		if y == nil {
			return nil
		}
		y.FillBytes(coordinates[length:])
	}
	parameters := encodeElement(asn1.OBJECT_IDENTIFIER, []byte(named.id))
	return []KeyHash{
		hashKeyInfo(oidECKey, parameters, append([]byte{formUncompressed}, coordinates...)),
		hashKeyInfo(oidECKey, parameters, append([]byte{formCompressed | coordinates[len(coordinates)-1]&1}, coordinates[:length]...)),
	}
}

func hashKeyInfo(algorithm OID, parameters, key []byte) KeyHash {
	identifier := encodeElement(asn1.SEQUENCE, encodeElement(asn1.OBJECT_IDENTIFIER, []byte(algorithm)), parameters)
	return sha256.Sum256(encodeElement(asn1.SEQUENCE, identifier, encodeElement(asn1.BIT_STRING, []byte{0}, key)))
}

func encodeElement(tag asn1.Tag, contents ...[]byte) []byte {
	var builder cryptobyte.Builder
	builder.AddASN1(tag, func(element *cryptobyte.Builder) { element.AddBytes(slices.Concat(contents...)) })
	return builder.BytesOrPanic()
}

package certificate_test

import (
	"encoding/asn1"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func encodeElement(tag byte, contents ...[]byte) []byte {
	element := testutil.Must(asn1.Marshal(slices.Concat(contents...)))
	element[0] = tag
	return element
}

func encodeSequence(contents ...[]byte) []byte { return encodeElement(0x30, contents...) }

func encodeExtension(id, critical string, value []byte) []byte {
	return encodeSequence(encodeElement(0x06, []byte(id)), []byte(critical), encodeElement(0x04, value))
}

// encodeTBS omits the extensions field if extensions is nil.
func encodeTBS(issuer string, notAfter []byte, extensions ...[]byte) []byte {
	algorithm := encodeSequence([]byte("\x06\x03\x2b\x65\x70"))
	fields := [][]byte{[]byte("\xa0\x03\x02\x01\x02\x02\x01\x07"), algorithm, encodeSequence([]byte(issuer)), encodeSequence(notAfter, notAfter),
		encodeSequence(), encodeSequence(algorithm, encodeElement(0x03, make([]byte, 33)))}
	if extensions != nil {
		fields = append(fields, encodeElement(0xa3, encodeSequence(extensions...)))
	}
	return encodeSequence(fields...)
}

func parseUnsigned(tbs []byte) *certificate.Certificate {
	return testutil.Must(certificate.Parse(encodeSequence(tbs, encodeSequence(), encodeElement(0x03, []byte{0}))))
}

func TestListTBSEncodings(t *testing.T) {
	utcTime, generalizedTime := encodeElement(0x17, []byte("270301000000Z")), encodeElement(0x18, []byte("20270301000000Z"))
	poison := encodeExtension("\x2b\x06\x01\x04\x01\xd6\x79\x02\x04\x03", "\x01\x01\xff", []byte("\x05\x00"))
	names, explicitNames := encodeExtension("\x55\x1d\x11", "", nil), encodeExtension("\x55\x1d\x11", "\x01\x01\x00", nil)
	signerKeyID, caKeyID := encodeExtension("\x55\x1d\x23", "", []byte("signer")), encodeExtension("\x55\x1d\x23", "", []byte("ca"))
	usage := encodeExtension("\x55\x1d\x25", "", encodeSequence(encodeElement(0x06, []byte(certificate.UsagePrecertificateSigning))))
	canonical := encodeTBS("ca", utcTime, names)
	for name, test := range map[string]struct {
		tbs      []byte
		issuer   *certificate.Certificate
		expected [][]byte
	}{
		"canonical":               {encodeTBS("ca", utcTime, poison, names), nil, [][]byte{canonical}},
		"ordinary issuer":         {encodeTBS("ca", utcTime, poison, names), parseUnsigned(encodeTBS("root", utcTime, caKeyID)), [][]byte{canonical}},
		"explicit critical=FALSE": {encodeTBS("ca", utcTime, explicitNames, poison), nil, [][]byte{encodeTBS("ca", utcTime, explicitNames), canonical}},
		"GeneralizedTime":         {encodeTBS("ca", generalizedTime, names, poison), nil, [][]byte{encodeTBS("ca", generalizedTime, names), canonical}},
		"only poison":             {encodeTBS("ca", utcTime, poison), nil, [][]byte{encodeTBS("ca", utcTime, []byte{}), encodeTBS("ca", utcTime)}},
		"signing certificate": {encodeTBS("signer", utcTime, signerKeyID, poison, names), parseUnsigned(encodeTBS("ca", utcTime, usage, caKeyID)),
			[][]byte{encodeTBS("ca", utcTime, caKeyID, names)}},
		"signing certificate without key ID": {encodeTBS("signer", utcTime, signerKeyID, poison, names), parseUnsigned(encodeTBS("ca", utcTime, usage)), [][]byte{canonical}},
	} {
		require.Equal(t, test.expected, parseUnsigned(test.tbs).ListTBSEncodings(test.issuer), name)
	}
}

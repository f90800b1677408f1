package certificate

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
)

// maxFormattedLength bounds the work of describing a submitted name or OID.
const maxFormattedLength = 512

// DecodeName returns the text of a DER name, which does not depend on its ASN.1 string types.
// ok is false if the name is malformed or too long to describe.
func DecodeName(name []byte) (text string, ok bool) {
	var sequence pkix.RDNSequence
	if len(name) > maxFormattedLength {
		return "", false
	}
	if _, err := asn1.Unmarshal(name, &sequence); err != nil {
		return "", false
	}
	return sequence.String(), true
}

// FormatName returns a DER name as a quoted string of bounded length.
func FormatName(name []byte) string {
	if text, ok := DecodeName(name); ok {
		return fmt.Sprintf("%.200q", text)
	}
	return fmt.Sprintf("(name of %d bytes)", len(name))
}

func formatOID(content []byte) string {
	var oid x509.OID
	if len(content) > maxFormattedLength || oid.UnmarshalBinary(content) != nil {
		return "(malformed OID)"
	}
	return fmt.Sprintf("%.64s", oid)
}

package certificate

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
)

// maxFormattedLength bounds the work of describing a submitted name or OID.
const maxFormattedLength = 512

// FormatName returns a DER name as a quoted string of bounded length.
func FormatName(name []byte) string {
	var sequence pkix.RDNSequence
	if len(name) <= maxFormattedLength {
		if _, err := asn1.Unmarshal(name, &sequence); err == nil {
			return fmt.Sprintf("%.200q", sequence.String())
		}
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

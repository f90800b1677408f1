package staticlog

import (
	"bytes"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain/certificate"
)

// MatchesPrecertificate reports whether the precertificate of entry, which no leaf
// hash covers, is its logged TBSCertificate plus the poison extension.
func MatchesPrecertificate(entry ct.Entry) bool {
	parsed, err := certificate.Parse(entry.Precertificate)
	if err != nil {
		return false
	}
	hasPoison, err := parsed.CheckPoison()
	return err == nil && hasPoison && bytes.Equal(parsed.RemovePoison(), entry.Certificate)
}

package staticlog

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
)

const issuerCacheBytes = 16 << 20

// MatchesPrecertificate reports whether a log may have derived the logged TBSCertificate of entry from
// its precertificate, which no leaf hash covers. issuerDER is the first certificate of its chain, or nil.
func MatchesPrecertificate(entry ct.Entry, issuerDER []byte) bool {
	isLogged := func(tbs []byte) bool { return bytes.Equal(tbs, entry.Certificate) }
	parsed, err := certificate.ParseLenient(entry.Precertificate)
	if err != nil {
		return false
	}
	if hasPoison, _ := parsed.CheckPoison(); !hasPoison {
		return false
	}
	if isLogged(parsed.RemovePoison()) {
		return true
	}
	issuer, _ := certificate.ParseLenient(issuerDER) // A malformed issuer is no precertificate signing certificate.
	// Logs differ in which certificates they treat as such.
	return slices.ContainsFunc(parsed.ListTBSEncodings(nil), isLogged) || issuer != nil && slices.ContainsFunc(parsed.ListTBSEncodings(issuer), isLogged)
}

// PrecertificateChecker applies MatchesPrecertificate to the entries of one source. It is safe for concurrent use.
type PrecertificateChecker struct {
	source  Source
	issuers *cache.Cache[ct.Fingerprint, []byte]
}

// NewPrecertificateChecker performs no I/O.
func NewPrecertificateChecker(source Source) *PrecertificateChecker {
	return &PrecertificateChecker{source, cache.NewBytes[ct.Fingerprint](issuerCacheBytes)}
}

// CheckLeaves returns an *ObjectError that names tile, for the first of leaves whose precertificate does not match.
func (c *PrecertificateChecker) CheckLeaves(ctx context.Context, tile ct.Tile, leaves ...ct.Leaf) error {
	for _, leaf := range leaves {
		entry := leaf.Entry()
		if !entry.IsPrecertificate || MatchesPrecertificate(entry, nil) {
			continue
		}
		if len(entry.Chain) > 0 {
			issuer, err := c.issuers.Get(ctx, entry.Chain[0], func() ([]byte, error) { return c.source.ReadIssuer(ctx, entry.Chain[0]) })
			if err != nil {
				return err
			} else if MatchesPrecertificate(entry, issuer) {
				continue
			}
		}
		return &ObjectError{tile.Path(), fmt.Errorf("entry %d: pre_certificate does not match the logged TBSCertificate", leaf.Index())}
	}
	return nil
}

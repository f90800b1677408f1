package chain

import (
	"cmp"
	"time"

	"navarretrust.example/tilelog/internal/format/certificate"
)

// Policy holds one shard's requirements for leaf certificates.
type Policy struct {
	// NotAfter must be in [NotAfterStart, NotAfterEnd).
	NotAfterStart, NotAfterEnd time.Time
	// RejectExpired and RequireServerAuth save the storage of entries that
	// browsers do not need. They are off by default because root programs expect
	// advance notice of them; turn them on if the log's application declares
	// them. See journal/chain-validation.md.
	RejectExpired, RequireServerAuth bool
	// Now is the time with which RejectExpired compares. The default is the local clock's.
	Now time.Time
}

func (p Policy) checkLeaf(leaf *certificate.Certificate, isPrecertificate bool) error {
	hasPoison, err := leaf.CheckPoison()
	switch {
	case err != nil:
		return newError(ReasonInvalidPoison, 0, "%v", err)
	case hasPoison && !isPrecertificate:
		return newError(ReasonWrongEndpoint, 0, "has the poison extension; submit a precertificate to add-pre-chain")
	case !hasPoison && isPrecertificate:
		return newError(ReasonWrongEndpoint, 0, "lacks the poison extension of a precertificate; submit a certificate to add-chain")
	case leaf.NotAfter.Before(p.NotAfterStart) || !leaf.NotAfter.Before(p.NotAfterEnd):
		return newError(ReasonNotAfterOutOfRange, 0, "NotAfter %s is outside this shard's range [%s, %s)",
			formatTime(leaf.NotAfter), formatTime(p.NotAfterStart), formatTime(p.NotAfterEnd))
	case p.RejectExpired && cmp.Or(p.Now, time.Now()).Unix() > leaf.NotAfter.Unix():
		return newError(ReasonExpired, 0, "expired at %s", formatTime(leaf.NotAfter))
	case p.RequireServerAuth && !leaf.HasExtendedKeyUsage(certificate.UsageServerAuth):
		return newError(ReasonMissingServerAuth, 0, "lacks the serverAuth extended key usage")
	}
	return nil
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

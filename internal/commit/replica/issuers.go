package replica

import (
	"context"
	"fmt"

	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

// issuerList is a list of distinct issuers.
type issuerList struct {
	issuers  []ct.Issuer
	isListed map[ct.Fingerprint]bool
	// length is that of all certificates.
	length int
}

func (l *issuerList) add(issuer ct.Issuer) {
	if l.isListed == nil {
		l.isListed = map[ct.Fingerprint]bool{}
	}
	l.issuers, l.isListed[issuer.Fingerprint] = append(l.issuers, issuer), true
	l.length += len(issuer.DER)
}

func (l *issuerList) encode() (certificates [][]byte) {
	for _, issuer := range l.issuers {
		certificates = append(certificates, issuer.DER)
	}
	return certificates
}

// selectNewIssuers returns the certificates that the member lacks.
func (r *Replica) selectNewIssuers(certificates [][]byte) (selected issuerList, err error) {
	for _, der := range certificates {
		issuer := ct.NewIssuer(der)
		isStored, err := r.issuers.Contains(issuer.Fingerprint)
		if err != nil {
			return issuerList{}, err
		}
		if !isStored && !selected.isListed[issuer.Fingerprint] {
			selected.add(issuer)
		}
	}
	return selected, nil
}

// VerifyIssuers reads every stored issuer, and rebuilds the index if it lacks one. A lookup
// cannot tell a zeroed slot of the index from a free one.
func (r *Replica) VerifyIssuers(ctx context.Context) error {
	err := r.issuers.Verify(ctx.Err)
	if err != nil && ctx.Err() == nil {
		return r.reportDiskFault(err)
	}
	return err
}

// readReferencedIssuer returns an issuer of a stored entry, whose absence is therefore damage.
func (r *Replica) readReferencedIssuer(fingerprint ct.Fingerprint) ([]byte, error) {
	der, err := r.readIssuer(fingerprint)
	if der != nil || err != nil {
		return der, err
	}
	if err := r.VerifyIssuers(context.Background()); err != nil {
		return nil, err
	}
	if der, err = r.readIssuer(fingerprint); der == nil && err == nil {
		err = r.reportDiskFault(fmt.Errorf("%w: issuer %x of a stored entry is missing", wal.ErrCorrupt, fingerprint))
	}
	return der, err
}

// readIssuer returns the issuer's DER encoding, or nil if the member lacks it.
func (r *Replica) readIssuer(fingerprint ct.Fingerprint) ([]byte, error) {
	der, err := r.issuers.Read(fingerprint)
	if err != nil {
		return nil, r.reportDiskFault(err)
	}
	return der, nil
}

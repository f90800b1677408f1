package replica

import "navarretrust.example/tilelog/internal/format/ct"

// issuerList is a list of distinct issuers.
type issuerList struct {
	issuers  []ct.Issuer
	isListed map[ct.Fingerprint]bool
}

func (l *issuerList) add(issuer ct.Issuer) {
	if l.isListed == nil {
		l.isListed = map[ct.Fingerprint]bool{}
	}
	l.issuers, l.isListed[issuer.Fingerprint] = append(l.issuers, issuer), true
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

// readIssuer returns the issuer's DER encoding, or nil if the member lacks it.
func (r *Replica) readIssuer(fingerprint ct.Fingerprint) ([]byte, error) {
	der, err := r.issuers.Read(fingerprint)
	if err != nil {
		return nil, r.reportDiskFault(err)
	}
	return der, nil
}

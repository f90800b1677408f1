package replica

// ReadIssuerPage is issuerstore.Store.ReadPage. The member has the issuers of every entry below its published size.
func (r *Replica) ReadIssuerPage(offset int64, maxBytes int) (issuers [][]byte, next int64, isLast bool, err error) {
	if issuers, next, isLast, err = r.issuers.ReadPage(offset, maxBytes); err != nil {
		return nil, 0, false, r.reportDiskFault(err)
	}
	return issuers, next, isLast, nil
}

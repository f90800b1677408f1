package certificate

// ReencodeTBS is the slow path of ListTBSEncodings.
func (c *Certificate) ReencodeTBS() [][]byte { return reencodeTBS(c.tbs, nil) }

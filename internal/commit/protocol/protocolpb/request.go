// Package protocolpb defines the wire and stored formats of the commit protocol.
package protocolpb

// IsPublishedRead reports whether the request only reads what is published or a member's
// progress. The write-back of a signed checkpoint is part of such a read.
func (x *Request) IsPublishedRead() bool {
	switch x.GetOperation().(type) {
	case *Request_Query, *Request_WriteBackNote, *Request_ReadIssuerFingerprint, *Request_ReadSealed:
		return true
	case *Request_ReadKeys:
		return !x.GetReadKeys().GetIncludesUnpublished()
	default:
		return false
	}
}

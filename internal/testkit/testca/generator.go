package testca

import (
	"crypto/ecdsa"
	"crypto/elliptic"
)

// Generator issues leaves many times faster than Issuer.IssueLeaf, but their ECDSA signatures are not a function of the
// options. The zero value is ready for use by one goroutine.
type Generator struct {
	nonces map[elliptic.Curve]*nonceSequence
}

// IssueLeaf builds and signs one leaf. The signatures reveal an ECDSA key, so unless Create has marked
// the issuer's key as disposable, this is the same as issuer.IssueLeaf.
func (generator *Generator) IssueLeaf(issuer *Issuer, options LeafOptions) (Leaf, error) {
	if issuer.disposableScalar == nil {
		return issuer.IssueLeaf(options)
	}
	curve := issuer.signer.(*ecdsa.PrivateKey).Curve
	if generator.nonces[curve] == nil {
		nonces, err := newNonceSequence(curve)
		if err != nil {
			return Leaf{}, err
		}
		if generator.nonces == nil {
			generator.nonces = make(map[elliptic.Curve]*nonceSequence)
		}
		generator.nonces[curve] = nonces
	}
	return issuer.buildLeaf(options, func(digest []byte) ([]byte, error) {
		return generator.nonces[curve].signDigest(issuer.disposableScalar, digest)
	})
}

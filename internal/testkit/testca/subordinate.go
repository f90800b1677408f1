package testca

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"math/rand/v2"
)

// IssueSubordinate returns a new P-256 intermediate that issuer has signed.
// seed selects its key and name. If paddingBytes is positive, its certificate
// has an extension with that many random bytes.
func (issuer *Issuer) IssueSubordinate(seed [32]byte, paddingBytes int) (*Issuer, error) {
	random := rand.New(rand.NewChaCha8(seed))
	scalar := appendRandomBytes(nil, random, 32)
	scalar[0] = scalar[0]&0x3f | 0x40 // nonzero and below the group order
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
	if err != nil {
		return nil, err
	}
	template := newCATemplate(fmt.Sprintf("Load Test Subordinate %016x", random.Uint64()))
	template.SerialNumber = new(big.Int).SetBytes(appendRandomBytes(nil, random, 16))
	template.NotBefore, template.NotAfter = issuer.certificate.NotBefore, issuer.certificate.NotAfter
	template.ExtKeyUsage = issuer.certificate.ExtKeyUsage
	if paddingBytes > 0 {
		template.ExtraExtensions = []pkix.Extension{{Id: oidPadding, Value: appendRandomBytes(nil, random, paddingBytes)}}
	}
	// A nil random source selects deterministic ECDSA.
	der, err := x509.CreateCertificate(nil, template, issuer.certificate, key.Public(), issuer.signer)
	if err != nil {
		return nil, fmt.Errorf("sign subordinate with %s issuer: %w", issuer.KeyType, err)
	}
	return newIssuer(append([][]byte{der}, issuer.Chain...), key, P256)
}

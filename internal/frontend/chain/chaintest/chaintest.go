// Package chaintest builds certificates for tests, including invalid ones that
// crypto/x509 refuses to create, and reads real ones.
package chaintest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"math/big"
	"time"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// NotAfter is the default expiry of every certificate.
var NotAfter = time.Date(2025, time.March, 1, 0, 0, 0, 0, time.UTC)

// Common extensions.
var (
	IsCA   = pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 19}, Critical: true, Value: []byte{0x30, 3, 1, 1, 0xff}}
	Poison = pkix.Extension{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 11129, 2, 4, 3}, Critical: true, Value: asn1.NullBytes}
)

// TBS is a TBSCertificate.
type TBS struct {
	Version       int `asn1:"optional,explicit,default:0,tag:0"`
	SerialNumber  *big.Int
	Algorithm     pkix.AlgorithmIdentifier
	Issuer        asn1.RawValue
	Validity      struct{ NotBefore, NotAfter time.Time }
	Subject       asn1.RawValue
	PublicKeyInfo asn1.RawValue
	UniqueID      asn1.BitString   `asn1:"optional,tag:2"`
	Extensions    []pkix.Extension `asn1:"optional,explicit,tag:3"`
}

// Certificate is an issued certificate with its private key.
type Certificate struct {
	TBS
	Key crypto.Signer
	// SignerOptions must agree with Algorithm for the signature to be valid.
	SignerOptions crypto.SignerOpts
	DER           []byte
}

// Option modifies a certificate before it is signed.
type Option func(*Certificate)

// WithKey replaces the subject's random P-256 key.
func WithKey(key crypto.Signer) Option { return func(c *Certificate) { c.Key = key } }

// WithExtensions appends extensions.
func WithExtensions(extensions ...pkix.Extension) Option {
	return func(c *Certificate) { c.Extensions = append(c.Extensions, extensions...) }
}

// Issue creates a certificate without extensions; a nil issuer self-signs it.
func Issue(issuer *Certificate, commonName string, options ...Option) *Certificate {
	c := &Certificate{Key: testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), SignerOptions: crypto.SHA256}
	if issuer == nil {
		issuer = c
	}
	c.Version, c.SerialNumber = 2, testutil.Must(rand.Int(rand.Reader, big.NewInt(1<<62)))
	c.Subject.FullBytes = testutil.Must(asn1.Marshal(pkix.Name{CommonName: commonName}.ToRDNSequence()))
	c.Issuer = issuer.Subject
	c.Validity.NotBefore, c.Validity.NotAfter = NotAfter.AddDate(0, -3, 0), NotAfter
	for _, option := range options {
		option(c)
	}
	if c.PublicKeyInfo.FullBytes == nil {
		c.PublicKeyInfo.FullBytes = testutil.Must(x509.MarshalPKIXPublicKey(c.Key.Public()))
	}
	if c.Algorithm.Algorithm == nil {
		c.Algorithm.Algorithm = asn1.ObjectIdentifier{1, 2, 840, 10045, 4, 3, 2}
		if _, isRSA := issuer.Key.(*rsa.PrivateKey); isRSA {
			c.Algorithm = pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 1, 11}, Parameters: asn1.NullRawValue}
		}
	}
	tbs := testutil.Must(asn1.Marshal(c.TBS))
	signature := testutil.Must(crypto.SignMessage(issuer.Key, rand.Reader, tbs, c.SignerOptions))
	c.DER = testutil.Must(asn1.Marshal(Envelope{
		TBS:       asn1.RawValue{FullBytes: tbs},
		Algorithm: c.Algorithm,
		Signature: asn1.BitString{Bytes: signature, BitLength: 8 * len(signature)},
	}))
	return c
}

// IssueCA is Issue with basicConstraints that assert cA.
func IssueCA(issuer *Certificate, commonName string, options ...Option) *Certificate {
	return Issue(issuer, commonName, append([]Option{WithExtensions(IsCA)}, options...)...)
}

// Envelope is the outer structure of a certificate.
type Envelope struct {
	TBS       asn1.RawValue
	Algorithm pkix.AlgorithmIdentifier
	Signature asn1.BitString
	Trailing  int `asn1:"optional"`
}

// Reencode returns a copy whose envelope was modified after signing.
func (c *Certificate) Reencode(modify func(*Envelope)) *Certificate {
	var envelope Envelope
	testutil.Must(asn1.Unmarshal(append([]byte(nil), c.DER...), &envelope))
	modify(&envelope)
	return &Certificate{TBS: c.TBS, Key: c.Key, DER: testutil.Must(asn1.Marshal(envelope))}
}

// ListDER returns the encodings of certificates.
func ListDER(certificates ...*Certificate) (encodings [][]byte) {
	for _, c := range certificates {
		encodings = append(encodings, c.DER)
	}
	return encodings
}

// EncodePEM returns the certificates as PEM blocks.
func EncodePEM(certificates ...*Certificate) string {
	var text []byte
	for _, c := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.DER})...)
	}
	return string(text)
}

// DecodePEM returns the content of every PEM block.
func DecodePEM(text []byte) (blocks [][]byte) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block.Bytes)
	}
	return blocks
}

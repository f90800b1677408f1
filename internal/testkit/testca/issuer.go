package testca

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte/asn1"
)

// Issuer is an intermediate CA. It is safe for concurrent use.
type Issuer struct {
	KeyType KeyType
	// Chain holds the DER of the intermediate, then of each issuer up to the root.
	Chain [][]byte
	// KeyHash is the issuer_key_hash of this issuer's precertificate entries.
	KeyHash [sha256.Size]byte

	certificate *x509.Certificate
	signer      crypto.Signer
	hash        crypto.Hash
	template    template
	// disposableScalar is the private key of an ECDSA issuer with the extension oidDisposableKey, and otherwise nil.
	disposableScalar *big.Int
}

// LeafOptions determines a leaf: equal options give identical bytes.
type LeafOptions struct {
	// Seed selects the serial number, names and public key.
	Seed                [32]byte
	NotBefore, NotAfter time.Time
	Precertificate      bool
	// PaddingBytes, if positive, adds an extension with this many random bytes.
	PaddingBytes int
}

// Leaf is an issued certificate or precertificate.
type Leaf struct {
	DER []byte
	// LoggedTBS is a precertificate's TBSCertificate without the poison
	// extension. It is nil for a certificate.
	LoggedTBS []byte
}

func readIssuer(path string, keyType KeyType) (*Issuer, error) {
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, err
	}
	signer, ok := pair.PrivateKey.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("%s: key of type %T cannot sign", path, pair.PrivateKey)
	}
	if key, isRSA := signer.(*rsa.PrivateKey); isRSA {
		signer = newMultiPrimeSigner(key)
	}
	return newIssuer(pair.Certificate, signer, keyType)
}

func newIssuer(chain [][]byte, signer crypto.Signer, keyType KeyType) (*Issuer, error) {
	certificate, err := x509.ParseCertificate(chain[0])
	if err != nil {
		return nil, err
	}
	issuer := &Issuer{
		KeyType:     keyType,
		Chain:       chain,
		certificate: certificate,
		KeyHash:     sha256.Sum256(certificate.RawSubjectPublicKeyInfo),
		signer:      signer,
		hash:        crypto.SHA256,
		template:    newTemplate(certificate, keyType),
	}
	if keyType == P384 {
		issuer.hash = crypto.SHA384
	}
	isDisposable := slices.ContainsFunc(certificate.Extensions, func(extension pkix.Extension) bool { return extension.Id.Equal(oidDisposableKey) })
	if key, isECDSA := signer.(*ecdsa.PrivateKey); isECDSA && isDisposable {
		scalar, err := key.Bytes()
		if err != nil {
			return nil, err
		}
		issuer.disposableScalar = new(big.Int).SetBytes(scalar)
	}
	return issuer, nil
}

// IssueLeaf builds and signs one leaf.
func (issuer *Issuer) IssueLeaf(options LeafOptions) (Leaf, error) {
	// A nil random source selects deterministic ECDSA.
	return issuer.buildLeaf(options, func(digest []byte) ([]byte, error) { return issuer.signer.Sign(nil, digest, issuer.hash) })
}

func (issuer *Issuer) buildLeaf(options LeafOptions, signDigest func([]byte) ([]byte, error)) (Leaf, error) {
	tbs, loggedTBS := issuer.template.buildTBS(rand.New(rand.NewChaCha8(options.Seed)), options)
	digest := issuer.hash.New()
	digest.Write(tbs)
	signature, err := signDigest(digest.Sum(nil))
	if err != nil {
		return Leaf{}, fmt.Errorf("sign leaf with %s issuer: %w", issuer.KeyType, err)
	}
	der := encodeDER(asn1.SEQUENCE, tbs, issuer.template.algorithm, encodeBitString(signature))
	return Leaf{DER: der, LoggedTBS: loggedTBS}, nil
}

package certificate

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"navarretrust.example/tilelog/internal/base/sigverify"
)

const (
	oidRSAKey = arcPKCS1 + "\x01"
	oidECKey  = arcX962 + "\x02\x01"

	// crypto/rsa sets the minimum. The maximum bounds the cost of a verification.
	minRSABits = 1024
	maxRSABits = 8192
)

// KeyHash is the SHA-256 hash of a DER SubjectPublicKeyInfo.
type KeyHash [sha256.Size]byte

// HashKey hashes the certificate's SubjectPublicKeyInfo.
func (c *Certificate) HashKey() KeyHash { return sha256.Sum256(c.PublicKeyInfo) }

// CheckKeyAlgorithm fails unless the subject's key is labeled RSA or ECDSA. It
// does not parse the key.
func (c *Certificate) CheckKeyAlgorithm() error {
	_, _, err := c.readKey()
	return err
}

func (c *Certificate) readKey() (isRSA bool, key []byte, err error) {
	var content, identifier, id cryptobyte.String
	input := c.PublicKeyInfo
	if !input.ReadASN1(&content, asn1.SEQUENCE) || !content.ReadASN1(&identifier, asn1.SEQUENCE) ||
		!identifier.ReadASN1(&id, asn1.OBJECT_IDENTIFIER) || !content.ReadASN1BitStringAsBytes(&key) {
		return false, nil, errors.New("malformed subjectPublicKeyInfo")
	}
	isRSA = OID(id) == oidRSAKey || OID(id) == oidPSS
	if !isRSA && OID(id) != oidECKey {
		return false, nil, fmt.Errorf("%w public key algorithm %s, expected RSA or ECDSA", ErrUnsupported, formatOID(id))
	}
	return isRSA, key, nil
}

// PublicKey is an issuer's key. It is safe for concurrent use.
type PublicKey struct {
	// Exactly one field is set.
	rsa   *sigverify.RSAKey
	ecdsa *sigverify.ECDSAKey
}

// ParsePublicKey parses the subject's key for use in verification.
func (c *Certificate) ParsePublicKey() (*PublicKey, error) {
	isRSA, encoded, err := c.readKey()
	if err != nil {
		return nil, err
	}
	if !isRSA {
		parsed, err := x509.ParsePKIXPublicKey(c.PublicKeyInfo)
		key, ok := parsed.(*ecdsa.PublicKey)
		if err != nil || !ok {
			return nil, fmt.Errorf("%w ECDSA key: %w", ErrUnsupported, err)
		}
		prepared, err := sigverify.NewECDSAKey(key)
		if err != nil {
			return nil, err
		}
		return &PublicKey{ecdsa: prepared}, nil
	}
	// Unlike ParsePKIXPublicKey, this does not require NULL parameters.
	key, err := x509.ParsePKCS1PublicKey(encoded)
	if err != nil {
		return nil, fmt.Errorf("malformed RSA key: %w", err)
	}
	if bitCount := key.N.BitLen(); bitCount < minRSABits || bitCount > maxRSABits {
		return nil, fmt.Errorf("%w RSA key of %d bits, expected %d to %d", ErrUnsupported, bitCount, minRSABits, maxRSABits)
	}
	prepared, err := sigverify.NewRSAKey(key)
	if err != nil {
		return nil, err
	}
	return &PublicKey{rsa: prepared}, nil
}

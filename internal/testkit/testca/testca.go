// Package testca is a certificate authority for load tests. It issues unique
// certificates and precertificates with the size and entropy of real ones.
// Its keys are made for speed: anyone who has its certificates can compute them.
package testca

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/durable"
)

// KeyType is the key algorithm of an issuer.
type KeyType string

// The supported key types.
const (
	RSA2048 KeyType = "rsa2048"
	P256    KeyType = "p256"
	P384    KeyType = "p384"
)

const (
	// RootsFile is the name of the file that a log must trust.
	RootsFile = "roots.pem"
	// IssuersPerKeyType is the number of intermediates under each root.
	IssuersPerKeyType = 8
)

var keyTypes = []KeyType{RSA2048, P256, P384}

// CA is an opened test CA. It is safe for concurrent use.
type CA struct {
	// Issuers is indexed by IssuerIndex.
	Issuers []*Issuer
}

// IssuerIndex returns the index in CA.Issuers of the issuer with the given key
// type and rank, where 0 <= rank < IssuersPerKeyType.
func IssuerIndex(keyType KeyType, rank int) int {
	return slices.Index(keyTypes, keyType)*IssuersPerKeyType + rank
}

// Create writes directory/roots.pem and the issuers with their keys. A
// directory that already holds a test CA is checked and left unchanged.
func Create(directory string) error {
	rootsPath := filepath.Join(directory, RootsFile)
	if _, err := os.Stat(rootsPath); !errors.Is(err, fs.ErrNotExist) {
		_, err := Open(directory)
		return err
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	roots := make([][]byte, len(keyTypes))
	var group errgroup.Group
	for i, keyType := range keyTypes {
		group.Go(func() (err error) {
			roots[i], err = createHierarchy(directory, keyType)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("create test CA in %s: %w", directory, err)
	}
	// The roots are written last, so their presence implies a complete CA.
	return durable.WriteFile(rootsPath, slices.Concat(roots...))
}

// Open reads a directory that Create wrote.
func Open(directory string) (*CA, error) {
	ca := new(CA)
	for _, keyType := range keyTypes {
		for rank := range IssuersPerKeyType {
			issuer, err := readIssuer(issuerPath(directory, keyType, rank), keyType)
			if err != nil {
				return nil, fmt.Errorf("open test CA in %s: %w", directory, err)
			}
			ca.Issuers = append(ca.Issuers, issuer)
		}
	}
	return ca, nil
}

func issuerPath(directory string, keyType KeyType, rank int) string {
	return filepath.Join(directory, fmt.Sprintf("issuer-%s-%d.pem", keyType, rank+1))
}

// createHierarchy writes the issuers of one key type and returns their root as
// PEM. The root's key is discarded.
func createHierarchy(directory string, keyType KeyType) ([]byte, error) {
	rootKey, err := generateKey(keyType)
	if err != nil {
		return nil, err
	}
	root := newCATemplate(fmt.Sprintf("Load Test Root %s", keyType))
	rootDER, err := x509.CreateCertificate(rand.Reader, root, root, rootKey.Public(), rootKey)
	if err != nil {
		return nil, err
	}
	if root, err = x509.ParseCertificate(rootDER); err != nil {
		return nil, err
	}
	rootPEM := encodePEM("CERTIFICATE", rootDER)
	var group errgroup.Group
	for rank := range IssuersPerKeyType {
		group.Go(func() error {
			key, err := generateKey(keyType)
			if err != nil {
				return err
			}
			template := newCATemplate(fmt.Sprintf("Load Test Issuer %s %d", keyType, rank+1))
			template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
			template.MaxPathLen = 1 // for IssueSubordinate
			template.ExtraExtensions = []pkix.Extension{{Id: oidDisposableKey, Value: derNull}}
			issuerDER, err := x509.CreateCertificate(rand.Reader, template, root, key.Public(), rootKey)
			if err != nil {
				return err
			}
			keyDER, err := x509.MarshalPKCS8PrivateKey(key)
			if err != nil {
				return err
			}
			content := slices.Concat(encodePEM("CERTIFICATE", issuerDER), rootPEM, encodePEM("PRIVATE KEY", keyDER))
			return durable.WritePrivateFile(issuerPath(directory, keyType, rank), content)
		})
	}
	return rootPEM, group.Wait()
}

func newCATemplate(commonName string) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{Country: []string{"ZZ"}, Organization: []string{"tilelog"}, CommonName: commonName},
		NotBefore:             now.AddDate(-5, 0, 0),
		NotAfter:              now.AddDate(20, 0, 0),
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign | x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
		IsCA:                  true,
	}
}

func generateKey(keyType KeyType) (crypto.Signer, error) {
	switch keyType {
	case P256:
		return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	case P384:
		return ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	default:
		return generateWordPrimeKey(), nil
	}
}

func encodePEM(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}

package pemfile

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
)

// LabelCertificate is the label of an X.509 certificate.
const LabelCertificate = "CERTIFICATE"

// ParseCertificates returns the certificates of a TLS file, of which there is at least one. The file
// may also have keys, parameters and signing requests, which some tools store beside them.
func ParseCertificates(content []byte) ([]*x509.Certificate, error) {
	certificates, err := Parse(content, func(block Block) (*x509.Certificate, error) {
		switch {
		case block.Label == LabelCertificate:
			certificate, err := x509.ParseCertificate(block.DER)
			if err != nil {
				return nil, fmt.Errorf("PEM block is damaged: %w", err)
			}
			return certificate, nil
		case strings.HasSuffix(block.Label, " KEY"), strings.HasSuffix(block.Label, " PARAMETERS"), strings.HasSuffix(block.Label, " REQUEST"):
			return nil, nil
		default:
			return nil, fmt.Errorf("PEM block has the label %q, expected %s", block.Label, LabelCertificate)
		}
	})
	certificates = slices.DeleteFunc(certificates, func(certificate *x509.Certificate) bool { return certificate == nil })
	if err == nil && len(certificates) == 0 {
		return nil, fmt.Errorf("no PEM block has the label %s", LabelCertificate)
	}
	return certificates, err
}

// ParsePool returns the result of ParseCertificates as trusted roots.
func ParsePool(content []byte) (*x509.CertPool, error) {
	certificates, err := ParseCertificates(content)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool, nil
}

// File is the content of a file, with its path for error messages.
type File struct{ Path, Content string }

// ReadFile reads a file without parsing it.
func ReadFile(path string) (File, error) {
	content, err := os.ReadFile(path)
	return File{Path: path, Content: string(content)}, err
}

// encodeCanonically returns the blocks in the form of which encoding/pem, and so crypto/tls, skips none.
func (f File) encodeCanonically() ([]byte, error) {
	encodings, err := Parse([]byte(f.Content), func(block Block) ([]byte, error) {
		return pem.EncodeToMemory(&pem.Block{Type: block.Label, Bytes: block.DER}), nil
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path, err)
	}
	return slices.Concat(encodings...), nil
}

// ParseKeyPair is tls.X509KeyPair with the syntax of this package. Like it, it parses only the first certificate.
func ParseKeyPair(chain, key File) (tls.Certificate, error) {
	chainPEM, chainErr := chain.encodeCanonically()
	keyPEM, keyErr := key.encodeCanonically()
	if err := errors.Join(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	keyPair, err := tls.X509KeyPair(chainPEM, keyPEM)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load %s and %s: %w", chain.Path, key.Path, err)
	}
	return keyPair, nil
}

// LoadKeyPair applies ParseKeyPair to two files.
func LoadKeyPair(chainPath, keyPath string) (tls.Certificate, error) {
	chain, chainErr := ReadFile(chainPath)
	key, keyErr := ReadFile(keyPath)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return ParseKeyPair(chain, key)
}

package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/pemfile"
)

// Validity periods in years from issuance. Certificates are backdated so that
// a node whose clock is off by a year, either way, still authenticates its peers.
const (
	backdateYears          = 2
	holderValidityYears    = 3
	authorityValidityYears = 30
)

// Files locates the PEM files with which a node or an operator authenticates.
type Files struct {
	CAFile          string `json:"ca_file"`
	CertificateFile string `json:"certificate_file"`
	KeyFile         string `json:"key_file"`
}

// FilesIn returns the paths that Issue writes in directory.
func FilesIn(directory string) Files {
	return Files{
		CAFile:          filepath.Join(directory, "cluster-ca.pem"),
		CertificateFile: filepath.Join(directory, "certificate.pem"),
		KeyFile:         filepath.Join(directory, "key.pem"),
	}
}

// Authority issues the certificates of one cluster.
type Authority struct {
	keyPair tls.Certificate
	// AlsoTrusted are further CAs that holders accept, during a rotation.
	AlsoTrusted []*Authority
}

// CreateAuthority generates a CA and stores it in directory. It refuses to
// replace an existing one.
func CreateAuthority(directory string) (*Authority, error) {
	files := FilesIn(directory)
	if _, err := os.Stat(files.CertificateFile); err == nil {
		return nil, fmt.Errorf("create cluster CA %s: %w", files.CertificateFile, os.ErrExist)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "tilelog cluster CA " + rand.Text()[:8]},
		NotAfter:              time.Now().AddDate(authorityValidityYears, 0, 0),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	if err := writeKeyPair(files, template, nil); err != nil {
		return nil, fmt.Errorf("create cluster CA: %w", err)
	}
	return OpenAuthority(directory)
}

// OpenAuthority loads the CA that CreateAuthority stored in directory.
func OpenAuthority(directory string) (*Authority, error) {
	files := FilesIn(directory)
	keyPair, err := pemfile.LoadKeyPair(files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("load cluster CA from %s: %w", directory, err)
	}
	return &Authority{keyPair: keyPair}, nil
}

// Issue writes a new key, its certificate and the CA certificate to directory.
func (a *Authority) Issue(directory string, name topology.NodeName, roles ...topology.Role) (Files, error) {
	if err := CheckName(name); err != nil {
		return Files{}, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: string(name)},
		DNSNames:    []string{NodeDNSName(name)},
		NotAfter:    time.Now().AddDate(holderValidityYears, 0, 0),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, role := range roles {
		template.Subject.OrganizationalUnit = append(template.Subject.OrganizationalUnit, string(role))
		template.DNSNames = append(template.DNSNames, RoleDNSName(role))
	}
	files := FilesIn(directory)
	if err := writeKeyPair(files, template, &a.keyPair); err != nil {
		return Files{}, fmt.Errorf("issue certificate for %s: %w", name, err)
	}
	return files, a.writeCAFile(files.CAFile)
}

// Renew is Issue, but keeps a key pair from this CA that has the same name and
// roles and is valid for another year.
func (a *Authority) Renew(directory string, name topology.NodeName, roles ...topology.Role) (Files, error) {
	files := FilesIn(directory)
	current, err := pemfile.LoadKeyPair(files.CertificateFile, files.KeyFile)
	if err != nil || current.Leaf.CheckSignatureFrom(a.keyPair.Leaf) != nil || current.Leaf.NotAfter.Before(time.Now().AddDate(1, 0, 0)) ||
		CheckHolder(current.Leaf, name, roles) != nil || len(current.Leaf.Subject.OrganizationalUnit) != len(roles) {
		return a.Issue(directory, name, roles...)
	}
	return files, a.writeCAFile(files.CAFile)
}

func (a *Authority) writeCAFile(path string) error {
	var content []byte
	for _, authority := range append([]*Authority{a}, a.AlsoTrusted...) {
		content = append(content, EncodePEM("CERTIFICATE", authority.keyPair.Leaf.Raw)...)
	}
	return durable.WriteFile(path, content)
}

// writeKeyPair certifies a new key. A nil issuer makes the certificate self-signed.
func writeKeyPair(files Files, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := CreateKeyFile(files.KeyFile)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().AddDate(-backdateYears, 0, 0)
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	return durable.WriteFile(files.CertificateFile, EncodePEM("CERTIFICATE", der))
}

// CreateKeyFile generates a P-256 key and writes it to path as PKCS #8, mode 0600.
func CreateKeyFile(path string) (*ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, durable.WritePrivateFile(path, EncodePEM("PRIVATE KEY", der))
}

// EncodePEM returns der as one PEM block.
func EncodePEM(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}

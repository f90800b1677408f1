// Package peer carries node-to-node gRPC and links over mutual TLS. A peer is
// authenticated by the name and roles in its certificate, not by its address.
package peer

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/format/pemfile"
)

// Credentials is a TLS identity. Its files are read again for each handshake,
// so a replaced certificate or CA takes effect without a restart.
type Credentials struct {
	pki.Files

	mutex     sync.Mutex
	current   *keyMaterial // the last valid content of the files
	lastError string       // the last reload error that was logged
}

type keyMaterial struct {
	contents    [3]pemfile.File // CA, certificate and key files
	authorities *x509.CertPool
	keyPair     tls.Certificate
}

// LoadCredentials reads and checks files.
func LoadCredentials(files pki.Files) (*Credentials, error) {
	material, err := readKeyMaterial(files, nil)
	if err != nil {
		return nil, err
	}
	return &Credentials{Files: files, current: material}, nil
}

// readKeyMaterial returns previous if the files are unchanged.
func readKeyMaterial(files pki.Files, previous *keyMaterial) (*keyMaterial, error) {
	var contents [3]pemfile.File
	for i, path := range []string{files.CAFile, files.CertificateFile, files.KeyFile} {
		var err error
		if contents[i], err = pemfile.ReadFile(path); err != nil {
			return nil, err
		}
	}
	if previous != nil && previous.contents == contents {
		return previous, nil
	}
	authorities, err := pemfile.ParsePool([]byte(contents[0].Content))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", files.CAFile, err)
	}
	if _, err := pemfile.ParseCertificates([]byte(contents[1].Content)); err != nil {
		return nil, fmt.Errorf("%s: %w", files.CertificateFile, err)
	}
	keyPair, err := pemfile.ParseKeyPair(contents[1], contents[2])
	if err != nil {
		return nil, err
	}
	if name := pki.HolderName(keyPair.Leaf); previous != nil && name != pki.HolderName(previous.keyPair.Leaf) {
		return nil, fmt.Errorf("%s is for %q, expected %q", files.CertificateFile, name, pki.HolderName(previous.keyPair.Leaf))
	}
	return &keyMaterial{contents: contents, authorities: authorities, keyPair: keyPair}, nil
}

// reload keeps the last valid material while the files are invalid, as they are
// between the replacement of a key and that of its certificate.
func (c *Credentials) reload() *keyMaterial {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	material, err := readKeyMaterial(c.Files, c.current)
	if err == nil {
		c.current, c.lastError = material, ""
	} else if err.Error() != c.lastError {
		c.lastError = err.Error()
		slog.Warn("keeping the previous cluster certificate", "error", err)
	}
	return c.current
}

// getVerificationTime returns the time at which peers' certificates must be valid. A clock that precedes the own certificate
// is wrong, and the middle of that certificate's validity replaces it. A clock after its end may be right, so expiry still applies.
func (m *keyMaterial) getVerificationTime() time.Time {
	now, own := time.Now(), m.keyPair.Leaf
	if now.Before(own.NotBefore) {
		return own.NotBefore.Add(own.NotAfter.Sub(own.NotBefore) / 2)
	}
	return now
}

// Certificate returns the current certificate.
func (c *Credentials) Certificate() *x509.Certificate { return c.reload().keyPair.Leaf }

// ClientTLSConfig returns the configuration for a server that must present serverName,
// which is a pki.NodeDNSName or a pki.RoleDNSName. It keeps the CAs of the time of the call.
func (c *Credentials) ClientTLSConfig(serverName string) *tls.Config {
	material := c.reload()
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.reload().keyPair, nil },
		RootCAs:                     material.authorities,
		Time:                        material.getVerificationTime,
		ServerName:                  serverName,
		DynamicRecordSizingDisabled: true,
	}
}

// ServerTLSConfig returns a listener configuration that requires a client
// certificate from the cluster CA.
func (c *Credentials) ServerTLSConfig() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		material := c.reload()
		return &tls.Config{
			MinVersion:                  tls.VersionTLS13,
			Certificates:                []tls.Certificate{material.keyPair},
			ClientCAs:                   material.authorities,
			Time:                        material.getVerificationTime,
			ClientAuth:                  tls.RequireAndVerifyClientCert,
			SessionTicketsDisabled:      true,
			DynamicRecordSizingDisabled: true,
		}, nil
	}}
}

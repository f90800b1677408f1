package harness

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"time"

	"navarretrust.example/tilelog/internal/base/durable"
)

// WriteLoopbackCertificate atomically writes a self-signed certificate and its key to path,
// and returns a client configuration that trusts it.
func WriteLoopbackCertificate(path string, dnsNames ...string) (*tls.Config, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{DNSNames: dnsNames, IPAddresses: []net.IP{{127, 0, 0, 1}}, NotBefore: time.Now(), NotAfter: time.Now().AddDate(0, 1, 0)}
	template.Subject.CommonName = "loopback"
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(content)
	content = append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})...)
	return &tls.Config{RootCAs: roots}, durable.WritePrivateFile(path, content)
}

// Package publictls supplies the public listener's certificate, from files that
// may be replaced at any time, or from an ACME CA.
package publictls

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/pemfile"
)

const refreshInterval = time.Second

// Source is a node component that keeps a certificate current.
type Source interface {
	Run(context.Context) error
	// Follow replaces Run on a node that serves only reads. It neither orders a certificate nor writes a file.
	Follow(context.Context)
	Waiting() []string
	// NewTLSConfig returns the configuration of the public listener.
	NewTLSConfig() *tls.Config
	// GetExpiry returns the NotAfter of the certificate in use.
	GetExpiry() time.Time
	// GetStart returns its NotBefore.
	GetStart() time.Time
	// GetOrderError returns the error of this node's last ACME order, unless it has obtained a certificate since.
	GetOrderError() error
}

// holder serves a certificate from memory, so that no handshake waits for I/O.
type holder struct {
	current atomic.Pointer[tls.Certificate]
}

// NewTLSConfig implements Source.
func (h *holder) NewTLSConfig() *tls.Config {
	return &tls.Config{
		NextProtos:     []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return h.current.Load(), nil },
	}
}

// GetExpiry implements Source.
func (h *holder) GetExpiry() time.Time { return h.current.Load().Leaf.NotAfter }

// GetStart implements Source.
func (h *holder) GetStart() time.Time { return h.current.Load().Leaf.NotBefore }

type fileSource struct {
	holder
	certificateFile, keyFile string
}

// OpenFiles reads a PEM certificate chain and its key.
func OpenFiles(certificateFile, keyFile string) (Source, error) {
	source := &fileSource{certificateFile: certificateFile, keyFile: keyFile}
	return source, source.readFiles()
}

// CheckFiles also refuses a certificate outside its validity period, and a damaged intermediate.
// OpenFiles does not, so that a node with one still starts and stores its copies.
func CheckFiles(certificateFile, keyFile string) error {
	source := &fileSource{certificateFile: certificateFile, keyFile: keyFile}
	if err := source.readFiles(); err != nil {
		return err
	}
	chain, err := os.ReadFile(certificateFile)
	_, chainErr := pemfile.ParseCertificates(chain)
	return errors.Join(err, chainErr, CheckValidity(source.current.Load().Leaf))
}

// CheckValidity returns an error unless the certificate's validity period includes the current time.
func CheckValidity(certificate *x509.Certificate) error {
	switch now := time.Now(); {
	case now.After(certificate.NotAfter):
		return fmt.Errorf("the certificate expired at %s", certificate.NotAfter.Format(time.RFC3339))
	case now.Before(certificate.NotBefore):
		return fmt.Errorf("the certificate is not valid until %s", certificate.NotBefore.Format(time.RFC3339))
	default:
		return nil
	}
}

func (s *fileSource) readFiles() error {
	chain, chainErr := pemfile.ReadFile(s.certificateFile)
	key, keyErr := pemfile.ReadFile(s.keyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return err
	}
	certificate, err := pemfile.ParseKeyPair(chain, key)
	if err != nil {
		return err
	}
	if previous := s.current.Load(); previous != nil && CheckValidity(previous.Leaf) == nil {
		_, chainErr := pemfile.ParseCertificates([]byte(chain.Content))
		if err := errors.Join(chainErr, CheckValidity(certificate.Leaf)); err != nil {
			return fmt.Errorf("%s: %w", s.certificateFile, err)
		}
	}
	s.current.Store(&certificate)
	return nil
}

// Run keeps the last valid pair while the files are invalid, as they are between
// the replacement of one and that of the other.
func (s *fileSource) Run(ctx context.Context) error {
	loggedError := ""
	for wait.Sleep(ctx, refreshInterval) {
		if err := s.readFiles(); err == nil {
			loggedError = ""
		} else if err.Error() != loggedError {
			loggedError = err.Error()
			slog.Warn("keeping the previous public certificate", "error", err)
		}
	}
	return nil
}

// Follow implements Source.
func (s *fileSource) Follow(ctx context.Context) { _ = s.Run(ctx) } // Run only reads, and returns nil.

func (s *fileSource) Waiting() []string { return nil }

// GetOrderError implements Source.
func (s *fileSource) GetOrderError() error { return nil }

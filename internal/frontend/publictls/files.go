// Package publictls supplies the public listener's certificate, from files that
// may be replaced at any time, or from an ACME CA.
package publictls

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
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
	chain, err := config.ReadTextFile(certificateFile)
	return errors.Join(err, checkChain(chain), CheckValidity(source.current.Load().Leaf))
}

// checkChain parses every certificate. tls.X509KeyPair parses only the first, and skips blocks with other labels.
func checkChain(chain []byte) error {
	for number := 1; ; number++ {
		var block *pem.Block
		switch block, chain = pem.Decode(chain); {
		case block == nil:
			return nil
		case block.Type == "CERTIFICATE":
			if _, err := x509.ParseCertificate(block.Bytes); err != nil {
				return fmt.Errorf("PEM block %d is damaged: %w", number, err)
			}
		case strings.HasSuffix(block.Type, "CERTIFICATE"):
			return fmt.Errorf("PEM block %d has the label %q, expected CERTIFICATE", number, block.Type)
		}
	}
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
	chain, chainErr := config.ReadTextFile(s.certificateFile)
	key, keyErr := config.ReadTextFile(s.keyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return err
	}
	if err := pki.CheckPEMBlocks(chain); err != nil {
		return fmt.Errorf("%s: %w", s.certificateFile, err)
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return fmt.Errorf("load %s and %s: %w", s.certificateFile, s.keyFile, err)
	}
	if previous := s.current.Load(); previous != nil && CheckValidity(previous.Leaf) == nil {
		if err := errors.Join(checkChain(chain), CheckValidity(certificate.Leaf)); err != nil {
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

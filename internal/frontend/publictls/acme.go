package publictls

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/httpclient"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/frontend/publictls/publictlspb"
)

const (
	// firstOrderStagger separates the orders of consecutive nodes that have just started.
	firstOrderStagger = 2 * time.Minute
	// The delay between one node's orders doubles, because CAs limit orders and failures.
	minOrderDelay = 30 * time.Second
	maxOrderDelay = 6 * time.Hour
)

// ACMEOptions configures NewACME.
type ACMEOptions struct {
	config.ACME
	Name topology.NodeName
	// File keeps the certificate and its key across restarts.
	File  string
	Nodes func() []topology.Node
	// IsJoined reports whether the node has reached a quorum of the cluster in this boot.
	IsJoined func() bool
	Pool     *peer.Pool
	Server   grpc.ServiceRegistrar
}

type acmeSource struct {
	publictlspb.UnimplementedCertificatesServer
	holder
	options ACMEOptions
	// client has an account of its own, which it registers at its first order.
	client *acme.Client
	// issued equals current, or the placeholder while current is from other settings.
	issued atomic.Pointer[tls.Certificate]
	// formerKeyPair encodes current, with its own directory URL, while that is from other settings.
	formerKeyPair atomic.Pointer[[]byte]
	// challenge is set while the CA validates an order of this node.
	challenge atomic.Pointer[tls.Certificate]
	// challengeReads bounds the calls that unauthenticated handshakes cause.
	challengeReads singleflight.Group
	// problem is nil once the node has a certificate.
	problem atomic.Pointer[error]
	// orderErr is set while problem is nil, and the last order has failed.
	orderErr atomic.Pointer[error]
}

// NewACME registers the service through which nodes share one certificate. Any
// node answers the CA's tls-alpn-01 challenge for an order by any other.
func NewACME(options ACMEOptions) (Source, error) {
	accountKey, keyErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	placeholder, placeholderErr := createPlaceholder()
	s := &acmeSource{options: options, client: &acme.Client{Key: accountKey, DirectoryURL: options.DirectoryURL, UserAgent: "tilelog", HTTPClient: httpclient.Default}}
	s.restoreUnusedFile()
	content, _ := os.ReadFile(options.File) // A missing or damaged file is replaced from another node.
	s.current.Store(s.decodeKeyPair(content))
	if s.current.CompareAndSwap(nil, placeholder) {
		s.problem.Store(new(errors.New("no node has one yet")))
	}
	s.issued.Store(s.current.Load())
	if s.isFromOtherSettings(content) {
		s.issued.Store(placeholder)
		s.formerKeyPair.Store(&content)
	}
	publictlspb.RegisterCertificatesServer(options.Server, s)
	return s, errors.Join(keyErr, placeholderErr)
}

// createPlaceholder returns an expired, self-signed certificate. It lets a load
// balancer's health check pass, without which no challenge would reach the node.
func createPlaceholder() (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: time.Unix(0, 0)}
	template.Subject.CommonName = "tilelog is waiting for its ACME certificate"
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: template}, err
}

// challengeRelay is a Source that orders nothing.
type challengeRelay struct {
	Source
	peers *acmeSource
}

// RelayChallenges makes source answer the challenges of other nodes, which a rolling change from files
// to ACME needs. It uses only Name, Nodes and Pool of options.
func RelayChallenges(source Source, options ACMEOptions) Source {
	return challengeRelay{source, &acmeSource{options: options}}
}

func (r challengeRelay) NewTLSConfig() *tls.Config {
	return r.peers.addChallenges(r.Source.NewTLSConfig())
}

func (s *acmeSource) NewTLSConfig() *tls.Config { return s.addChallenges(s.holder.NewTLSConfig()) }

func (s *acmeSource) addChallenges(configuration *tls.Config) *tls.Config {
	getCertificate := configuration.GetCertificate
	configuration.NextProtos = append(configuration.NextProtos, acme.ALPNProto)
	configuration.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if !slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) {
			return getCertificate(hello)
		}
		response, _, _ := s.challengeReads.Do("", func() (any, error) {
			if own := s.challenge.Load(); own != nil {
				return own, nil
			}
			return s.fetchKeyPair(context.WithoutCancel(hello.Context()), &publictlspb.KeyPairRequest{Challenge: true}), nil
		})
		return response.(*tls.Certificate), nil // nil fails the handshake.
	}
	return configuration
}

// Run copies or orders a certificate whenever the current one is due for renewal.
// Nodes order in turn, because the challenges of two orders would fail each other.
func (s *acmeSource) Run(ctx context.Context) error {
	var nextOrderTime time.Time
	joinTime, orderDelay := time.Now(), minOrderDelay
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, refreshInterval) {
		if time.Now().Before(computeRenewalTime(s.issued.Load().Leaf, 0)) {
			nextOrderTime, orderDelay = time.Time{}, minOrderDelay
			continue
		}
		isJoined, rank := s.options.IsJoined(), s.computeRank(ctx)
		switch newest, now := s.fetchKeyPair(ctx, &publictlspb.KeyPairRequest{}), time.Now(); {
		case expiresLater(newest, s.issued.Load()):
			s.installCertificate(newest)
		case !isJoined:
			joinTime = now
		case now.Sub(joinTime) >= time.Duration(rank)*firstOrderStagger && now.After(nextOrderTime) && now.After(computeRenewalTime(s.issued.Load().Leaf, rank)):
			s.renewCertificate(ctx)
			// The delay also follows a success, which a wrong local clock makes due at once.
			nextOrderTime, orderDelay = time.Now().Add(orderDelay), min(2*orderDelay, maxOrderDelay)
		}
	}
	return nil
}

// Follow implements Source.
func (s *acmeSource) Follow(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, refreshInterval) {
		if time.Now().Before(computeRenewalTime(s.issued.Load().Leaf, 0)) {
			continue
		}
		if newest := s.fetchKeyPair(ctx, &publictlspb.KeyPairRequest{}); expiresLater(newest, s.issued.Load()) {
			s.useCertificate(newest)
		}
	}
}

// computeRenewalTime spreads the turns of the first four nodes over the last third of the validity.
func computeRenewalTime(leaf *x509.Certificate, rank int) time.Time {
	return leaf.NotAfter.Add(-leaf.NotAfter.Sub(leaf.NotBefore) / 12 * time.Duration(max(4-rank, 1)))
}

func (s *acmeSource) renewCertificate(ctx context.Context) {
	certificate, err := s.orderCertificate(ctx)
	if err == nil {
		s.installCertificate(certificate)
		return
	}
	slog.Warn("cannot obtain an ACME certificate", "domain", s.options.Domain, "error", err)
	if s.problem.Load() != nil {
		s.problem.Store(&err)
	} else {
		s.orderErr.Store(&err)
	}
}

func (s *acmeSource) useCertificate(certificate *tls.Certificate) {
	s.current.Store(certificate)
	s.issued.Store(certificate)
	s.formerKeyPair.Store(nil)
	s.problem.Store(nil)
	s.orderErr.Store(nil)
	slog.Info("installed an ACME certificate", "domain", s.options.Domain, "not_after", certificate.Leaf.NotAfter)
}

// useFormerKeyPair serves a certificate from other settings in place of the placeholder. Orders continue.
func (s *acmeSource) useFormerKeyPair(content []byte) {
	if certificate := s.decodeKeyPair(content); certificate != nil && s.problem.Load() != nil {
		s.current.Store(certificate)
		s.formerKeyPair.Store(&content)
		s.problem.Store(nil)
		slog.Info("copied an ACME certificate from former settings", "domain", s.options.Domain, "not_after", certificate.Leaf.NotAfter)
	}
}

func (s *acmeSource) installCertificate(certificate *tls.Certificate) {
	s.useCertificate(certificate)
	content, err := s.encodeKeyPair(certificate)
	if err == nil {
		err = durable.WritePrivateFile(s.options.File, content)
	}
	if err != nil {
		slog.Warn("cannot store the ACME certificate", "error", err)
	}
}

func (s *acmeSource) Waiting() []string {
	if problem := s.problem.Load(); problem != nil {
		return []string{fmt.Sprintf("an ACME certificate for %s: %v", s.options.Domain, *problem)}
	}
	return nil
}

// GetOrderError implements Source. Waiting has the error of a node without a certificate.
func (s *acmeSource) GetOrderError() error {
	if err := s.orderErr.Load(); err != nil {
		return *err
	}
	return nil
}

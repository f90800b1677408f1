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
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/peer"
	"navarretrust.example/tilelog/internal/publictls/publictlspb"
	"navarretrust.example/tilelog/internal/topology"
)

const (
	// orderStagger separates the first orders of consecutive nodes, so that usually
	// one node orders and the others copy its certificate.
	orderStagger = 2 * time.Minute
	// The delay after a failed order doubles, because CAs limit failed validations.
	// The first exceeds the minute for which autocert remembers a failure.
	minRetryDelay = 70 * time.Second
	maxRetryDelay = time.Hour
)

// ACMEOptions configures NewACME.
type ACMEOptions struct {
	config.ACME
	Name topology.NodeName
	// Directory keeps the certificate and the account key across restarts.
	Directory string
	Nodes     func() []topology.Node
	// IsJoined reports whether the node has reached a quorum of the cluster in this boot.
	IsJoined func() bool
	Pool     *peer.Pool
	Server   grpc.ServiceRegistrar
}

type acmeSource struct {
	holder
	options ACMEOptions
	manager *autocert.Manager
	// problem is nil once the node has a certificate.
	problem atomic.Pointer[error]
}

// NewACME registers the service through which nodes share one certificate. Any
// node answers the CA's tls-alpn-01 challenge for an order by any other.
func NewACME(options ACMEOptions) (Source, error) {
	cache := &clusterCache{DirCache: autocert.DirCache(options.Directory), options: options}
	publictlspb.RegisterCacheServer(options.Server, cache)
	s := &acmeSource{options: options, manager: &autocert.Manager{
		Prompt: autocert.AcceptTOS, Cache: cache, Email: options.Email, HostPolicy: autocert.HostWhitelist(options.Domain),
		Client: &acme.Client{DirectoryURL: options.DirectoryURL, UserAgent: "tilelog"},
	}}
	s.problem.Store(new(errors.New("no node has one yet")))
	placeholder, err := createPlaceholder()
	s.current.Store(placeholder)
	return s, err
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

// NewTLSConfig passes only challenges to autocert, so that no client can start an order.
func (s *acmeSource) NewTLSConfig() *tls.Config {
	configuration := s.holder.NewTLSConfig()
	configuration.NextProtos = append(configuration.NextProtos, acme.ALPNProto)
	configuration.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if hello.ServerName == s.options.Domain && slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) {
			return s.manager.GetCertificate(hello)
		}
		return s.current.Load(), nil
	}
	return configuration
}

// Run does not wait for a pending order, because autocert takes no context.
func (s *acmeSource) Run(ctx context.Context) error {
	go s.keepCertificate(ctx)
	<-ctx.Done()
	return nil
}

// keepCertificate obtains the first certificate, and then follows autocert's
// renewals. autocert renews at a random time, and only if no other node has.
func (s *acmeSource) keepCertificate(ctx context.Context) {
	hello := &tls.ClientHelloInfo{ServerName: s.options.Domain, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}}
	orderTime, retryDelay := time.Now(), minRetryDelay
	for ; ctx.Err() == nil; time.Sleep(refreshInterval) {
		if !s.options.IsJoined() {
			orderTime = time.Now().Add(2 * refreshInterval)
		}
		if s.problem.Load() != nil && time.Since(orderTime) < time.Duration(s.findRank())*orderStagger && !s.isCached(ctx) {
			continue
		}
		if certificate, err := s.manager.GetCertificate(hello); err == nil {
			s.current.Store(certificate)
			s.problem.Store(nil)
		} else {
			s.problem.Store(&err)
			orderTime, retryDelay = time.Now().Add(retryDelay), min(2*retryDelay, maxRetryDelay)
			time.Sleep(minRetryDelay)
		}
	}
}

func (s *acmeSource) isCached(ctx context.Context) bool {
	content, _ := s.manager.Cache.Get(ctx, s.options.Domain) // A miss has no expiry.
	return parseExpiry(content).After(time.Now())
}

// findRank returns the number of public nodes that order before this one.
func (s *acmeSource) findRank() int {
	return max(0, slices.Index(listPublicNodes(s.options.Nodes()), s.options.Name))
}

func (s *acmeSource) Waiting() []string {
	if problem := s.problem.Load(); problem != nil {
		return []string{fmt.Sprintf("an ACME certificate for %s: %v", s.options.Domain, *problem)}
	}
	return nil
}

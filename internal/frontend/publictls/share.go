package publictls

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/frontend/publictls/publictlspb"
)

const (
	peerTimeout = time.Second
	// directoryBlockType names the optional first PEM block, which holds the issuing CA's directory URL.
	directoryBlockType = "ACME DIRECTORY"
)

var publicRoles = []topology.Role{topology.RoleSubmit, topology.RoleRead}

func (s *acmeSource) listPublicNodes() (names []topology.NodeName) {
	for _, node := range s.options.Nodes() {
		if node.State != topology.StateDown && slices.ContainsFunc(publicRoles, node.HasRole) {
			names = append(names, node.Name)
		}
	}
	return names
}

// computeRank returns this node's turn to order. Nodes that are known to have certificate files, or
// a certificate for other domains, have none: a rolling change restarts them only after the order.
func (s *acmeSource) computeRank(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	names := s.listPublicNodes()
	rank := slices.Index(names, s.options.Name)
	for _, name := range names[:max(0, rank)] {
		response, err := publictlspb.NewCertificatesClient(s.options.Pool.Conn(name, peer.Read)).GetKeyPair(ctx, &publictlspb.KeyPairRequest{})
		offered := parseKeyPair(response.GetPem())
		if status.Code(err) == codes.Unimplemented || offered != nil && CheckValidity(offered.Leaf) == nil && s.decodeKeyPair(response.GetPem()) == nil {
			rank--
		}
	}
	return rank
}

func (s *acmeSource) encodeKeyPair(certificate *tls.Certificate) ([]byte, error) {
	if certificate == nil {
		return nil, nil
	}
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	content := pem.EncodeToMemory(&pem.Block{Type: directoryBlockType, Bytes: []byte(s.options.DirectoryURL)})
	content = append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	for _, der := range certificate.Certificate {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return content, err
}

// isFromOtherSettings reports a certificate from another directory URL, or one that lacks a
// domain. It stays in use only until a new order completes.
func (s *acmeSource) isFromOtherSettings(content []byte) bool {
	certificate := s.decodeKeyPair(content)
	if certificate != nil && slices.ContainsFunc(s.options.ListDomains(), func(domain string) bool { return certificate.Leaf.VerifyHostname(domain) != nil }) {
		return true
	}
	block, _ := pem.Decode(content)
	return block != nil && block.Type == directoryBlockType && string(block.Bytes) != s.options.DirectoryURL
}

// parseKeyPair returns nil unless content has a key and its certificate.
func parseKeyPair(content []byte) *tls.Certificate {
	certificate, err := tls.X509KeyPair(content, content)
	if err != nil {
		return nil
	}
	return &certificate
}

// decodeKeyPair also returns nil unless the certificate is for one of the domains.
func (s *acmeSource) decodeKeyPair(content []byte) *tls.Certificate {
	certificate := parseKeyPair(content)
	if certificate == nil || !slices.ContainsFunc(s.options.ListDomains(), func(domain string) bool { return certificate.Leaf.VerifyHostname(domain) == nil }) {
		return nil
	}
	return certificate
}

// GetKeyPair implements the Certificates service.
func (s *acmeSource) GetKeyPair(ctx context.Context, request *publictlspb.KeyPairRequest) (*publictlspb.KeyPair, error) {
	if err := peer.RequireRole(ctx, publicRoles...); err != nil {
		return nil, err
	}
	certificate := s.issued.Load()
	if request.Challenge {
		certificate = s.challenge.Load()
	} else if content := s.formerKeyPair.Load(); content != nil {
		return &publictlspb.KeyPair{Pem: *content}, nil
	}
	content, err := s.encodeKeyPair(certificate)
	return &publictlspb.KeyPair{Pem: content}, err
}

// fetchKeyPair returns the one that expires last among those of the other public nodes, or nil.
// One from other settings only goes to useFormerKeyPair.
func (s *acmeSource) fetchKeyPair(ctx context.Context, request *publictlspb.KeyPairRequest) (newest *tls.Certificate) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	names := slices.DeleteFunc(s.listPublicNodes(), func(name topology.NodeName) bool { return name == s.options.Name })
	contents := make([][]byte, len(names))
	var group sync.WaitGroup
	for i, name := range names {
		group.Go(func() {
			var responder grpcpeer.Peer
			response, err := publictlspb.NewCertificatesClient(s.options.Pool.Conn(name, peer.Read)).GetKeyPair(ctx, request, grpc.Peer(&responder))
			// Roles in the membership table are not certified.
			if err == nil && peer.RequireRole(grpcpeer.NewContext(ctx, &responder), publicRoles...) == nil {
				contents[i] = response.Pem
			}
		})
	}
	group.Wait()
	for _, content := range contents {
		var certificate *tls.Certificate
		switch {
		case request.Challenge: // It may be for a domain that this node's settings lack so far.
			certificate = parseKeyPair(content)
		case s.isFromOtherSettings(content):
			s.useFormerKeyPair(content)
		default:
			certificate = s.decodeKeyPair(content)
		}
		if expiresLater(certificate, newest) {
			newest = certificate
		}
	}
	return newest
}

// expiresLater orders nil before any certificate.
func expiresLater(x, y *tls.Certificate) bool {
	return x != nil && (y == nil || x.Leaf.NotAfter.After(y.Leaf.NotAfter))
}

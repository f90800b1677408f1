package publictls

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"golang.org/x/crypto/acme"
)

const orderTimeout = 5 * time.Minute

// orderCertificate obtains a certificate for a new key.
func (s *acmeSource) orderCertificate(ctx context.Context) (*tls.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	order, err := s.authorizeOrder(ctx)
	if err != nil {
		return nil, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: s.options.ListDomains()}, key)
	if err != nil {
		return nil, err
	}
	chain, _, err := s.client.CreateCertFromOrder(ctx, order, request, true)
	if err != nil {
		return nil, err
	}
	content, err := s.encodeKeyPair(&tls.Certificate{Certificate: chain, PrivateKey: key})
	if certificate := s.decodeKeyPair(content); certificate != nil {
		return certificate, nil
	}
	return nil, errors.Join(errors.New("the issued certificate does not match the domain and the key"), err)
}

func (s *acmeSource) authorizeOrder(ctx context.Context) (*acme.Order, error) {
	account := new(acme.Account)
	if s.options.Email != "" {
		account.Contact = []string{"mailto:" + s.options.Email}
	}
	if _, err := s.client.Register(ctx, account, acme.AcceptTOS); err != nil && !errors.Is(err, acme.ErrAccountAlreadyExists) {
		return nil, err
	}
	order, err := s.client.AuthorizeOrder(ctx, acme.DomainIDs(s.options.ListDomains()...))
	if err != nil {
		return nil, err
	}
	for _, url := range order.AuthzURLs {
		if err := s.completeAuthorization(ctx, url); err != nil {
			return nil, err
		}
	}
	_, err = s.client.WaitOrder(ctx, order.URI)
	return order, err
}

func (s *acmeSource) completeAuthorization(ctx context.Context, url string) error {
	authorization, err := s.client.GetAuthorization(ctx, url)
	if err != nil || authorization.Status == acme.StatusValid {
		return err
	}
	index := slices.IndexFunc(authorization.Challenges, func(challenge *acme.Challenge) bool { return challenge.Type == "tls-alpn-01" })
	if index < 0 {
		return errors.New("the CA offers no tls-alpn-01 challenge")
	}
	response, err := s.client.TLSALPN01ChallengeCert(authorization.Challenges[index].Token, authorization.Identifier.Value)
	if err != nil {
		return err
	}
	s.challenge.Store(&response)
	defer s.challenge.Store(nil)
	if _, err = s.client.Accept(ctx, authorization.Challenges[index]); err == nil {
		_, err = s.client.WaitAuthorization(ctx, url)
	}
	return err
}

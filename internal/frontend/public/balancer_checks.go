package public

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// A load balancer's checks share the public port, and need no TLS. Their handshakes would wait behind those of its
// clients, and so fail for all nodes in a failover. See journal/balancer-in-a-failover.md.
const (
	// agentRequest is what deploy/haproxy.cfg sends for its agent check. It begins no HTTP request, TLS record or PROXY protocol header.
	agentRequest      = "?weight\n\n"
	healthRequestLine = "GET " + submitHealthPath + " HTTP/1."
)

var errPlainHealthCheck = errors.New("the connection begins with a health check instead of a TLS handshake")

// detectCheck reads the connection's first bytes into bufferedInput. If they are agentRequest, it sends the
// node's weight and returns io.EOF. If they are a health check on a TLS port, it returns errPlainHealthCheck.
func (s *socket) detectCheck() error {
	if len(s.bufferedInput) == 0 {
		buffer := make([]byte, helloBytes)
		length, err := s.TCPConn.Read(buffer)
		if err != nil {
			return err
		}
		s.bufferedInput = buffer[:length]
	}
	getWeight := s.getAgentWeight
	s.getAgentWeight = nil
	if s.isEncrypted && bytes.HasPrefix(s.bufferedInput, []byte(healthRequestLine)) {
		return errPlainHealthCheck
	}
	if string(s.bufferedInput) != agentRequest {
		return nil
	}
	s.bufferedInput = nil
	_, _ = fmt.Fprintf(s.TCPConn, "%d%%\n", getWeight()) // An error means that the client has gone.
	return io.EOF
}

// servePlainHealthCheck answers one request. It fails if the certificate has expired, as a check over TLS would.
func (s *Server) servePlainHealthCheck(connection net.Conn) {
	if s.hasExpiredCertificate() {
		_, _ = io.WriteString(connection, "HTTP/1.0 503 Service Unavailable\r\n\r\nunavailable: the TLS certificate has expired\n") // An error means that the client has gone.
		return
	}
	client := getSocket(connection)
	client.isEncrypted = false
	client.isSingleRequest = true
	s.serveHTTP1(client)
}

func (s *Server) hasExpiredCertificate() bool {
	if s.TLSConfig.GetCertificate == nil {
		return false
	}
	certificate, err := s.TLSConfig.GetCertificate(&tls.ClientHelloInfo{})
	return err != nil || time.Now().After(certificate.Leaf.NotAfter)
}

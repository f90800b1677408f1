package public

import (
	"bufio"
	"errors"
	"net"

	"github.com/pires/go-proxyproto"
)

// proxyState is the part of a socket that handles the PROXY protocol, versions 1 and 2.
type proxyState struct {
	// mayHaveProxyHeader is set for a trusted proxy's connection until its first Read.
	mayHaveProxyHeader bool
	// sourceAddress is nil unless a header named the client.
	sourceAddress net.Addr
	// bufferedInput was read together with the header.
	bufferedInput []byte
}

// readInput consumes the header, so that a slow proxy does not delay Accept.
func (s *socket) readInput(buffer []byte) (int, error) {
	if s.mayHaveProxyHeader {
		if err := s.readProxyHeader(); err != nil {
			return 0, err
		}
	}
	if s.getAgentWeight != nil {
		if err := s.detectCheck(); err != nil {
			return 0, err
		}
	}
	if len(s.bufferedInput) == 0 {
		return s.TCPConn.Read(buffer)
	}
	length := copy(buffer, s.bufferedInput)
	if s.bufferedInput = s.bufferedInput[length:]; len(s.bufferedInput) == 0 {
		s.bufferedInput = nil
	}
	return length, nil
}

func (s *socket) readProxyHeader() error {
	reader := bufio.NewReader(s.TCPConn)
	if _, err := reader.Peek(1); err != nil {
		return err
	}
	s.mayHaveProxyHeader = false
	switch header, err := proxyproto.Read(reader); {
	case errors.Is(err, proxyproto.ErrNoProxyProtocol):
	case err != nil:
		return err
	case header.Command.IsProxy() && header.SourceAddr != nil:
		s.sourceAddress, s.remoteAddress = header.SourceAddr, header.SourceAddr.String()
	}
	s.bufferedInput, _ = reader.Peek(reader.Buffered()) // It does not fail for buffered bytes.
	return nil
}

// RemoteAddr is the source of an HTTP/2 request's address.
func (s *socket) RemoteAddr() net.Addr {
	if s.sourceAddress != nil {
		return s.sourceAddress
	}
	return s.TCPConn.RemoteAddr()
}

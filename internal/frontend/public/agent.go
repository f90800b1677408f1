package public

import (
	"fmt"
	"io"
)

// agentRequest is what deploy/haproxy.cfg sends for its agent check, which never uses TLS. It begins
// no HTTP request, TLS record or PROXY protocol header, so the check shares the public port.
const agentRequest = "?weight\n\n"

// answerAgentCheck reads the connection's first bytes into bufferedInput. If they are
// agentRequest, it sends the node's weight and returns io.EOF.
func (s *socket) answerAgentCheck() error {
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
	if string(s.bufferedInput) != agentRequest {
		return nil
	}
	s.bufferedInput = nil
	_, _ = fmt.Fprintf(s.TCPConn, "%d%%\n", getWeight()) // An error means that the client has gone.
	return io.EOF
}

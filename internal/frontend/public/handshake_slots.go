package public

import (
	"crypto/tls"
	"net"
	"runtime"
	"slices"

	"golang.org/x/crypto/acme"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const processorsPerHandshake = 4

// limitHandshakes returns a copy of config whose handshakes compute on at most a quarter of the
// processors, for each peer in turn. It is for *socket connections.
func limitHandshakes(config *tls.Config) *tls.Config {
	queue := admission.NewQueue(max(1, runtime.GOMAXPROCS(0)/processorsPerHandshake), readTimeout)
	limited := config.Clone()
	// From here to its next write, a handshake only computes, so a slow client holds no slot.
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		client := getSocket(hello.Conn)
		if err := queue.Acquire(client.clientContext, 0, client.peer); err != nil {
			return nil, err
		}
		if client.handshakeQueue.Store(queue); client.isDisconnected() {
			client.releaseHandshakeSlot()
			return nil, net.ErrClosed
		}
		return nil, nil
	}
	if config.GetCertificate != nil {
		limited.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) {
				getSocket(hello.Conn).releaseHandshakeSlot() // A challenge's certificate is fetched from other nodes.
			}
			return config.GetCertificate(hello)
		}
	}
	return limited
}

// releaseHandshakeSlot is idempotent.
func (s *socket) releaseHandshakeSlot() {
	if queue := s.handshakeQueue.Swap(nil); queue != nil {
		queue.Release()
	}
}

package public

import (
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"slices"

	"golang.org/x/crypto/acme"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const processorsPerHandshake = 4

func newHandshakeQueue() *admission.Queue {
	return admission.NewQueue(max(1, runtime.GOMAXPROCS(0)/processorsPerHandshake), readTimeout)
}

// limitHandshakes returns a copy of config whose handshakes compute only in a slot of queue,
// for each client in turn. It is for *socket connections.
func limitHandshakes(config *tls.Config, queue *admission.Queue) *tls.Config {
	limited := config.Clone()
	// From here to its next write, a handshake only computes, so a slow client holds no slot.
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, getSocket(hello.Conn).acquireHandshakeSlot(queue)
	}
	if config.GetCertificate != nil {
		limited.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if client := getSocket(hello.Conn); slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) {
				client.releaseHandshakeSlot() // A challenge's certificate is fetched from other nodes.
			} else if err := client.acquireHandshakeSlot(queue); err != nil { // A HelloRetryRequest has released the first slot.
				return nil, err
			}
			return config.GetCertificate(hello)
		}
	}
	return limited
}

// acquireHandshakeSlot is idempotent.
func (s *socket) acquireHandshakeSlot(queue *admission.Queue) error {
	if s.handshakeQueue.Load() != nil {
		return nil
	}
	// Unlike peer, remoteAddress follows a PROXY protocol header.
	source := admission.Identifier{}.IdentifyClient(&http.Request{RemoteAddr: s.remoteAddress})
	if err := queue.Acquire(s.clientContext, 0, source); err != nil {
		return err
	}
	if s.handshakeQueue.Store(queue); s.isDisconnected() {
		s.releaseHandshakeSlot()
		return net.ErrClosed
	}
	return nil
}

// releaseHandshakeSlot is idempotent.
func (s *socket) releaseHandshakeSlot() {
	if queue := s.handshakeQueue.Swap(nil); queue != nil {
		queue.Release()
	}
}

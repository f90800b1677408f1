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
		client := getSocket(hello.Conn)
		// Unlike peer, remoteAddress follows a PROXY protocol header.
		source := admission.Identifier{}.IdentifyClient(&http.Request{RemoteAddr: client.remoteAddress})
		if err := queue.Acquire(client.clientContext, 0, source); err != nil {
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

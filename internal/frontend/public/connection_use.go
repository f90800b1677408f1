package public

import (
	"sync"
	"sync/atomic"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

// connectionPools counts the established TLS connections with HTTP/1 of each client address.
type connectionPools struct {
	mutex    sync.Mutex
	bySource map[admission.Client]*connectionPool
}

// connectionPool is listed while openCount is positive.
type connectionPool struct {
	source               admission.Client
	openCount, busyCount atomic.Int64
}

func (p *connectionPools) addConnection(source admission.Client) *connectionPool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	joined := p.bySource[source]
	if joined == nil {
		joined = &connectionPool{source: source}
		p.bySource[source] = joined
	}
	joined.openCount.Add(1)
	return joined
}

func (p *connectionPools) removeConnection(joined *connectionPool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if joined.openCount.Add(-1) == 0 {
		delete(p.bySource, joined.source)
	}
}

func (s *Server) getConnectionUse(joined *connectionPool) admission.ConnectionUse {
	return admission.ConnectionUse{
		HandshakeDelay: s.handshakes.getOldestDelay(joined.source),
		BusyCount:      int(joined.busyCount.Load()), OpenCount: int(joined.openCount.Load()),
	}
}

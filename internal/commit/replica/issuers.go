package replica

import (
	"sync"

	"navarretrust.example/tilelog/internal/format/ct"
)

// issuerSet holds every issuer of a shard, sealed entries included. It only
// grows, and keeps insertion order so that it can be copied page by page.
type issuerSet struct {
	mutex         sync.RWMutex
	byFingerprint map[ct.Fingerprint][]byte
	ordered       [][]byte
}

func (s *issuerSet) add(certificates [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, der := range certificates {
		if fingerprint := ct.NewIssuer(der).Fingerprint; s.byFingerprint[fingerprint] == nil {
			if s.byFingerprint == nil {
				s.byFingerprint = map[ct.Fingerprint][]byte{}
			}
			s.byFingerprint[fingerprint], s.ordered = der, append(s.ordered, der)
		}
	}
}

// get returns the issuer's DER encoding, or nil.
func (s *issuerSet) get(fingerprint ct.Fingerprint) []byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.byFingerprint[fingerprint]
}

func (s *issuerSet) list() [][]byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ordered
}

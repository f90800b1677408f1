package dedup

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/deduppb"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

// maxDiskLookups bounds the remote lookups that wait for a stalled disk.
const maxDiskLookups = 1024

// lookupLink carries remote lookups. In a large cluster, nearly every submission makes one.
var lookupLink = peer.LinkService{Name: "lookup", ServerRole: topology.RoleStorage}

// handleLookup answers on the link's goroutine, unless it must wait for the disk.
func (s *server) handleLookup(encoded []byte, responder peer.Responder) {
	r, keys, err := s.parseLookup(encoded)
	if err != nil {
		responder.Queue(nil, err)
	} else if result, err := r.lookup(keys, (*keystore.Store).LookupCached); err == nil {
		responder.Queue(encodeAnswer(result), nil)
	} else if !s.diskLookups.TryAcquire(1) {
		responder.Queue(nil, fmt.Errorf("%d lookups are waiting for the disk", maxDiskLookups))
	} else {
		go func() {
			defer s.diskLookups.Release(1)
			if result, err := r.lookup(keys, (*keystore.Store).Lookup); err != nil {
				responder.Queue(nil, err)
			} else {
				responder.Queue(encodeAnswer(result), nil)
			}
			responder.Flush()
		}()
	}
}

func (s *server) parseLookup(encoded []byte) (*replica, []ct.DedupKey, error) {
	var request deduppb.LookupRequest
	if err := proto.Unmarshal(encoded, &request); err != nil {
		return nil, nil, err
	}
	if length := len(request.Keys); length%keyLength != 0 || length > maxLookupKeys*keyLength {
		return nil, nil, fmt.Errorf("keys has %d bytes, expected at most %d keys of %d bytes", length, maxLookupKeys, keyLength)
	}
	keys := make([]ct.DedupKey, len(request.Keys)/keyLength)
	for i := range keys {
		keys[i] = ct.DedupKey(request.Keys[i*keyLength:])
	}
	r, err := s.findReplica(request.LogId)
	return r, keys, err
}

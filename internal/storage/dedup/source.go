package dedup

import (
	"context"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/deduppb"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const (
	// linkCallTimeout outlasts the lookup, so that only a long silence closes the link.
	linkCallTimeout = 10 * time.Second
	checkTimeout    = 10 * time.Second
)

// answer is one replica's response to a list of keys.
type answer struct {
	matches       []keystore.Match
	watermarks    keystore.Watermarks
	knownSize     ct.TreeSize
	formerHolders map[string]uint32
}

type sourceID struct {
	logID ct.LogID
	name  topology.NodeName
}

// source is a client's handle on one node's replica of one shard.
type source struct {
	sourceID
	// local is nil unless the replica is on this node.
	local      *replica
	pool       Pool
	monitor    *monitor.Monitor
	isChecking atomic.Bool
}

func (x *Index) getSource(logID ct.LogID, name topology.NodeName) *source {
	id := sourceID{logID: logID, name: name}
	x.sourcesMutex.Lock()
	defer x.sourcesMutex.Unlock()
	s := x.sources[id]
	if s == nil {
		s = &source{sourceID: id, pool: x.options.Pool, monitor: x.options.Monitor}
		x.sources[id] = s
	}
	return s
}

// addLocalSource precedes every call of getSource for the replica's log.
func (x *Index) addLocalSource(r *replica) *source {
	s := x.getSource(r.log.ID, x.options.Name)
	s.local = r
	return s
}

func (s *source) demote() { s.monitor.Demote(monitor.Lookup, s.name) }

func (s *source) getPenalty() time.Duration { return s.monitor.GetPenalty(monitor.Lookup, s.name) }

func (s *source) getHedgeDelay() time.Duration {
	if s.local != nil {
		return lookupTickInterval
	}
	return s.monitor.GetHedgeDelay(monitor.Lookup)
}

// queueLookup adds a call to the link that it returns. callback runs once, on the link's goroutine.
func (s *source) queueLookup(keys []ct.DedupKey, callback func(answer, error)) *peer.Link {
	link, keyCount := s.pool.Link(s.name, lookupLink), len(keys)
	startTime := time.Now()
	link.Queue(encodeLookup(s.logID, keys), linkCallTimeout, func(encoded []byte, err error) {
		if err != nil {
			callback(answer{}, err)
		} else {
			s.monitor.RecordCall(monitor.Lookup, s.name, time.Since(startTime))
			callback(parseAnswer(encoded, keyCount))
		}
	})
	return link
}

// ReportStaleMiss reports that the sequencer refused the watermark of miss. The
// next lookups prefer the other replicas.
func (x *Index) ReportStaleMiss(miss Result) {
	if miss.source != nil {
		miss.source.demote()
	}
}

// ReportFalseHit reports that hit failed verification. The next lookups prefer
// the other replicas, while the one that returned hit compares it with the log
// and, if they differ, rebuilds its store. It does not block.
func (x *Index) ReportFalseHit(shard ct.ShardName, key ct.DedupKey, hit Result) {
	s := hit.source
	s.demote()
	x.metrics.falseHits.Inc()
	if !s.isChecking.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.isChecking.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
		defer cancel()
		var err error
		if s.local != nil {
			err = s.local.checkKey(ctx, key)
		} else {
			_, err = x.connect(s.name, peer.Submit).CheckKey(ctx, &deduppb.CheckKeyRequest{LogId: s.logID[:], Key: key[:]})
		}
		if err != nil {
			x.options.Logger.Warn("cannot check a deduplication hit that failed verification", "shard", shard, "node", s.name, "error", err)
			time.Sleep(retryInterval)
		}
	}()
}

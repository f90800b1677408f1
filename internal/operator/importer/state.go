package importer

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	stateVersion       = "v1"
	segmentPrefix      = "segment/"
	fencedPrefix       = "fenced"
	statePageSize      = 1000
	fingerprintsPrefix = "fingerprints/"
	// maxFingerprintsPerKey keeps a page of the state within one message.
	maxFingerprintsPerKey = 256
	lockTimeout           = 30 * time.Second
)

// state is what an import has done so far. It is kept in etcd, so any machine can
// resume or share the work. The keys below /imports/LOG_ID/v1/ are:
//
//	checkpoint             a checkpoint that every later tree of the source must extend
//	fenced*                ignored; only earlier releases write them
//	fingerprints/RANDOM    concatenated fingerprints of issuers, which the cutover reads from the source
//	issuer/FINGERPRINT     a certificate; only the first release writes it
//	segment/INDEX          empty; written after the segment's issuers
type state struct {
	etcd   clientv3.KV
	prefix string

	mutex      sync.RWMutex
	checkpoint ct.Checkpoint
	issuers    map[ct.Fingerprint]bool
	segments   map[ct.SegmentIndex]bool

	// issuerMutex orders the writes of issuers, so that lastIssuerKey is the first
	// that a rollback of etcd would lose.
	issuerMutex   sync.Mutex
	lastIssuerKey string
}

func loadState(ctx context.Context, etcd clientv3.KV, log *ct.Log) (*state, error) {
	logPrefix := fmt.Sprintf("/imports/%x/", log.ID)
	s := &state{etcd: etcd, prefix: logPrefix + stateVersion + "/", issuers: map[ct.Fingerprint]bool{}, segments: map[ct.SegmentIndex]bool{}}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	var lastIssuerRevision int64
	// In descending order, so that each segment is read before its issuers.
	for end, hasMore := clientv3.GetPrefixRangeEnd(logPrefix), true; hasMore; {
		page, err := etcd.Get(ctx, logPrefix, clientv3.WithRange(end), clientv3.WithLimit(statePageSize), clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend))
		if err != nil {
			return nil, fmt.Errorf("read the import's state from the lock: %w", err)
		}
		for _, pair := range page.Kvs {
			end = string(pair.Key)
			hasIssuers := false
			switch name := strings.TrimPrefix(end, s.prefix); {
			case name == ct.CheckpointPath:
				s.checkpoint, err = log.VerifyCheckpoint(pair.Value)
			case strings.HasPrefix(name, fencedPrefix):
			case strings.HasPrefix(name, ct.IssuerPathPrefix):
				s.issuers[ct.NewIssuer(pair.Value).Fingerprint], hasIssuers = true, true
			case strings.HasPrefix(name, fingerprintsPrefix) && len(pair.Value)%sha256.Size == 0:
				s.addFingerprints(pair.Value)
				hasIssuers = true
			case strings.HasPrefix(name, segmentPrefix):
				var index uint64
				index, err = strconv.ParseUint(strings.TrimPrefix(name, segmentPrefix), 10, 64)
				s.segments[ct.SegmentIndex(index)] = true
			default:
				err = fmt.Errorf("this release reads only import state %s", stateVersion)
			}
			if err != nil {
				return nil, fmt.Errorf("lock key %q: %w", end, err)
			}
			if hasIssuers && pair.CreateRevision > lastIssuerRevision {
				s.lastIssuerKey, lastIssuerRevision = end, pair.CreateRevision
			}
		}
		hasMore = page.More
	}
	return s, nil
}

// putValue writes one key, and then calls update with s.mutex held.
func (s *state) putValue(ctx context.Context, name string, value []byte, update func()) error {
	var conditions []clientv3.Cmp
	s.mutex.RLock()
	if s.lastIssuerKey != "" {
		conditions = append(conditions, clientv3.Compare(clientv3.Version(s.lastIssuerKey), ">", 0))
	}
	s.mutex.RUnlock()
	var response *clientv3.TxnResponse
	err := retryOperation(ctx, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, lockTimeout)
		defer cancel()
		response, err = s.etcd.Txn(ctx).If(conditions...).Then(clientv3.OpPut(s.prefix+name, string(value))).Commit()
		return err
	})
	if err != nil {
		return fmt.Errorf("record %s in the lock: %w", name, err)
	}
	if !response.Succeeded {
		return errors.New("the lock has lost the import's state, through a rollback or a completed cutover; run the command again")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	return nil
}

func (s *state) putCheckpoint(ctx context.Context, checkpoint ct.Checkpoint) error {
	return s.putValue(ctx, ct.CheckpointPath, checkpoint.Note, func() { s.checkpoint = checkpoint })
}

func (s *state) putSegment(ctx context.Context, index ct.SegmentIndex) error {
	return s.putValue(ctx, fmt.Sprint(segmentPrefix, index), nil, func() { s.segments[index] = true })
}

func (s *state) hasSegment(index ct.SegmentIndex) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.segments[index]
}

func (s *state) hasIssuer(fingerprint ct.Fingerprint) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.issuers[fingerprint]
}

func (s *state) listIssuers() []ct.Fingerprint {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Keys(s.issuers))
}

func (s *state) addFingerprints(concatenated []byte) {
	for fingerprint := range slices.Chunk(concatenated, sha256.Size) {
		s.issuers[ct.Fingerprint(fingerprint)] = true
	}
}

// recordIssuers verifies that source has the issuers of leaves, and stores the fingerprints that
// the state lacks. The certificates are not stored, because every lock node would hold them all.
func (s *state) recordIssuers(ctx context.Context, source staticlog.Source, leaves []ct.Leaf) error {
	for batch := range slices.Chunk(slices.DeleteFunc(listFingerprints(leaves), s.hasIssuer), maxFingerprintsPerKey) {
		var value []byte
		for _, fingerprint := range batch {
			if _, err := source.ReadIssuer(ctx, fingerprint); err != nil {
				return fmt.Errorf("issuer in the tile of entry %d: %w", leaves[0].Index(), err)
			}
			value = append(value, fingerprint[:]...)
		}
		if err := s.putFingerprints(ctx, value); err != nil {
			return err
		}
	}
	return nil
}

// putFingerprints uses a new key, whose existence proves that etcd has every earlier write of s.
func (s *state) putFingerprints(ctx context.Context, concatenated []byte) error {
	s.issuerMutex.Lock()
	defer s.issuerMutex.Unlock()
	isNew := func(fingerprint []byte) bool { return !s.hasIssuer(ct.Fingerprint(fingerprint)) }
	if !slices.ContainsFunc(slices.Collect(slices.Chunk(concatenated, sha256.Size)), isNew) {
		return nil // Another worker has stored them.
	}
	name := fingerprintsPrefix + rand.Text()
	return s.putValue(ctx, name, concatenated, func() {
		s.addFingerprints(concatenated)
		s.lastIssuerKey = s.prefix + name
	})
}

// listFingerprints returns the distinct issuers of leaves.
func listFingerprints(leaves []ct.Leaf) []ct.Fingerprint {
	distinct := map[ct.Fingerprint]bool{}
	for _, leaf := range leaves {
		for fingerprint := range leaf.Fingerprints() {
			distinct[fingerprint] = true
		}
	}
	return slices.Collect(maps.Keys(distinct))
}

func (s *state) deleteKeys(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	_, err := s.etcd.Delete(ctx, s.prefix, clientv3.WithPrefix())
	return err
}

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

	"github.com/RoaringBitmap/roaring/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	stateVersion     = "v1"
	segmentPrefix    = "segment/"
	segmentSetPrefix = "segments/"
	// segmentsPerKey limits a set of segments to 8 KiB.
	segmentsPerKey     = 1 << 16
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
//	segment/INDEX          empty; marks one segment; only earlier releases write it
//	segments/RUN/GROUP     a Roaring bitmap of the segments that one run has stored, each after its issuers
type state struct {
	etcd   clientv3.KV
	prefix string
	// issuers is the set of the recorded issuers.
	issuers fingerprintMap

	mutex      sync.RWMutex
	checkpoint ct.Checkpoint
	// segments are marked in etcd. This run has finished ownSegments.
	segments, ownSegments *roaring.Bitmap

	runID string
	// segmentMutex orders the writes of ownSegments, of which etcd has storedOwnSegments.
	segmentMutex      sync.Mutex
	storedOwnSegments *roaring.Bitmap

	// issuerMutex orders the writes of issuers, so that lastIssuerKey is the first
	// that a rollback of etcd would lose.
	issuerMutex   sync.Mutex
	lastIssuerKey string
}

func newState(etcd clientv3.KV, prefix string) (*state, error) {
	issuers, err := newFingerprintMap()
	return &state{
		etcd: etcd, prefix: prefix, issuers: issuers, runID: rand.Text(), segments: roaring.New(), ownSegments: roaring.New(), storedOwnSegments: roaring.New(),
	}, err
}

func loadState(ctx context.Context, etcd clientv3.KV, log *ct.Log) (*state, error) {
	logPrefix := fmt.Sprintf("/imports/%x/", log.ID)
	s, err := newState(etcd, logPrefix+stateVersion+"/")
	if err != nil {
		return nil, fmt.Errorf("create a temporary file: %w", err)
	}
	var lastIssuerRevision int64
	// In descending order, so that each segment is read before its issuers.
	for end, hasMore := clientv3.GetPrefixRangeEnd(logPrefix), true; hasMore; {
		pageContext, cancel := context.WithTimeout(ctx, lockTimeout)
		page, err := etcd.Get(pageContext, logPrefix, clientv3.WithRange(end), clientv3.WithLimit(statePageSize), clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend))
		if cancel(); err != nil {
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
				err, hasIssuers = s.issuers.putAll([]ct.Fingerprint{ct.NewIssuer(pair.Value).Fingerprint}, nil), true
			case strings.HasPrefix(name, fingerprintsPrefix) && len(pair.Value)%sha256.Size == 0:
				err, hasIssuers = s.issuers.putAll(parseFingerprints(pair.Value), nil), true
			case strings.HasPrefix(name, segmentPrefix):
				var index uint64
				index, err = strconv.ParseUint(strings.TrimPrefix(name, segmentPrefix), 10, 32)
				s.segments.Add(uint32(index))
			case strings.HasPrefix(name, segmentSetPrefix):
				err = s.loadSegmentSet(pair.Value)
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

// putSegment marks a segment whose issuers are recorded. Concurrent calls share their writes.
func (s *state) putSegment(ctx context.Context, index ct.SegmentIndex) error {
	s.mutex.Lock()
	s.ownSegments.Add(uint32(index))
	s.mutex.Unlock()

	s.segmentMutex.Lock()
	defer s.segmentMutex.Unlock()
	if s.storedOwnSegments.Contains(uint32(index)) {
		return nil
	}
	groupIndex, group := uint64(index)/segmentsPerKey, roaring.New()
	group.AddRange(groupIndex*segmentsPerKey, (groupIndex+1)*segmentsPerKey)
	s.mutex.RLock()
	group.And(s.ownSegments)
	s.mutex.RUnlock()
	group.RunOptimize()
	value, _ := group.ToBytes() // Writing to memory cannot fail.
	return s.putValue(ctx, fmt.Sprint(segmentSetPrefix, s.runID, "/", groupIndex), value, func() {
		s.storedOwnSegments.Or(group)
		s.segments.Or(group)
	})
}

func (s *state) hasSegment(index ct.SegmentIndex) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.segments.Contains(uint32(index))
}

func (s *state) loadSegmentSet(encoded []byte) error {
	set := roaring.New()
	if err := set.UnmarshalBinary(encoded); err != nil {
		return err
	}
	if err := set.Validate(); err != nil {
		return err
	}
	s.segments.Or(set)
	return nil
}

func parseFingerprints(concatenated []byte) (fingerprints []ct.Fingerprint) {
	for fingerprint := range slices.Chunk(concatenated, sha256.Size) {
		fingerprints = append(fingerprints, ct.Fingerprint(fingerprint))
	}
	return fingerprints
}

// recordIssuers verifies that source has the issuers with the concatenated fingerprints, and stores those that
// the state lacks. The certificates are not stored, because every lock node would hold them all.
func (s *state) recordIssuers(ctx context.Context, source staticlog.Source, concatenated []byte) error {
	if len(concatenated)%sha256.Size != 0 {
		return fmt.Errorf("%d bytes are no list of fingerprints", len(concatenated))
	}
	absent, err := s.issuers.listAbsent(parseFingerprints(concatenated))
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(absent, maxFingerprintsPerKey) {
		var value []byte
		for _, fingerprint := range batch {
			if _, err := source.ReadIssuer(ctx, fingerprint); err != nil {
				return err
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
	absent, err := s.issuers.listAbsent(parseFingerprints(concatenated))
	if len(absent) == 0 {
		return err // Another worker has stored them.
	}
	name := fingerprintsPrefix + rand.Text()
	if err := s.putValue(ctx, name, concatenated, func() { s.lastIssuerKey = s.prefix + name }); err != nil {
		return err
	}
	// A worker that finds them from here on makes its writes conditional on the new key.
	return s.issuers.putAll(absent, nil)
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

package writeset

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain/certificate"
)

const (
	// Any client can cause a search, so all searches of a node share issuerScanBytesPerSecond.
	issuerScanBytesPerSecond = 64 << 20
	issuerPageBytes          = 256 << 10
	// issuerSearchDelay is the hedge delay. It exceeds the scan of 10,000 issuers.
	issuerSearchDelay   = 300 * time.Millisecond
	searchCacheBytes    = 4 << 20
	searchOverheadBytes = 256
	// A CA can issue any number of issuers with one subject, and each costs the caller a lookup.
	maxFoundIssuerCount, maxFoundIssuerBytes = 64, 1 << 20
)

// FindIssuers returns the shard's issuers that have subject, one for each key, and at most the first
// maxFoundIssuerCount. The result covers a checkpoint that was read after the call.
func (c *Client) FindIssuers(ctx context.Context, name ct.ShardName, subject []byte) ([][]byte, error) {
	s, err := c.findShard(name)
	if err != nil {
		return nil, err
	}
	checkpoint, err := c.ReadCheckpoint(ctx, name)
	if err != nil {
		return nil, err
	}
	request, transport := &writesetpb.FindIssuersRequest{Shard: string(name), Subject: subject, MinSize: uint64(checkpoint.Size)}, c.options.Transport
	response, err := hedgeMembers(ctx, s, issuerSearchDelay, func(ctx context.Context, member topology.NodeName) (*writesetpb.FindIssuersResponse, error) {
		if transport.Replicas != nil && member == transport.Replicas.Name() {
			return c.tiles.FindIssuers(ctx, request)
		}
		return writesetpb.NewTilesClient(transport.Pool.Conn(member, peer.Read)).FindIssuers(ctx, request)
	})
	return response.GetIssuers(), err
}

// FindIssuers implements the Tiles service.
func (t *tileServer) FindIssuers(ctx context.Context, request *writesetpb.FindIssuersRequest) (*writesetpb.FindIssuersResponse, error) {
	s := t.shards[ct.ShardName(request.Shard)]
	if s == nil || s.local == nil {
		return nil, fmt.Errorf("the node does not store shard %q", request.Shard)
	}
	if _, published := s.local.Bounds(); published < ct.TreeSize(request.MinSize) {
		return nil, fmt.Errorf("the member has published %d entries, expected min_size %d", published, request.MinSize)
	}
	issuers, err := t.issuers.findBySubject(ctx, s.local, request.Subject)
	return &writesetpb.FindIssuersResponse{Issuers: issuers}, err
}

// issuerPager is the part of *replica.Replica that an issuerSearcher uses. Its issuers only grow.
type issuerPager interface {
	ReadIssuerPage(offset int64, maxBytes int) (issuers [][]byte, next int64, isLast bool, err error)
}

// issuerSearcher scans the members' issuers, in memory that does not grow with their number. It
// caches the progress for each subject, so that a later request reads only the remaining issuers.
type issuerSearcher struct {
	// reads admits one page of one search at a time.
	reads *semaphore.Weighted

	mutex     sync.Mutex
	searches  *simplelru.LRU[searchID, issuerSearch]
	byteCount int
}

type searchID struct {
	pager       issuerPager
	subjectHash [sha256.Size]byte
}

// issuerSearch has the results before offset. Its slices are shared, and never modified.
type issuerSearch struct {
	offset    int64
	issuers   [][]byte
	keyHashes []certificate.KeyHash
	byteCount int
}

func newIssuerSearcher() *issuerSearcher {
	s := &issuerSearcher{reads: semaphore.NewWeighted(1)}
	// NewLRU fails only for a size below 1.
	s.searches, _ = simplelru.NewLRU(math.MaxInt, func(_ searchID, evicted issuerSearch) { s.byteCount -= evicted.byteCount + searchOverheadBytes })
	return s
}

func (s *issuerSearcher) findBySubject(ctx context.Context, pager issuerPager, subject []byte) ([][]byte, error) {
	id := searchID{pager, sha256.Sum256(subject)}
	s.mutex.Lock()
	search, _ := s.searches.Get(id)
	s.mutex.Unlock()
	defer func() { s.storeSearch(id, search) }()
	for {
		if isLast, err := s.scanPage(ctx, pager, subject, &search); isLast || err != nil {
			return search.issuers, err
		}
	}
}

func (s *issuerSearcher) scanPage(ctx context.Context, pager issuerPager, subject []byte, search *issuerSearch) (isLast bool, _ error) {
	if err := s.reads.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.reads.Release(1)
	page, next, isLast, err := pager.ReadIssuerPage(search.offset, issuerPageBytes)
	if err != nil {
		return false, err
	}
	for _, der := range page {
		search.addIfMatching(der, subject)
	}
	// The pause holds the permit for a few milliseconds, even if ctx has ended.
	time.Sleep(time.Duration(next-search.offset) * time.Second / issuerScanBytesPerSecond)
	search.offset = next
	return isLast, nil
}

func (s *issuerSearcher) storeSearch(id searchID, search issuerSearch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored, _ := s.searches.Peek(id); stored.offset >= search.offset {
		return
	}
	s.searches.Remove(id)
	s.searches.Add(id, search)
	for s.byteCount += search.byteCount + searchOverheadBytes; s.byteCount > searchCacheBytes; {
		s.searches.RemoveOldest()
	}
}

func (s *issuerSearch) addIfMatching(der, subject []byte) {
	if len(s.issuers) == maxFoundIssuerCount || s.byteCount+len(der) > maxFoundIssuerBytes || !bytes.Contains(der, subject) {
		return
	}
	if issuer, err := certificate.ParseLenient(der); err == nil && bytes.Equal(issuer.Subject, subject) && !slices.Contains(s.keyHashes, issuer.HashKey()) {
		s.issuers, s.keyHashes = append(slices.Clip(s.issuers), bytes.Clone(der)), append(slices.Clip(s.keyHashes), issuer.HashKey())
		s.byteCount += len(der)
	}
}

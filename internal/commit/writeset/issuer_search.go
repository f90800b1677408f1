package writeset

import (
	"bytes"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// Any client can cause a search, so all searches of a node share issuerScanBytesPerSecond.
	issuerScanBytesPerSecond = 64 << 20
	issuerPageBytes          = 32 << 10
	// issuerSearchDelay is the hedge delay. It exceeds the scan of 10,000 issuers.
	issuerSearchDelay = 300 * time.Millisecond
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
	response, err := hedgeMembers(ctx, s, s.listReadOrder, issuerSearchDelay, func(ctx context.Context, member topology.NodeName) (*writesetpb.FindIssuersResponse, error) {
		if transport.Replicas != nil && member == transport.Replicas.Name() {
			return c.tiles.FindIssuers(ctx, request)
		}
		return writesetpb.NewTilesClient(transport.Pool.Conn(member, peer.Read)).FindIssuers(ctx, request)
	})
	return response.GetIssuers(), err
}

// FindIssuers implements the Tiles service.
func (t *tileServer) FindIssuers(ctx context.Context, request *writesetpb.FindIssuersRequest) (*writesetpb.FindIssuersResponse, error) {
	s := t.shards.Find(ct.ShardName(request.Shard))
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

// issuerSearcher reads each member's issuers once, from the first search on, and keeps 4 bytes
// for each. A search then reads only the pages that have the hash of its subject.
type issuerSearcher struct {
	seed maphash.Seed
	// lock guards pages, and admits one read at a time. The elements of pages are never modified.
	lock  *semaphore.Weighted
	pages map[issuerPager][]issuerPage
}

// issuerPage describes the issuers at the offsets [start, end).
type issuerPage struct {
	start, end    int64
	subjectHashes []uint32
}

// issuerSearch collects the issuers of one subject.
type issuerSearch struct {
	issuers   [][]byte
	keyHashes []certificate.KeyHash
	byteCount int
}

func newIssuerSearcher() *issuerSearcher {
	return &issuerSearcher{seed: maphash.MakeSeed(), lock: semaphore.NewWeighted(1), pages: map[issuerPager][]issuerPage{}}
}

func (s *issuerSearcher) hashSubject(subject []byte) uint32 {
	return uint32(maphash.Bytes(s.seed, subject))
}

func (s *issuerSearcher) findBySubject(ctx context.Context, pager issuerPager, subject []byte) (_ [][]byte, err error) {
	var pages []issuerPage
	for isComplete := false; !isComplete; {
		if pages, isComplete, err = s.indexNextPage(ctx, pager); err != nil {
			return nil, err
		}
	}
	var search issuerSearch
	hash := s.hashSubject(subject)
	for _, page := range pages {
		if len(search.issuers) == maxFoundIssuerCount || !slices.Contains(page.subjectHashes, hash) {
			continue
		}
		if err := s.lock.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		issuers, _, _, err := readPacedPage(pager, page.start, int(page.end-page.start))
		if s.lock.Release(1); err != nil {
			return nil, err
		}
		for _, der := range issuers {
			search.addIfMatching(der, subject)
		}
	}
	return search.issuers, nil
}

// indexNextPage returns all pages so far. isComplete means that no issuer follows them.
func (s *issuerSearcher) indexNextPage(ctx context.Context, pager issuerPager) (pages []issuerPage, isComplete bool, _ error) {
	if err := s.lock.Acquire(ctx, 1); err != nil {
		return nil, false, err
	}
	defer s.lock.Release(1)
	var page issuerPage
	if pages = s.pages[pager]; len(pages) > 0 {
		page.start = pages[len(pages)-1].end
	}
	issuers, end, isLast, err := readPacedPage(pager, page.start, issuerPageBytes)
	if len(issuers) == 0 {
		return pages, isLast, err
	}
	for _, der := range issuers {
		if issuer, err := certificate.ParseLenient(der); err == nil {
			page.subjectHashes = append(page.subjectHashes, s.hashSubject(issuer.Subject))
		}
	}
	page.end = end
	s.pages[pager] = append(pages, page)
	return s.pages[pager], isLast, nil
}

// readPacedPage pauses for about a millisecond, even if the request has ended.
func readPacedPage(pager issuerPager, offset int64, maxBytes int) (issuers [][]byte, next int64, isLast bool, err error) {
	if issuers, next, isLast, err = pager.ReadIssuerPage(offset, maxBytes); err == nil {
		time.Sleep(time.Duration(next-offset) * time.Second / issuerScanBytesPerSecond)
	}
	return issuers, next, isLast, err
}

func (s *issuerSearch) addIfMatching(der, subject []byte) {
	if len(s.issuers) == maxFoundIssuerCount || s.byteCount+len(der) > maxFoundIssuerBytes || !bytes.Contains(der, subject) {
		return
	}
	if issuer, err := certificate.ParseLenient(der); err == nil && bytes.Equal(issuer.Subject, subject) && !slices.Contains(s.keyHashes, issuer.HashKey()) {
		s.issuers, s.keyHashes = append(s.issuers, der), append(s.keyHashes, issuer.HashKey())
		s.byteCount += len(der)
	}
}

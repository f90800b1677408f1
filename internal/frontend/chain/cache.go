package chain

import (
	"bytes"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/roots"
)

const (
	// issuerCacheBytes holds about 6,000 chains of an intermediate and a root.
	issuerCacheBytes = 40 << 20
	// issuerOverheadBytes estimates an issuer's memory beyond its DER encoding, with a prepared RSA key.
	issuerOverheadBytes = 2304
)

// issuerChain is an immutable, verified chain from a CA to an accepted root.
type issuerChain struct {
	issuers      []ct.Issuer
	fingerprints []ct.Fingerprint
	// first and key belong to issuers[0].
	first *certificate.Certificate
	key   *certificate.PublicKey
}

func (c *issuerChain) prepend(first *certificate.Certificate, key *certificate.PublicKey) *issuerChain {
	issuer := ct.NewIssuer(first.DER)
	return &issuerChain{
		issuers:      slices.Clip(slices.Concat([]ct.Issuer{issuer}, c.issuers)),
		fingerprints: slices.Concat([]ct.Fingerprint{issuer.Fingerprint}, c.fingerprints),
		first:        first,
		key:          key,
	}
}

// issuerCache maps submitted issuer lists to verified chains. All entries were
// verified against the same root set.
type issuerCache struct {
	seed     maphash.Seed
	maxBytes int

	mutex     sync.Mutex
	roots     *roots.Set
	entries   *simplelru.LRU[uint64, cacheEntry]
	byteCount int
}

type cacheEntry struct {
	// submitted is compared on every hit, so the hash need not resist collisions.
	submitted [][]byte
	chain     *issuerChain
	byteCount int
}

func newIssuerCache(maxBytes int) *issuerCache {
	c := &issuerCache{seed: maphash.MakeSeed(), maxBytes: maxBytes}
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ uint64, evicted cacheEntry) { c.byteCount -= evicted.byteCount })
	return c
}

func (c *issuerCache) hashList(submitted [][]byte) (hash uint64) {
	for _, der := range submitted {
		hash = hash*31 + maphash.Bytes(c.seed, der)
	}
	return hash
}

func (c *issuerCache) get(set *roots.Set, submitted [][]byte) *issuerChain {
	hash := c.hashList(submitted)
	c.mutex.Lock()
	entry, found := c.entries.Get(hash)
	found = found && c.roots == set
	c.mutex.Unlock()
	if !found || !slices.EqualFunc(entry.submitted, submitted, bytes.Equal) {
		return nil
	}
	return entry.chain
}

// add caches chain under its first submittedCount issuers.
func (c *issuerCache) add(set *roots.Set, submittedCount int, chain *issuerChain) {
	entry := cacheEntry{chain: chain}
	for index, issuer := range chain.issuers {
		entry.byteCount += len(issuer.DER) + issuerOverheadBytes
		if index < submittedCount {
			entry.submitted = append(entry.submitted, issuer.DER)
		}
	}
	hash := c.hashList(entry.submitted)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.roots != set {
		c.roots = set
		c.entries.Purge()
	}
	c.entries.Remove(hash)
	c.entries.Add(hash, entry)
	for c.byteCount += entry.byteCount; c.byteCount > c.maxBytes; {
		c.entries.RemoveOldest()
	}
}

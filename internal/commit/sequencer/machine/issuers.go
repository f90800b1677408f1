package machine

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// maxIssuerCacheBytes holds about 2,500 ordinary intermediates.
	maxIssuerCacheBytes = 4 << 20
	issuerOverheadBytes = 256
)

type cachedIssuer struct {
	der []byte
	// sentEpoch is the last epoch with a batch that carries it.
	sentEpoch protocol.Epoch
}

// issuerCache holds a shard's recently used issuers. An evicted one is only sent
// again, by the submit node and then to the members.
type issuerCache struct {
	entries   *simplelru.LRU[ct.Fingerprint, *cachedIssuer]
	byteCount int
}

func newIssuerCache() *issuerCache {
	c := &issuerCache{}
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ ct.Fingerprint, evicted *cachedIssuer) {
		c.byteCount -= len(evicted.der) + issuerOverheadBytes
	})
	return c
}

// attachIssuers sets r.issuers and r.issuersLength, from the cache and supplied.
func (c *issuerCache) attachIssuers(r *request, supplied []ct.Issuer) error {
	// Eviction comes first, so that no supplied issuer is evicted before its use.
	for c.byteCount > maxIssuerCacheBytes {
		c.entries.RemoveOldest()
	}
	for _, issuer := range supplied {
		if !c.entries.Contains(issuer.Fingerprint) {
			c.entries.Add(issuer.Fingerprint, &cachedIssuer{der: issuer.DER})
			c.byteCount += len(issuer.DER) + issuerOverheadBytes
		}
	}
	r.issuers = map[ct.Fingerprint]*cachedIssuer{}
	for _, submitted := range r.submissions.blocks {
		for _, fingerprint := range submitted.fingerprints {
			if r.issuers[fingerprint] != nil {
				continue
			}
			issuer, isCached := c.entries.Get(fingerprint)
			if !isCached {
				return ErrUnknownIssuer
			}
			r.issuers[fingerprint], r.issuersLength = issuer, r.issuersLength+len(issuer.der)
		}
	}
	return nil
}

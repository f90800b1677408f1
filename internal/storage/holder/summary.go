package holder

import (
	"context"
	"crypto/sha256"
	"math"

	"github.com/cespare/xxhash/v2"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// maxFingerprintBytes bounds a message's list of issuers, apart from those of one entry.
const maxFingerprintBytes = 256 << 10

// issuerSet holds the issuers that were reported. It forgets them at maxFingerprintBytes. The zero value is empty.
type issuerSet struct{ isReported map[ct.Fingerprint]bool }

// appendNew appends the issuers of leaf that s lacks, and adds them to s.
func (s *issuerSet) appendNew(fingerprints []byte, leaf ct.Leaf) []byte {
	if s.isReported == nil || len(s.isReported)*sha256.Size >= maxFingerprintBytes {
		s.isReported = map[ct.Fingerprint]bool{}
	}
	for fingerprint := range leaf.Fingerprints() {
		if !s.isReported[fingerprint] {
			s.isReported[fingerprint] = true
			fingerprints = append(fingerprints, fingerprint[:]...)
		}
	}
	return fingerprints
}

// summarizeEntries is like verifyEntries, and also returns what fsck needs from the entries. The summary
// is nil if the copy is archived, a precertificate is not known to match or the issuers are too many; fsck then reads the entries itself.
func (s *Server) summarizeEntries(ctx context.Context, id segment.ID, reader *segment.Reader, challenge uint64) (*storagepb.EntrySummary, error) {
	if reader.IsArchived() {
		return nil, reader.VerifyEntries(nil)
	}
	summary, contentHash, issuers := &storagepb.EntrySummary{}, xxhash.NewWithSeed(challenge), issuerSet{}
	precertificates := staticlog.NewPrecertificateChecker(func(ctx context.Context, path string) ([]byte, error) {
		fingerprint, err := ct.ParseIssuerPath(path)
		if err != nil {
			return nil, err
		}
		return s.options.ReadIssuer(ctx, id.Log, fingerprint)
	})
	isComplete := true
	addPage := func(page []byte) bool {
		summary.EntryBytes += int64(len(page))
		_, _ = contentHash.Write(page) // It cannot fail.
		for len(page) > 0 {
			leaf, rest, err := ct.CutLeaf(page)
			if err != nil || precertificates.CheckLeaves(ctx, ct.Tile{}, leaf) != nil || len(summary.Fingerprints) >= maxFingerprintBytes {
				return false
			}
			summary.Fingerprints, page = issuers.appendNew(summary.Fingerprints, leaf), rest
		}
		return true
	}
	err := reader.VerifyEntries(func(page []byte) error {
		isComplete = isComplete && addPage(page)
		return s.options.Scheduler.WaitForTurn(ctx, scheduler.Verification, segment.EstimatePageCost(page))
	})
	if err != nil || !isComplete {
		return nil, err
	}
	// VerifyEntries has compared the stored keys with those of the entries.
	keys, err := reader.ReadKeys(segment.KeyRange{Last: math.MaxUint16})
	var digests keystore.Digests
	for _, key := range keys {
		digests.Add(key)
	}
	for _, digest := range digests {
		summary.KeyDigests = append(summary.KeyDigests, &storagepb.KeyDigest{Count: digest.Count, Sum: digest.Sum})
	}
	summary.ContentHash = contentHash.Sum64()
	return summary, err
}

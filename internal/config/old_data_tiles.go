package config

import (
	"crypto/sha256"
	"fmt"
	"path"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// maxAgeDays keeps the age within a time.Duration.
const maxAgeDays = 36_500

// OldDataTiles sets the number of local copies of the data tiles whose entries meet both minimums. Without the
// section, nothing depends on the bucket. Zero copies save five sixths of the disks, but make the bucket the
// only copy; use them for shards that would not fit otherwise. See journal/old-tiles-in-the-bucket.md.
type OldDataTiles struct {
	// LocalCopies is 0 or topology.CopyCount. It has no default, because 0 deletes data.
	LocalCopies     *int  `json:"local_copies"`
	MinAgeDays      int   `json:"min_age_days,omitempty"`
	MinNewerEntries int64 `json:"min_newer_entries,omitempty"`
}

// IsZero reports whether the section is absent.
func (o OldDataTiles) IsZero() bool { return o == OldDataTiles{} }

// IsOnlyInBucket reports whether the nodes delete their copies.
func (o OldDataTiles) IsOnlyInBucket() bool { return o.LocalCopies != nil && *o.LocalCopies == 0 }

// GetLocation identifies the objects of the mirror. It is empty without one.
func (e OutsideEvidence) GetLocation() string {
	if !e.HasMirror() {
		return ""
	}
	return strings.ToLower(strings.TrimSuffix(e.Mirror.Endpoint, "/")) + path.Join("/", e.Mirror.Bucket, e.Mirror.Prefix)
}

// ComputeArchiveDigest returns the topology.Node.ArchiveDigest of a node with these settings and roles.
func (s Shared) ComputeArchiveDigest(hasRole func(topology.Role) bool) string {
	if !s.OldDataTiles.IsOnlyInBucket() {
		return ""
	}
	location := ""
	if UsesMirror(hasRole) {
		location = s.OutsideEvidence.GetLocation()
	}
	digest := sha256.Sum256(fmt.Appendln(nil, s.OldDataTiles.MinAgeDays, s.OldDataTiles.MinNewerEntries, location))
	return fmt.Sprintf("%x", digest[:8])
}

func (n *Node) validateOldDataTiles(p *Problems) {
	const field = "old_data_tiles"
	o := n.OldDataTiles
	if o.IsZero() {
		return
	}
	p.Require(o.IsOnlyInBucket() || o.LocalCopies != nil && *o.LocalCopies == topology.CopyCount, field+".local_copies", "must be 0 or %d", topology.CopyCount)
	p.Require(0 <= o.MinAgeDays && o.MinAgeDays <= maxAgeDays, field+".min_age_days", "must be from 0 to %d", maxAgeDays)
	p.Require(o.MinNewerEntries >= 0, field+".min_newer_entries", "must not be negative")
	p.Require(!o.IsOnlyInBucket() || o.MinAgeDays != 0 || o.MinNewerEntries != 0, field, "needs min_age_days, min_newer_entries or both")
	p.Require(n.OutsideEvidence.HasMirror() || !UsesMirror(n.HasRole), field, "needs outside_evidence.mirror, whose bucket has the only copy of the old data tiles")
}

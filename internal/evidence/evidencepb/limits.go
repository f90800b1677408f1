// Package evidencepb defines the calls between nodes that concern witnesses and the mirror.
package evidencepb

// MaxVerifiedEntries bounds a TileRange.
const MaxVerifiedEntries = 1 << 18

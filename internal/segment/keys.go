// Package segment implements the file format of sealed segments.
package segment

import (
	"encoding/binary"
	"math"

	"navarretrust.example/tilelog/internal/ct"
)

// IndexedKey is the deduplication key, index and timestamp of one entry.
type IndexedKey struct {
	Key       ct.DedupKey
	Index     ct.LeafIndex
	Timestamp ct.Timestamp
}

// KeyRange selects the keys whose first two bytes, read as a big-endian number,
// are between First and Last inclusive.
type KeyRange struct {
	First, Last uint16
}

// AllKeys selects every key.
var AllKeys = KeyRange{Last: math.MaxUint16}

// Contains reports whether the range selects key.
func (r KeyRange) Contains(key ct.DedupKey) bool {
	prefix := binary.BigEndian.Uint16(key[:])
	return r.First <= prefix && prefix <= r.Last
}

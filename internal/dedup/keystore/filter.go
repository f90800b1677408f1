package keystore

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	bloomFilter = bloom.FilterPolicy(10)
	// maxFilteredKeysPerPrefix is the density, per 2-byte prefix, of a level of 8.4 million keys.
	maxFilteredKeysPerPrefix = 128
)

// sparseFilter gives a Bloom filter only to the tables of small levels. Pebble
// reads a table's filter whole, so a filter that does not stay in the block
// cache costs far more than the one data block that it saves. Keys are uniform,
// so a table's key density gives the size of its level.
type sparseFilter struct {
	maxKeysPerPrefix int
}

func (sparseFilter) Name() string { return "tilelog.sparse_bloom.v1" }

// MayContain treats a filter of one byte, which no Bloom filter is, as absent.
func (sparseFilter) MayContain(filterType pebble.FilterType, filter, key []byte) bool {
	return len(filter) == 1 || bloomFilter.MayContain(filterType, filter, key)
}

func (f sparseFilter) NewWriter(filterType pebble.FilterType) pebble.FilterWriter {
	return &sparseFilterWriter{policy: f, bloom: bloomFilter.NewWriter(filterType)}
}

type sparseFilterWriter struct {
	policy sparseFilter
	// bloom is nil once the table has proved dense.
	bloom                 pebble.FilterWriter
	keyCount, prefixCount int
	lastPrefix            [2]byte
}

func (w *sparseFilterWriter) AddKey(key []byte) {
	if w.bloom == nil {
		return
	}
	w.bloom.AddKey(key)
	w.keyCount++
	if len(key) == keyLength && [2]byte(key) != w.lastPrefix {
		w.lastPrefix = [2]byte(key)
		w.prefixCount++
	}
	if w.keyCount > w.policy.maxKeysPerPrefix*(w.prefixCount+1) {
		w.bloom = nil
	}
}

func (w *sparseFilterWriter) Finish(destination []byte) []byte {
	finished := w.bloom
	*w = sparseFilterWriter{policy: w.policy, bloom: bloomFilter.NewWriter(pebble.TableFilter)}
	if finished == nil {
		return append(destination, 0)
	}
	return finished.Finish(destination)
}

package keystore

import (
	"hash/maphash"
	"sort"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// minChainCount is the mean number of records in a memtable that spans flushEntries.
	minChainCount = flushEntries / PartitionCount
	// A memtable's capacity exceeds its chain count by 1/slackDivisor, for the records that arrive during its flush.
	slackDivisor = 8
)

var chainSeed = maphash.MakeSeed()

// memtable is a chained hash table of the records after a partition's last run. A Go
// map would repeat each key, and more than double its size: see journal/index-resources.md.
type memtable struct {
	// records is in index order. Its elements never change.
	records []record
	// heads has the newest record of each chain, and links the next older one of each record. Both hold
	// an index in records plus 1, or 0 at the end of the chain. The length of heads is a power of two.
	heads, links []int32
}

// newMemtable returns a memtable of records, with room for expectedCount or about as many.
func newMemtable(records []record, expectedCount int) memtable {
	chainCount := minChainCount
	for chainCount+chainCount/slackDivisor < max(expectedCount, len(records)) {
		chainCount *= 2
	}
	capacity := chainCount + chainCount/slackDivisor
	m := memtable{records: make([]record, 0, capacity), heads: make([]int32, chainCount), links: make([]int32, 0, capacity)}
	for i := range records {
		m.addRecord(&records[i])
	}
	return m
}

func (m *memtable) getHead(key *ct.DedupKey) *int32 {
	return &m.heads[maphash.Bytes(chainSeed, key[:])&uint64(len(m.heads)-1)]
}

func (m *memtable) addRecord(r *record) {
	if len(m.records) == cap(m.records) {
		*m = newMemtable(m.records, len(m.records)+1)
	}
	head := m.getHead(r.getKey())
	m.records = append(m.records, *r)
	m.links = append(m.links, *head)
	*head = int32(len(m.records))
}

// findKey returns the oldest record of key.
func (m *memtable) findKey(key *ct.DedupKey) (match Match) {
	if m.heads == nil {
		return match
	}
	for link := *m.getHead(key); link != 0; link = m.links[link-1] {
		if r := &m.records[link-1]; *r.getKey() == *key {
			match = r.getMatch()
		}
	}
	return match
}

// removeRecords removes the entries below size. A memtable that then has records expects as many as it had.
func (m *memtable) removeRecords(size ct.TreeSize) {
	first := sort.Search(len(m.records), func(i int) bool { return ct.TreeSize(m.records[i].getIndex()) >= size })
	if first == len(m.records) {
		*m = memtable{}
	} else {
		*m = newMemtable(m.records[first:], first)
	}
}

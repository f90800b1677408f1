package keystore

import (
	"hash/maphash"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// chainCount is the mean number of records in a memtable that is due for a flush.
	chainCount = flushEntries / PartitionCount
	// memtableCapacity adds the records that arrive during the flush.
	memtableCapacity = chainCount + chainCount/8
)

var chainSeed = maphash.MakeSeed()

// memtable is a chained hash table of the records after a partition's last run. A Go
// map would repeat each key, and more than double its size: see journal/index-resources.md.
type memtable struct {
	// records is in index order. Its elements never change.
	records []record
	// heads has the newest record of each chain, and links the next older one of each
	// record. Both hold an index in records plus 1, or 0 at the end of the chain.
	heads *[chainCount]int32
	links []int32
}

func (m *memtable) getHead(key *ct.DedupKey) *int32 {
	return &m.heads[maphash.Bytes(chainSeed, key[:])%chainCount]
}

func (m *memtable) addRecord(r record) {
	if m.heads == nil {
		// With its full capacity from the first record, a shard's memory does not depend on its traffic.
		*m = memtable{records: make([]record, 0, memtableCapacity), heads: new([chainCount]int32), links: make([]int32, 0, memtableCapacity)}
	}
	head := m.getHead(r.getKey())
	m.records, m.links = append(m.records, r), append(m.links, *head)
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

// removeRecords removes the entries below size.
func (m *memtable) removeRecords(size ct.TreeSize) {
	previous := m.records
	*m = memtable{}
	for i := range previous {
		if ct.TreeSize(previous[i].getIndex()) >= size {
			m.addRecord(previous[i])
		}
	}
}

package machine

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
)

// keySeed keeps submitters from choosing keys that collide. It affects no result.
var keySeed = maphash.MakeSeed()

// keyTable finds keys among consecutive entries. A miss, which is the usual case, reads one
// cache line of a table of 4 bytes per slot. See journal/compressed-blocks.md.
type keyTable struct {
	outcome Outcome
	// records[i] is the entry at start+i.
	start   ct.LeafIndex
	records []ct.KeyRecord
	// slots is a hash table with linear probing, at most half full. A slot is zero, or has a
	// position in records plus one in its low bits, and bits of the key's hash in the others.
	slots []uint32
}

func newKeyTable(outcome Outcome, start ct.LeafIndex, capacity int) *keyTable {
	return &keyTable{outcome: outcome, start: start, records: make([]ct.KeyRecord, 0, capacity), slots: make([]uint32, 2<<bits.Len(uint(capacity)))}
}

// findSlot returns the slot of key, which is empty if the table lacks it, and the high bits for that slot.
func (t *keyTable) findSlot(key *ct.DedupKey) (slot *uint32, tag uint32) {
	hash, mask := maphash.Bytes(keySeed, key[:]), uint32(len(t.slots)-1)
	tag = uint32(hash>>32) &^ mask
	for index := uint32(hash); ; index++ {
		if slot = &t.slots[index&mask]; *slot == 0 || *slot&^mask == tag && t.records[*slot&mask-1].Key == *key {
			return slot, tag
		}
	}
}

func (t *keyTable) get(key ct.DedupKey) (_ Result, isFound bool) {
	slot, tag := t.findSlot(&key)
	if *slot == 0 {
		return Result{}, false
	}
	position := *slot - tag - 1
	return Result{Outcome: t.outcome, Index: t.start + ct.LeafIndex(position), Timestamp: t.records[position].Timestamp}, true
}

// add appends the next entry. Where a key occurs twice, the lowest index wins.
func (t *keyTable) add(record ct.KeyRecord) {
	if 2*len(t.records) >= len(t.slots) {
		t.records, t.slots = slices.Grow(t.records, len(t.records)), make([]uint32, 2*len(t.slots))
		for position := range t.records {
			t.indexRecord(position)
		}
	}
	t.records = append(t.records, record)
	t.indexRecord(len(t.records) - 1)
}

func (t *keyTable) indexRecord(position int) {
	if slot, tag := t.findSlot(&t.records[position].Key); *slot == 0 {
		*slot = tag | uint32(position+1)
	}
}

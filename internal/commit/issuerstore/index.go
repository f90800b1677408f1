package issuerstore

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/format/ct"
)

// A slot is all zeros, or a tag, the issuer's 48-bit offset and the CRC-32C of both.
const (
	tagLength      = 6
	checksumOffset = 12
	slotLength     = 16
	slotsPerRead   = 16

	firstTableSlotCount = 64
	tableGrowthFactor   = 8
)

var errIndexDamaged = errors.New("issuer index is damaged")

// index maps fingerprints to offsets in the data file. Its file is a series of hash
// tables with linear probing. Once one is half full, insertions go to the next,
// larger one, so no slot is ever moved.
type index struct {
	salt uint64
	// mutex keeps readers from seeing a partly written slot.
	mutex sync.RWMutex
	file  vfs.File
}

type table struct{ firstSlot, slotCount int64 }

var firstTable = table{0, firstTableSlotCount}

func (t table) getNext() table {
	return table{t.firstSlot + t.slotCount, t.slotCount * tableGrowthFactor}
}

// countPrecedingIssuers returns the capacity of the tables before t.
func (t table) countPrecedingIssuers() int64 { return t.firstSlot / 2 }

type key struct {
	hash uint64
	tag  [tagLength]byte
}

func (x *index) computeKey(fingerprint ct.Fingerprint) key {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(fingerprint[:], x.salt))
	return key{binary.BigEndian.Uint64(digest[:]), [tagLength]byte(digest[8:])}
}

// probeTable returns the offsets under k's tag, and the position of the free slot
// that ends its probe sequence. A slot whose offset is not below dataLength belongs to a
// later or an interrupted Flush, and is free.
func (x *index) probeTable(t table, k key, dataLength int64) (offsets []int64, freePosition int64, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	var buffer [slotsPerRead * slotLength]byte
	for probeCount := int64(0); probeCount < t.slotCount; {
		first := int64((k.hash + uint64(probeCount)) % uint64(t.slotCount))
		slots, position := buffer[:min(slotsPerRead, t.slotCount-first)*slotLength], (t.firstSlot+first)*slotLength
		if length, err := x.file.ReadAt(slots, position); length < len(slots) {
			if errors.Is(err, io.EOF) {
				err = errIndexDamaged
			}
			return nil, 0, err
		}
		for slot := range slices.Chunk(slots, slotLength) {
			offset := int64(binary.BigEndian.Uint64(slot[tagLength:]) >> 16)
			switch {
			case [slotLength]byte(slot) == [slotLength]byte{}:
				return offsets, position, nil
			case binary.BigEndian.Uint32(slot[checksumOffset:]) != computeChecksum(position, slot[:checksumOffset]):
				return nil, 0, errIndexDamaged
			case offset >= dataLength:
				return offsets, position, nil
			case [tagLength]byte(slot) == k.tag:
				offsets = append(offsets, offset)
			}
			position, probeCount = position+slotLength, probeCount+1
		}
	}
	return nil, 0, errIndexDamaged
}

// listCandidates returns the offsets in state at which the issuer may be.
func (x *index) listCandidates(fingerprint ct.Fingerprint, state State) (candidates []int64, err error) {
	k := x.computeKey(fingerprint)
	for t := firstTable; t.countPrecedingIssuers() < state.Count; t = t.getNext() {
		offsets, _, err := x.probeTable(t, k, state.Length)
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, offsets...)
	}
	return candidates, nil
}

// insert adds the issuer that follows precedingCount others.
func (x *index) insert(issuer storedIssuer, precedingCount int64) error {
	t, k := firstTable, x.computeKey(issuer.Fingerprint)
	for t.getNext().countPrecedingIssuers() <= precedingCount {
		t = t.getNext()
	}
	var slot [slotLength]byte
	if t.countPrecedingIssuers() == precedingCount {
		// The file covers whole tables, so that a truncation does not look like free slots.
		if err := x.writeSlot(slot, (t.getNext().firstSlot-1)*slotLength); err != nil {
			return err
		}
	}
	_, position, err := x.probeTable(t, k, issuer.offset)
	if err != nil {
		return err
	}
	copy(slot[:], k.tag[:])
	binary.BigEndian.PutUint64(slot[tagLength:], uint64(issuer.offset)<<16)
	binary.BigEndian.PutUint32(slot[checksumOffset:], computeChecksum(position, slot[:checksumOffset]))
	return x.writeSlot(slot, position)
}

// insertAll durably adds the issuers that follow precedingCount others.
func (x *index) insertAll(issuers []storedIssuer, precedingCount int64) error {
	for i, issuer := range issuers {
		if err := x.insert(issuer, precedingCount+int64(i)); err != nil {
			return err
		}
	}
	return x.file.SyncData()
}

func (x *index) writeSlot(slot [slotLength]byte, position int64) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	_, err := x.file.WriteAt(slot[:], position)
	return err
}

func (x *index) replaceFile(file vfs.File) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	file, x.file = x.file, file
	return file.Close()
}

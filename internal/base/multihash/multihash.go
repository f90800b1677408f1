// Package multihash computes the SHA-256 hashes of many short messages, in the 16 lanes of AVX-512.
// Other processors, long messages and small batches use crypto/sha256. See journal/multihash.md.
package multihash

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sync"
)

//go:generate go run -C generator . -out ../lanes_amd64.s -stubs ../lanes_amd64.go -pkg multihash

const (
	laneCount = 16
	allLanes  = 1<<laneCount - 1
	// laneBytes bounds a padded message. A longer one would keep its lane busy long after the others.
	laneBytes = 41 * sha256.BlockSize
	// minPaddingBytes is the terminator and the length.
	minPaddingBytes = 9
	// minLaneCount is the number of messages from which the lanes are faster than the SHA instructions.
	minLaneCount = 8
)

var initialState = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}

// Batch is a set of messages that are being hashed. It is not safe for concurrent use.
type Batch struct {
	// state has word i of each lane's hash in state[i].
	state [8][laneCount]uint32
	// A busy lane's remaining blocks are content[offsets[lane]:ends[lane]]. In a free lane, both are equal.
	offsets, ends [laneCount]uint32
	// content has one block after the last lane, because a free lane reads at its end.
	content   [laneCount*laneBytes + sha256.BlockSize]byte
	lengths   [laneCount]int
	outputs   [laneCount]*[sha256.Size]byte
	busyLanes uint16
	// hasStarted means that some lane has hashed a block.
	hasStarted bool
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty batch. The caller must call Finish once.
func NewBatch() *Batch { return batches.Get().(*Batch) }

// Add stores the hash of prefix followed by message in output, at the latest during Finish. It retains only output.
func (b *Batch) Add(output *[sha256.Size]byte, prefix, message []byte) {
	length := len(prefix) + len(message)
	if !hasLanes || length+minPaddingBytes > laneBytes {
		hasher := sha256.New()
		hasher.Write(prefix)
		hasher.Write(message)
		hasher.Sum(output[:0])
		return
	}
	if b.busyLanes == allLanes {
		b.finishAnyLane()
	}
	lane := bits.TrailingZeros16(^b.busyLanes)
	padded := b.content[lane*laneBytes:][:(length+minPaddingBytes+sha256.BlockSize-1)&^(sha256.BlockSize-1)]
	copy(padded[copy(padded, prefix):], message)
	clear(padded[length:])
	padded[length] = 0x80
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(length))
	for i, word := range &initialState {
		b.state[i][lane] = word
	}
	b.offsets[lane], b.ends[lane] = uint32(lane*laneBytes), uint32(lane*laneBytes+len(padded))
	b.lengths[lane], b.outputs[lane] = length, output
	b.busyLanes |= 1 << lane
}

// finishAnyLane frees at least one lane. One must be busy.
func (b *Batch) finishAnyLane() {
	finished := compressBlocks(&b.state, &b.content[0], &b.offsets, &b.ends)
	b.busyLanes &^= finished
	b.hasStarted = true
	for ; finished != 0; finished &= finished - 1 {
		lane := bits.TrailingZeros16(finished) % laneCount
		for i := range b.state {
			binary.BigEndian.PutUint32(b.outputs[lane][4*i:], b.state[i][lane])
		}
	}
}

// Finish completes all outputs. The batch must not be used afterwards.
func (b *Batch) Finish() {
	for b.busyLanes != 0 && (b.hasStarted || bits.OnesCount16(b.busyLanes) >= minLaneCount) {
		b.finishAnyLane()
	}
	for ; b.busyLanes != 0; b.busyLanes &= b.busyLanes - 1 {
		lane := bits.TrailingZeros16(b.busyLanes)
		*b.outputs[lane] = sha256.Sum256(b.content[lane*laneBytes:][:b.lengths[lane]])
		b.offsets[lane] = b.ends[lane]
	}
	clear(b.outputs[:])
	b.hasStarted = false
	batches.Put(b)
}

package segment

import (
	"math/bits"
	"sync"
)

const (
	// A buffer's capacity has classBits significant bits after the first, so under a quarter of it is unused.
	classBits = 2
	// minBufferBytes is the length of a hash tile.
	minBufferBytes = 8 << 10
)

// pageBuffers has a pool for each capacity from minBufferBytes to PageBytes. It is never modified.
var pageBuffers = func() map[int]*sync.Pool {
	pools := map[int]*sync.Pool{}
	for capacity := minBufferBytes; capacity <= PageBytes; capacity = roundUpCapacity(capacity + 1) {
		pools[capacity] = &sync.Pool{New: func() any { return new(make([]byte, capacity)) }}
	}
	return pools
}()

func roundUpCapacity(length int) int {
	last := max(length, minBufferBytes) - 1
	return last | (1<<(bits.Len(uint(last))-1-classBits) - 1) + 1
}

// TakeBuffer returns length bytes of arbitrary content. Calling ReleaseBuffer is optional.
func TakeBuffer(length int) []byte {
	if pool := pageBuffers[roundUpCapacity(length)]; pool != nil {
		return (*pool.Get().(*[]byte))[:length]
	}
	return make([]byte, length)
}

// ReleaseBuffer lets TakeBuffer reuse buffer, to which the caller must have the only reference.
func ReleaseBuffer(buffer []byte) {
	if pool := pageBuffers[cap(buffer)]; pool != nil {
		pool.Put(&buffer)
	}
}

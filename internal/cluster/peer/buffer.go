package peer

import "sync"

// buffer is held only during a use, so an idle link has none, and a busy one allocates none.
type buffer struct{ bytes []byte }

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// takeBuffer returns an empty buffer of at least capacity.
func takeBuffer(capacity int) *buffer {
	b := buffers.Get().(*buffer)
	if cap(b.bytes) < capacity {
		b.bytes = make([]byte, 0, 2*capacity) // The lengths of consecutive messages vary.
	}
	return b
}

// release accepts nil.
func (b *buffer) release() {
	if b != nil {
		b.bytes = b.bytes[:0]
		buffers.Put(b)
	}
}

package public

import "sync"

// writeBatch collects the parts of a response. Otherwise the header and each TLS record of 16 KiB
// take a system call, and those cost more than the encryption. See journal/sealed-tile-reads.md.
type writeBatch struct {
	// mutex is needed because another goroutine may close the TLS connection, which writes an alert.
	mutex sync.Mutex
	// pending is nil outside a batch.
	pending []byte
}

// collect reports whether content has joined a batch.
func (b *writeBatch) collect(content []byte) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pending != nil {
		b.pending = append(b.pending, content...)
	}
	return b.pending != nil
}

func (b *writeBatch) swap(next []byte) (previous []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous, b.pending = b.pending, next
	return previous
}

// StartBatch implements read.Socket.
func (s *socket) StartBatch(buffer []byte) { s.batch.swap(buffer[:0]) }

// SendBatch implements read.Socket.
func (s *socket) SendBatch() error {
	_, err := s.Write(s.batch.swap(nil))
	return err
}

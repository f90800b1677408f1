package public

import "sync"

// writeBatch collects the TLS records of a response. crypto/tls writes each record of 16 KiB by itself,
// and those system calls cost more than the encryption. See journal/sealed-tile-reads.md.
type writeBatch struct {
	// mutex is needed because another goroutine may close the TLS connection, which writes an alert.
	mutex sync.Mutex
	// records is nil outside a batch.
	records []byte
}

// collect reports whether content has joined a batch.
func (b *writeBatch) collect(content []byte) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.records != nil {
		b.records = append(b.records, content...)
	}
	return b.records != nil
}

func (b *writeBatch) swap(next []byte) (previous []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous, b.records = b.records, next
	return previous
}

// StartBatch implements read.Socket.
func (s *socket) StartBatch(buffer []byte) { s.batch.swap(buffer[:0]) }

// SendBatch implements read.Socket.
func (s *socket) SendBatch() error {
	_, err := s.Write(s.batch.swap(nil))
	return err
}

package admission

import (
	"sync"

	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// clientMemoryPercent leaves a reserve for other clients when one fills the node.
const clientMemoryPercent = 75

// A client is large while it holds more than largeClientPercent of the capacity. Large
// clients leave smallClientsPercent of it to the others.
const largeClientPercent, smallClientsPercent = 1, 2

var (
	errMemory       = refusal.MemoryLimit.Errorf("the node is overloaded: bytes in flight exceed the limit for this request's priority")
	errClientMemory = refusal.ClientLimit.Errorf("this client's requests hold %d%% of the request memory for this priority", clientMemoryPercent)
)

// Memory bounds the bytes that requests in flight retain.
type Memory struct {
	capacity int

	mutex        sync.Mutex
	used         int
	usedByClient [bucketCount]int
	// largestBucket is that of the last client to have grown beyond the previous largest one.
	largestBucket uint64
	// usedByLargeClients is their part of used.
	usedByLargeClients int
}

// NewMemory returns a budget of capacity bytes.
func NewMemory(capacity int) *Memory { return &Memory{capacity: capacity} }

// GetUsedBytes returns the sum of all reservations.
func (m *Memory) GetUsedBytes() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.used
}

// Reservation is one request's part of a Memory.
type Reservation struct {
	memory *Memory
	bucket uint64
	size   int
}

// NewReservation returns an empty reservation, which the caller must Release.
func (m *Memory) NewReservation(client Client) Reservation {
	return Reservation{memory: m, bucket: client.computeBucket()}
}

// Grow reserves size more bytes, unless usage would exceed limitPercent of the
// capacity, or the client's share. With size 0 it only checks the limits.
// Against other clients, one client counts for at most clientMemoryPercent of any limit.
// So do all large clients together against a small one.
func (r *Reservation) Grow(size, limitPercent int) error {
	m := r.memory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	limit, countedBytes, clientUsed := m.capacity/100*limitPercent, m.used, m.usedByClient[r.bucket]
	totalLimit, dominantBytes := m.capacity, m.usedByLargeClients
	if m.isLarge(clientUsed) {
		totalLimit, dominantBytes = m.capacity/100*(100-smallClientsPercent), 0
		if r.bucket != m.largestBucket {
			dominantBytes = m.usedByClient[m.largestBucket]
		}
	}
	countedBytes -= max(0, dominantBytes-limit*clientMemoryPercent/100)
	if countedBytes+size > limit || size > 0 && m.used+size > totalLimit || clientUsed+size > m.capacity/100*clientMemoryPercent {
		// Without competing clients, the limit is the node's.
		if clientUsed < m.used && clientUsed+size > limit*clientMemoryPercent/100 {
			return errClientMemory
		}
		return errMemory
	}
	if r.addBytes(size); m.usedByClient[r.bucket] > m.usedByClient[m.largestBucket] {
		m.largestBucket = r.bucket
	}
	return nil
}

// Release empties the reservation.
func (r *Reservation) Release() {
	r.memory.mutex.Lock()
	defer r.memory.mutex.Unlock()
	r.addBytes(-r.size)
}

func (r *Reservation) addBytes(size int) {
	m := r.memory
	r.size += size
	m.used += size
	clientUsed := &m.usedByClient[r.bucket]
	if m.isLarge(*clientUsed) {
		m.usedByLargeClients -= *clientUsed
	}
	if *clientUsed += size; m.isLarge(*clientUsed) {
		m.usedByLargeClients += *clientUsed
	}
}

func (m *Memory) isLarge(clientUsed int) bool { return clientUsed > m.capacity/100*largeClientPercent }

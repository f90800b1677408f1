package sequencer

import "sync"

// maxInlineBytes is the length of a round whose encryption costs about as much as waking a thread.
const maxInlineBytes = 64 << 10

// sendQueue sends the writes to one member in order. Each term bounds the bytes of its own calls.
type sendQueue struct {
	// send must not block.
	send func(*round)

	mutex sync.Mutex
	// rounds[0] is being sent.
	rounds []*round
}

// add reports whether the caller must call startSending.
func (q *sendQueue) add(r *round) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.rounds = append(q.rounds, r)
	return len(q.rounds) == 1
}

// startSending sends the first round itself if length is small, and leaves all else to a goroutine.
func (q *sendQueue) startSending(length int) {
	if length > maxInlineBytes || q.sendFirst() {
		go func() {
			for hasMore := true; hasMore; {
				hasMore = q.sendFirst()
			}
		}()
	}
}

func (q *sendQueue) sendFirst() (hasMore bool) {
	q.mutex.Lock()
	first := q.rounds[0]
	q.mutex.Unlock()
	q.send(first)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.rounds[0] = nil
	q.rounds = q.rounds[1:]
	return len(q.rounds) > 0
}

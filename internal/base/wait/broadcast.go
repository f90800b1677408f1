package wait

import "sync"

// Broadcast wakes any number of waiters. The zero value is ready for concurrent use.
type Broadcast struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// GetChannel returns a channel that the next WakeAll closes. Call it before reading the state that WakeAll announces.
func (b *Broadcast) GetChannel() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

// WakeAll closes the current channel.
func (b *Broadcast) WakeAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}

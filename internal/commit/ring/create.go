package ring

import (
	"errors"
	"time"
)

// CreateKeys writes a placeholder to each key that state lacks (R1). It succeeds if another node created
// the key first. The caller then repeats Find.
func (r *Ring) CreateKeys(state State, callback func(error)) {
	c := &creation{ring: r, callback: callback, placeholder: header{headNumber: state.Number}}
	if state.Number > 0 {
		// Without this record, the chain would seem intact once the keys of its last objects exist again.
		c.placeholder.behindReason = "keys of the ring were missing, and were created again"
	}
	for slot, tag := range state.tags {
		if tag == "" {
			c.slots = append(c.slots, slot)
		}
	}
	r.watchAnswers(&c.lastAnswerTime, func() { c.finish(newTimeoutError(c.lastError)) })
	r.env.After(0, c.createNextKeys)
}

type creation struct {
	ring        *Ring
	placeholder header
	// slots has the keys that await their first PUT.
	slots          []int
	activeCount    int
	lastError      error
	lastAnswerTime time.Time
	// callback is nil after the result.
	callback func(error)
}

func (c *creation) createNextKeys() {
	for len(c.slots) > 0 && c.activeCount < maxParallelRequests {
		signer := c.ring.options.Signer
		c.createKey(c.slots[0], Content{signer, [][]byte{c.placeholder.encode(signer, c.ring.env.Random())}})
		c.slots = c.slots[1:]
		c.activeCount++
	}
	if c.activeCount == 0 {
		c.finish(nil)
	}
}

func (c *creation) createKey(slot int, content Content) {
	if c.callback == nil {
		return
	}
	sendTime := c.ring.env.Now()
	c.ring.options.Store.PutSlot(slot, "", content, AnswerTimeout/2, func(_ Version, err error) {
		if err != nil && !errors.Is(err, ErrConflict) {
			c.lastError = err
			c.ring.env.After(max(0, sendTime.Add(keyWriteInterval).Sub(c.ring.env.Now())), func() { c.createKey(slot, content) })
			return
		}
		c.activeCount--
		c.lastAnswerTime = c.ring.env.Now()
		c.createNextKeys()
	})
}

func (c *creation) finish(err error) {
	if callback := c.callback; callback != nil {
		c.callback = nil
		callback(err)
	}
}

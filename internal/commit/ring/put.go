package ring

import (
	"bytes"
	"fmt"
	"time"
)

const (
	maxRequestTimeout = 30 * time.Second
	// A PUT is in doubt once it has had no answer for keyWriteInterval and the time of its transfer at this rate. Each
	// attempt doubles the latter, so that the attempts do not saturate a slow link.
	expectedBytesPerSecond = 20 << 20
	maxDoublingCount       = 4
	// minBytesPerSecond extends the timeout of a PUT.
	minBytesPerSecond = 256 << 10
)

// put writes one object. Every attempt is the same request, so at most one takes effect (R6).
type put struct {
	writer   *Writer
	header   header
	slot     int
	expected Tag
	content  Content

	startTime, sendTime time.Time
	// resolvedCount equals attemptCount once the key is being read for the last attempt.
	attemptCount, resolvedCount int
	isAcknowledged              bool
}

func (p *put) isDone() bool { return p.isAcknowledged || p.writer.isStopped() }

func (p *put) send() {
	if p.isDone() {
		return
	}
	ring := p.writer.ring
	p.attemptCount++
	p.sendTime = ring.env.Now()
	attempt := p.attemptCount
	resolveOnce := func() {
		if p.resolvedCount < attempt {
			p.resolvedCount = attempt
			p.readKey()
		}
	}
	ring.options.Store.PutSlot(p.slot, p.expected, p.content, maxRequestTimeout+p.getTransferTime(minBytesPerSecond), func(version Version, err error) {
		switch {
		case p.isDone():
		case err == nil:
			p.acknowledge(version)
		default:
			p.writer.lastError = err
			resolveOnce()
		}
	})
	if attempt == 1 {
		ring.env.After(ring.putDurations.getSlowDuration(), p.hedge)
	}
	// The attempt continues meanwhile, so a slow service still completes it.
	ring.env.After(keyWriteInterval+p.getTransferTime(expectedBytesPerSecond)<<min(attempt-1, maxDoublingCount), resolveOnce)
}

func (p *put) getTransferTime(bytesPerSecond int) time.Duration {
	return time.Duration(p.content.getLength()) * time.Second / time.Duration(bytesPerSecond)
}

// readKey learns the result of the attempts so far. The header has a nonce and the head, so it identifies the object.
func (p *put) readKey() {
	if p.isDone() {
		return
	}
	ring, encodedHeader := p.writer.ring, p.content.parts[0]
	ring.options.Store.GetSlot(p.slot, len(encodedHeader), AnswerTimeout, func(object Object, err error) {
		switch {
		case p.isDone():
		case err == nil && bytes.Equal(object.Content, encodedHeader):
			p.acknowledge(object.Version)
		case err == nil && object.Tag != p.expected:
			p.writer.fail(fmt.Errorf("%w: the key of object %d has tag %q, expected %q", ErrSuperseded, p.header.number, object.Tag, p.expected))
		default:
			if err != nil {
				p.writer.lastError = err
			}
			ring.env.After(max(0, p.sendTime.Add(keyWriteInterval).Sub(ring.env.Now())), p.send)
		}
	})
}

func (p *put) acknowledge(version Version) {
	w := p.writer
	p.isAcknowledged, p.content = true, Content{}
	w.ring.putDurations = w.ring.putDurations.add(w.ring.env.Now().Sub(p.startTime))
	w.tags[p.slot], w.writeTimes[p.slot] = version.Tag, w.ring.env.Now()
	w.serviceTime = selectLaterTime(w.serviceTime, version.ServiceTime)
	w.confirmObjects()
}

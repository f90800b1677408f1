package ring

import (
	"bytes"
	"slices"
	"time"
)

// Every receipt waits for all earlier PUTs, so the service's slowest answers decide the tail
// of its latency. A slow PUT is therefore sent once more. See journal/synchronous-latency.md.
const (
	// A PUT is slow after slowPutFactor times the median of the last putSampleCount, and at least minSlowPutDuration.
	slowPutFactor      = 1.7
	putSampleCount     = 31
	minSlowPutDuration = 100 * time.Millisecond
	// defaultSlowPutDuration applies to a node's first PUT.
	defaultSlowPutDuration = 200 * time.Millisecond
)

// putDurations has those of a node's last acknowledged PUTs, oldest first.
type putDurations []time.Duration

func (d putDurations) add(duration time.Duration) putDurations {
	return append(d[max(0, len(d)+1-putSampleCount):], duration)
}

func (d putDurations) getSlowDuration() time.Duration {
	if len(d) == 0 {
		return defaultSlowPutDuration
	}
	median := slices.Sorted(slices.Values(d))[len(d)/2]
	return max(minSlowPutDuration, time.Duration(slowPutFactor*float64(median)))
}

// hedge covers both a slow request and a slow response of the first attempt. It can
// only acknowledge the object: every other conclusion is left to readKey.
func (p *put) hedge() {
	if p.isDone() || p.resolvedCount > 0 {
		return
	}
	p.acknowledgeIfStored()
	p.writer.ring.options.Store.PutSlot(p.slot, p.expected, p.content, maxRequestTimeout, func(version Version, err error) {
		switch {
		case p.isDone():
		case err == nil:
			p.acknowledge(version)
		default:
			p.acknowledgeIfStored()
		}
	})
}

func (p *put) acknowledgeIfStored() {
	p.writer.ring.options.Store.GetSlot(p.slot, len(p.content.parts[0]), AnswerTimeout, func(object Object, err error) {
		if !p.isDone() && err == nil && bytes.Equal(object.Content, p.content.parts[0]) {
			p.acknowledge(object.Version)
		}
	})
}

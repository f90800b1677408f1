package machine

import (
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// Queue delay is the time for which a request waits because of other work. Distance, an fsync, the
// lock, the wait for the next round and a takeover are not part of it. See journal/queue-delay.md.

// computeRoundDelay returns for how long r has waited beyond the first round that could have taken it.
func (c *committer) computeRoundDelay(r *request) time.Duration {
	now := c.env.Now()
	return max(0, min(now.Sub(r.roundTime), now.Sub(c.firstDequeueTime)))
}

// recordAppendDelay follows the response with which f has accepted a head. The batches that it makes durable
// have waited for as long as they took beyond the member's own work and the round trip of a poll, whose link has no backlog.
func (c *committer) recordAppendDelay(f *follower, response *protocolpb.Response) {
	for _, b := range c.batches[c.publishedCount:] {
		if !b.times.Durable.IsZero() || !c.replicator.isDurable(b.head) {
			continue
		}
		b.times.Durable = c.env.Now()
		if response.ServiceNanoseconds != nil && c.published.Exists() {
			unloadedLatency := c.machine.peers[f.name].roundTrip + time.Duration(response.GetServiceNanoseconds())
			b.appendDelay = max(0, b.times.Durable.Sub(b.times.Sequenced)-unloadedLatency)
		}
	}
}

// newAnswer returns the answer to r, which is one of the requests of b.
func (b *batch) newAnswer(r *request, publication *protocolpb.Request) Answer {
	return Answer{Results: r.results, Publication: publication, Times: b.times, QueueDelay: r.roundDelay + b.appendDelay}
}

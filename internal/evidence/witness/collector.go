package witness

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// MaxCheckpointAge is how long a checkpoint is served, and preferred to newer ones that
// have fewer cosignatures.
const MaxCheckpointAge = 10 * time.Second

const maxAge = ct.Timestamp(MaxCheckpointAge / time.Millisecond)

// maxPredecessorAge keeps an idle synchronous shard's previous checkpoint until the witnesses have the next.
const maxPredecessorAge = ct.Timestamp((protocol.SynchronousIdleInterval + 2*time.Second) / time.Millisecond)

// Collector merges the cosignatures of one shard. The zero value is usable, and
// safe for concurrent use.
type Collector struct {
	mutex  sync.Mutex
	recent []cosignedCheckpoint
	// newestTimestamp is that of the newest checkpoint, cosigned or not.
	newestTimestamp ct.Timestamp
	// previousTimestamp is the value that newestTimestamp had before.
	previousTimestamp ct.Timestamp
	// minTimestamp excludes the attempts that were pending at the last Clear.
	minTimestamp ct.Timestamp
	// servedTimestamp is that of the last result of BuildNote.
	servedTimestamp ct.Timestamp
}

type cosignedCheckpoint struct {
	ct.Checkpoint
	linesByWitness map[string][]byte
}

func (c *Collector) addCosignature(checkpoint ct.Checkpoint, witnessName string, line []byte) {
	c.DiscardExpired(checkpoint.Timestamp)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if checkpoint.Timestamp+maxAge < c.newestTimestamp || checkpoint.Timestamp < c.minTimestamp {
		return
	}
	for _, other := range c.recent {
		if other.TreeHead == checkpoint.TreeHead {
			other.linesByWitness[witnessName] = line
			return
		}
	}
	c.recent = append(c.recent, cosignedCheckpoint{checkpoint, map[string][]byte{witnessName: line}})
}

// DiscardExpired discards the checkpoints that are more than maxAge older than timestamp.
func (c *Collector) DiscardExpired(timestamp ct.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if timestamp > c.newestTimestamp {
		c.previousTimestamp, c.newestTimestamp = c.newestTimestamp, timestamp
	}
	c.recent = slices.DeleteFunc(c.recent, func(other cosignedCheckpoint) bool {
		return other.Timestamp+maxAge < timestamp && (other.Timestamp != c.previousTimestamp || other.Timestamp+maxPredecessorAge < timestamp)
	})
}

// ObserveNewest is like DiscardExpired for a checkpoint that the sequencer has just read. That one counts
// even if a Clear has excluded it, because an idle synchronous shard signs no other for 12 s.
func (c *Collector) ObserveNewest(timestamp ct.Timestamp) {
	c.DiscardExpired(timestamp)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if timestamp == c.newestTimestamp {
		c.minTimestamp = min(c.minTimestamp, timestamp)
	}
}

// Clear discards all cosignatures.
func (c *Collector) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recent, c.minTimestamp = nil, c.newestTimestamp+1
}

// BuildNote returns the newest of the recent checkpoints that have the most
// cosignatures, or nil. While that one is older than its last result, it repeats the
// last result, which a slow witness can then reach.
func (c *Collector) BuildNote() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.recent) == 0 {
		return nil
	}
	best := slices.MaxFunc(c.recent, func(a, b cosignedCheckpoint) int {
		return cmp.Or(cmp.Compare(len(a.linesByWitness), len(b.linesByWitness)), cmp.Compare(a.Timestamp, b.Timestamp))
	})
	servedIndex := slices.IndexFunc(c.recent, func(other cosignedCheckpoint) bool { return other.Timestamp == c.servedTimestamp })
	if servedIndex >= 0 && best.Timestamp < c.servedTimestamp {
		best = c.recent[servedIndex]
	}
	c.servedTimestamp = best.Timestamp
	signedNote := slices.Clone(best.Note)
	for _, name := range slices.Sorted(maps.Keys(best.linesByWitness)) {
		signedNote = append(signedNote, best.linesByWitness[name]...)
	}
	return signedNote
}

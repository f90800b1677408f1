package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
)

// The standbys' first polls of the creator fail. See journal/bug-takeover-after-creation.md.
func TestCreationOnANodeThatStartedLastCausesNoTakeover(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w := newWorld(seed, 5, 3)
		closeAfterTest(t, w)
		w.network.modelsTCP = true
		creator := w.hosts[0]
		creator.crash()
		for _, h := range w.hosts[1:] {
			w.runFor(time.Duration(w.random.IntN(100)) * time.Millisecond) // The nodes' ticks have different phases.
			h.restart()
		}
		w.runFor(300 * time.Millisecond)
		creator.start()
		w.runFor(time.Duration(3000+w.random.IntN(100)) * time.Millisecond)
		w.createShard()
		w.runFor(2 * time.Second)
		require.Empty(t, w.takeoverTimes[machine.CauseMissingHeartbeat], "seed %d", seed)
	}
}

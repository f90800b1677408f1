package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestOnlyStandbyThatReachesTheMirrorCompletesTheColdStart(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		for workingIndex := range nodeCount {
			t.Run(fmt.Sprintf("node %d of %d", workingIndex+1, nodeCount), func(t *testing.T) {
				w := startWorld(t, nodeCount, 3)
				w.mirror = &mirror{}
				for index, h := range w.hosts {
					h.isMirrorBlocked = index != workingIndex
				}
				w.restartAllHosts()
				w.expect(w.obtainReceipts(1, 20*time.Second), "a receipt")
			})
		}
	}
}

func TestTwoFilesWithoutMirrorExcludeNoStandbyFromTheColdStart(t *testing.T) {
	t.Parallel()
	for firstIndex := range 4 {
		t.Run(fmt.Sprint("from node ", firstIndex+1), func(t *testing.T) {
			w := startWorld(t, 5, 3)
			w.configureMirror(w.hosts[firstIndex], 1)
			w.hosts[firstIndex+1].removeMirror(1)
			w.hosts[firstIndex+1].restart()
			w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
			w.expect(!slices.Contains(w.hosts[firstIndex:firstIndex+2], w.findSequencer()), "a sequencer with the mirror")
		})
	}
}

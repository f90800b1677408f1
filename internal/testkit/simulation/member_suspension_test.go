package simulation

import (
	"testing"
	"time"
)

// restartSequencerPair restarts the only sequencer nodes, which then remember no suspension.
func (w *world) restartSequencerPair() {
	w.hosts[0].restart()
	w.hosts[1].restart()
}

func TestRestartedSequencerNodeWaitsForTheMirrorOfSuspendedMembers(t *testing.T) {
	t.Parallel()
	for name, restoreHosts := range map[string]func(*world){
		"restart at the end of the suspension": func(w *world) {
			w.pauseAllHosts()
			w.restartSequencerPair()
		},
		"restart during the wait": func(w *world) {
			w.pauseAllHosts()
			w.expectWaitForRecover()
			w.restartSequencerPair()
		},
		"restart before the members resume": func(w *world) {
			w.schedule(30*time.Second, w.restartSequencerPair)
			w.pauseAllHosts()
		},
		"restart of one member, and another suspended earlier": func(w *world) {
			w.hosts[3].pausedUntil = w.elapsed + 6*time.Second + time.Minute
			w.runFor(6 * time.Second)
			w.pauseAllHosts()
			w.restartSequencerPair()
			w.hosts[2].restart()
		},
		"restart of one member": func(w *world) {
			w.pauseAllHosts()
			w.restartSequencerPair()
			w.hosts[2].restart()
		},
	} {
		for _, needsRecover := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				w := startSequencerPair(t)
				w.mirror.isDown = true
				restoreHosts(w)
				w.expectWaitForRecover()
				if w.mirror.isDown = needsRecover; needsRecover {
					w.runRecoverWithRetries()
				}
				w.expect(w.obtainReceipts(1, 10*time.Second), "a receipt")
			})
		}
	}
}

func TestRestartedSequencerNodeNeedsNoMirrorAfterOtherSuspensions(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*world){
		"one member": func(w *world) {
			w.hosts[0].crash()
			w.hosts[1].crash()
			w.suspendHosts(time.Minute, w.hosts[2])
		},
		"all members, before later commits": func(w *world) {
			w.suspendHosts(time.Minute, w.hosts[2:]...)
			w.expect(w.obtainReceipts(1, 10*time.Second), "a receipt from a sequencer node that kept running")
			w.runFor(10 * time.Second)
			w.hosts[0].crash()
			w.hosts[1].crash()
			w.runFor(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startSequencerPair(t)
			w.mirror.isDown = true
			injectFault(w)
			w.restartSequencerPair()
			w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
		})
	}
}

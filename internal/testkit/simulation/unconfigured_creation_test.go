package simulation

import (
	"strings"
	"testing"
	"time"
)

func TestCreateRefusesWhileFilesOfOverFHostsLackTheShard(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 6, 3, newOtherSigners(2)...)
	closeAfterTest(t, w)
	for _, h := range w.hosts[3:] {
		h.missingShardCount, h.settings = 1, nil
		h.restart()
	}
	w.runFor(time.Second)
	err := w.runCommand(func(done func(error)) { w.hosts[0].process.machine.Create(w.signers[1].Name, done) })
	w.expect(err != nil && strings.Contains(err.Error(), "might hold a shard with this key"), "create to refuse")
}

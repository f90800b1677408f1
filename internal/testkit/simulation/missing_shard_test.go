package simulation

import (
	"fmt"
	"testing"
	"time"
)

// startWorldWithMissingShard returns three hosts with two shards on A. The configuration of B then loses the second.
func startWorldWithMissingShard(t *testing.T) (w *world, a, c *host) {
	w = newWorld(1, 3, 3, newOtherSigners(2)...)
	closeAfterTest(t, w)
	a, b, c := w.hosts[0], w.hosts[1], w.hosts[2]
	w.createShard()
	w.expect(w.runCommand(func(done func(error)) { a.process.machine.Create(w.signers[1].Name, done) }) == nil, "the second shard to be created")
	b.missingShardCount, b.settings = 1, nil
	b.restart()
	w.runFor(15 * time.Second)
	return w, a, c
}

func TestShardThatMemberLacksSurvivesRestartOfAnother(t *testing.T) {
	t.Parallel()
	w, a, c := startWorldWithMissingShard(t)
	c.restart()
	w.runFor(100 * time.Millisecond)
	getCheckpointTime := func() time.Time { return a.process.replicas.Get(w.signers[1].Name).Checkpoint().Timestamp.Time() }
	restartTime := w.now()
	w.expect(w.runUntil(2*time.Second, func() bool { return getCheckpointTime().After(restartTime) }), "a new checkpoint of the second shard")
}

func TestShardIsNotHandedToNodeThatLacksIt(t *testing.T) {
	t.Parallel()
	w, a, _ := startWorldWithMissingShard(t)
	a.process.machine.Resign()
	w.runFor(300 * time.Millisecond)
	w.expect(w.getPlacement() == "BC", "each shard on the first standby that has it, but the placement is "+w.getPlacement())
	clear(w.takeoverTimes)
	w.runFor(10 * time.Second)
	w.expect(len(w.takeoverTimes) == 0, fmt.Sprintf("no takeover, but there were %v", w.takeoverTimes))
}

package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestColdStartIgnoresDrainedNodeThatIsStopped(t *testing.T) {
	t.Parallel()
	c := startMembers(t, 4)
	for _, node := range c.nodes {
		node.stop()
	}
	c.nodes[0].Draining = true
	c.nodes = c.nodes[1:3]
	for _, node := range c.nodes {
		c.startNode(node)
	}
	c.waitForVoters()
	c.commit()
}

func TestLeaderThatHearsNoMajorityFailsProbes(t *testing.T) {
	c := startCluster(t)
	leader, followers := c.findLeader()
	current := leader.member.current.Load()
	hasFailed := func() bool {
		client := followers[0].member.peers.newClient(followers[1].Name)
		return testutil.Must(client.Probe(t.Context(), &lockpb.ProbeRequest{Node: string(leader.Name)})).HasFailed
	}
	pauseTransport(current)
	// The added ticks do not reach Raft, whose own timeout is 1 s. A message in flight can undo their effect.
	for attempt := 0; !hasFailed(); attempt++ {
		require.Less(t, attempt, 10, "the leader counts as working")
		time.Sleep(10 * time.Millisecond)
		current.raftNode.mutex.Lock()
		current.raftNode.tickCount += 8
		current.raftNode.mutex.Unlock()
	}
}

func TestLeaderWithHungDiskDoesNotBlockColdStart(t *testing.T) {
	c := startCluster(t)
	leader, followers := c.findLeader()
	// A hung disk blocks the goroutine that ticks and sends. A tick in progress restarts the ticker.
	hung := leader.member.current.Load()
	pauseTransport(hung)
	for range 5 {
		hung.raftNode.ticker.Stop()
		time.Sleep(20 * time.Millisecond)
	}
	for _, node := range followers {
		node.stop()
		c.startNode(node)
	}
	c.nodes = followers
	c.waitForVoters()
	c.commit()
}

func pauseTransport(current *instance) {
	filter := (*getField[rafthttp.Transporter](current.Server, "r", "transport")).(*commitFilter)
	filter.Transporter.(haltFilter).Transporter.(rafthttp.Pausable).Pause()
}

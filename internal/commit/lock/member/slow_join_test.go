package member

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// A FIFO among the old WAL files delays the join after the promotion, as a slow disk does.
func TestJoinThatExceedsStepTimeoutKeepsItsMember(t *testing.T) {
	c := startCluster(t)
	_, followers := c.findLeader()
	joining := followers[0]
	joining.stop()
	walDirectory := datadir.ToWALDir(filepath.Join(joining.directory, "old"))
	fifoPath := filepath.Join(walDirectory, "0.wal")
	require.NoError(t, os.MkdirAll(walDirectory, 0o700))
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	formerDirectories := testutil.Must(filepath.Glob(filepath.Join(joining.directory, "*")))

	c.startNode(joining)
	var fifo *os.File
	testutil.WaitUntil(t, time.Minute, "the member opens the FIFO", func() bool {
		fifo, _ = os.OpenFile(fifoPath, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails without a reader.
		return fifo != nil
	})
	directories := testutil.Must(filepath.Glob(filepath.Join(joining.directory, "*")))
	expected := slices.DeleteFunc(directories, func(directory string) bool { return slices.Contains(formerDirectories, directory) })
	time.Sleep(stepTimeout)
	require.NoError(t, os.Remove(fifoPath))
	require.NoError(t, fifo.Close())

	testutil.WaitUntil(t, time.Minute, "the member serves", joining.member.IsServing)
	require.Equal(t, expected, []string{joining.member.current.Load().Server.Cfg.DataDir})
	c.commit()
}

// A learner never campaigns, so etcd keeps reporting its last leader.
func TestLearnerStopsWaitingForAStoppedLeader(t *testing.T) {
	c := startCluster(t)
	_, followers := c.findLeader()
	joining := followers[0].member
	followers[0].stop()
	admitLearner := func(configuration *config.ServerConfig) error {
		var admission *lockpb.JoinResponse
		testutil.WaitUntil(t, time.Minute, "the leader admits the learner", func() bool {
			leader, _ := c.findLeader()
			var err error
			admission, err = leader.member.admitLearner(t.Context(), joining.options.Name, joining.getPeerURL().String())
			return err == nil
		})
		// A leader would otherwise remove the learner, whose node answers no poll.
		for _, node := range c.nodes {
			node.member.membershipMutex.Lock()
		}
		return createLearnerWAL(configuration, admission)
	}
	err := joining.startInstance(t.Context(), admitLearner, func(learner *instance) error {
		hasLeader := assert.Eventually(t, learner.hasLeader, time.Minute, time.Millisecond)
		for _, node := range c.nodes {
			node.member.membershipMutex.Unlock()
		}
		require.True(t, hasLeader)
		for _, node := range c.nodes {
			node.stop()
		}
		return joining.awaitPromotion(t.Context(), learner)
	})
	require.ErrorContains(t, err, "the learner was not promoted")
	require.NotErrorIs(t, err, errPromotionTimeout)
}

package writeset_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type failingLock struct{}

func (failingLock) Get(context.Context, ct.LogID) ([]byte, error) {
	return nil, errors.New("the lock is unreachable")
}

// The freeze is committed and published, and the next empty batch is in flight.
func TestFrozenShardIsReportedWithoutTheLock(t *testing.T) {
	members := startScriptedMembers(t)
	accepted := members.buildHead(10, 3, protocol.Frozen)
	accepted.CommittedLifecycle = protocol.Frozen
	members.setState(accepted, members.buildHead(10, 2, protocol.Frozen))
	client := writeset.NewClient(writeset.Options{
		Transport: writeset.Transport{Pool: members.Peers[0].Pool}, Logs: []*ct.Log{members.signer.Log}, Lock: failingLock{}, Nodes: members.Nodes, WriteSetSize: 3,
	})
	var isFrozen bool
	testutil.WaitUntil(t, time.Minute, "the shard is described", func() bool {
		description, err := client.Describe(t.Context(), shard)
		isFrozen = err == nil && description.Frozen
		return err == nil
	})
	require.True(t, isFrozen)
}

package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReloadKeepsEachNameWithOneKey(t *testing.T) {
	running, former := ShardIdentity{"a", "log.example/a", "key a"}, ShardIdentity{"b", "log.example/b", "key b"}
	state := ReloadState{BootDigest: "boot", Revision: 2, Shards: []ShardIdentity{running}, FormerShards: []ShardIdentity{former, {Name: "stored"}}}
	checkShards := func(shards ...ShardIdentity) error {
		return state.CheckSuccessor(ReloadState{BootDigest: "boot", Revision: 2, Shards: shards})
	}
	added := ShardIdentity{"c", "log.example/c", "key c"}
	require.NoError(t, checkShards(added, running))
	require.NoError(t, checkShards(added))
	for _, shard := range []ShardIdentity{
		former, {"a", "log.example/a", "key c"}, {"a", "other.example", "key a"}, {"c", "log.example/c", "key a"},
		{"b", "log.example/b", "key c"}, {"c", "log.example/c", "key b"}, {"stored", "log.example/stored", "key c"},
	} {
		require.ErrorIs(t, checkShards(shard), ErrNeedsRestart, shard)
	}
	require.ErrorIs(t, state.CheckSuccessor(ReloadState{BootDigest: "other", Revision: 2, Shards: state.Shards}), ErrNeedsRestart)
	require.ErrorIs(t, state.CheckSuccessor(ReloadState{BootDigest: "boot", Revision: 1, Shards: state.Shards}), ErrNeedsRestart)
	require.ErrorIs(t, ReloadState{}.CheckSuccessor(state), ErrNeedsRestart, "an earlier release")
}

package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const testRelayedPrefix = "/relayed/"

func TestRelayedValuesFollowTheLockAndEndWithIt(t *testing.T) {
	const key = testRelayedPrefix + "key"
	c := startCluster(t, 4)
	etcd, follower := c.etcd.Load(), c.nodes[3]
	testutil.Must(etcd.Put(t.Context(), "/other/key", "value"))
	for _, expected := range []string{"first", "second"} {
		testutil.Must(etcd.Put(t.Context(), key, expected))
		c.waitUntil("the value "+expected, func() bool { return string(follower.GetRelayedValue(key)) == expected })
	}
	require.Nil(t, follower.GetRelayedValue("/other/key"))
	c.etcd.Store(nil)
	c.waitUntil("the end of the relayed value", func() bool { return follower.GetRelayedValue(key) == nil })
}

package writeset_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestShardIsFrozenOnlyOnceFrozenHeadIsCommitted(t *testing.T) {
	for _, frozenSize := range []ct.TreeSize{10, 20} {
		members := startScriptedMembers(t)
		published, frozen := members.buildHead(10, 1, protocol.Active), members.buildHead(frozenSize, 2, protocol.Frozen)
		requireFrozen := func(expected bool) {
			t.Helper()
			require.Equal(t, expected, testutil.Must(members.client.Describe(t.Context(), shard)).Frozen)
			_, isFinal := members.client.GetCommittedHead(shard)
			require.Equal(t, expected, isFinal)
		}
		members.setState(frozen, published)
		requireFrozen(false)
		members.setState(frozen, frozen)
		requireFrozen(true)

		// The next empty batch is in flight, and a new client has only the lock as evidence.
		members.setState(members.buildHead(frozenSize, 3, protocol.Frozen), frozen)
		requireFrozen(true)
		members.replaceClient()
		requireFrozen(true)
	}
}

// Another node may already serve the accepted entries, because it has seen their commit.
func TestAcceptedEntriesAreNotReportedAbsent(t *testing.T) {
	members := startScriptedMembers(t)
	published, accepted := members.buildHead(10, 1, protocol.Active), members.buildHead(20, 2, protocol.Active)
	members.setState(accepted, published)
	require.EqualValues(t, 10, testutil.Must(members.client.ReadCheckpointForSize(t.Context(), shard, 21)).Size)

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := members.client.ReadCheckpointForSize(ctx, shard, 20)
	require.Error(t, err)

	members.setState(accepted, accepted)
	require.EqualValues(t, 20, testutil.Must(members.client.ReadCheckpointForSize(t.Context(), shard, 20)).Size)
}

func TestOneMemberCannotDenyAnIssuer(t *testing.T) {
	members, issuer := startScriptedMembers(t), ct.NewIssuer([]byte("issuer"))
	head := members.buildHead(10, 1, protocol.Active)
	members.setState(head, head)
	for _, damaged := range head.Membership.Current {
		issuers := map[topology.NodeName][]byte{"n1": issuer.DER, "n2": issuer.DER, "n3": issuer.DER}
		delete(issuers, damaged)
		members.issuers.Store(&issuers)
		for range 10 {
			der, err := members.client.ReadIssuer(t.Context(), shard, issuer.Fingerprint)
			require.NoError(t, err, "%s lacks the issuer", damaged)
			require.Equal(t, issuer.DER, der)
		}
	}
	members.issuers.Store(new(map[topology.NodeName][]byte))
	_, err := members.client.ReadIssuer(t.Context(), shard, issuer.Fingerprint)
	require.ErrorIs(t, err, writeset.ErrNotFound)
}

func TestExpiredSettingsAreReadAgainBeforeUse(t *testing.T) {
	t.Parallel()
	const expiryDelay = 2100 * time.Millisecond
	members := startScriptedMembers(t)
	head := members.buildHead(10, 1, protocol.Active)
	members.setState(head, head)
	require.False(t, testutil.Must(members.client.GetSettings(t.Context(), shard)).RejectExpired)

	for range 2 { // These outlast any background query.
		time.Sleep(20 * time.Millisecond)
		testutil.Must(members.client.ReadCheckpoint(t.Context(), shard))
	}
	head.Timestamp, head.Settings.RejectExpired = 2, true
	members.setState(head, head)
	time.Sleep(expiryDelay)
	require.True(t, testutil.Must(members.client.GetSettings(t.Context(), shard)).RejectExpired)

	for _, member := range members.Peers {
		member.Stop()
	}
	time.Sleep(expiryDelay)
	require.True(t, testutil.Must(members.client.GetSettings(t.Context(), shard)).RejectExpired, "without a majority, the last settings apply")
}

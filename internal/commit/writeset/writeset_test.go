package writeset_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencertest"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const shard = sequencertest.Shard

func TestCheckpointReadNeedsMajority(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	reader := cluster.AddClient("reader", topology.RoleRead)
	_, err := reader.WriteSets.ReadCheckpoint(t.Context(), shard)
	require.ErrorIs(t, err, writeset.ErrNotCreated)

	writer := cluster.CreateShard()
	for index := range 20 {
		if index == 10 {
			cluster.StopNode("n3")
		}
		writer.SubmitEntry(strconv.Itoa(index))
		checkpoint, err := cluster.Signer.VerifyCheckpoint(reader.DescribeShard().Checkpoint.Note)
		require.NoError(t, err)
		require.EqualValues(t, index+1, checkpoint.Size)
	}

	cluster.StopNode("n2")
	checkpoint, err := reader.WriteSets.ReadCheckpoint(t.Context(), shard)
	require.ErrorContains(t, err, "no majority")
	require.Zero(t, checkpoint)
	require.EqualValues(t, 20, reader.WriteSets.LatestCheckpoint(shard).Size)
	_, err = reader.WriteSets.ReadIssuer(t.Context(), shard, ct.Fingerprint{})
	require.Error(t, err)
	require.NotErrorIs(t, err, writeset.ErrNotFound, "a minority cannot prove that an issuer is absent")
}

func TestSizeEstimateFollowsTheKeysThatAreRead(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	creator := cluster.CreateShard()
	client := cluster.AddClient("reader", topology.RoleRead).WriteSets
	_, isKnown := client.EstimateSize(shard)
	require.False(t, isKnown)
	testutil.Must(client.ReadCheckpoint(t.Context(), shard))
	creator.SubmitEntry("first")
	testutil.WaitUntil(t, time.Minute, "the key is readable", func() bool { return len(testutil.Must(client.ReadKeys(t.Context(), shard, 0, 10))) == 1 })
	size, _ := client.EstimateSize(shard)
	require.EqualValues(t, 1, size)
}

func TestTailReadsReturnOnlyPublishedEntries(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	result := cluster.CreateShard().SubmitEntry("first")
	leaf := sequencertest.NewSubmission("first").Leaf
	leaf.Assign(result.Index, result.Timestamp)
	cluster.StopNode("n3")
	reader := cluster.AddClient("reader", topology.RoleRead)
	reader.DescribeShard()
	client, ctx := reader.WriteSets, t.Context()

	require.Equal(t, leaf.Bytes(), testutil.Must(client.ReadTile(ctx, shard, ct.Tile{Kind: ct.DataTile, Width: 1})))
	require.Equal(t, ct.EncodeHashes([]ct.Hash{leaf.Hash()}), testutil.Must(client.ReadTile(ctx, shard, ct.Tile{Width: 1})))
	require.Equal(t, []ct.KeyRecord{{Key: leaf.Key(), Timestamp: result.Timestamp}}, testutil.Must(client.ReadKeys(ctx, shard, 0, 10)))
	require.Equal(t, sequencertest.Issuer.DER, testutil.Must(client.ReadIssuer(ctx, shard, sequencertest.Issuer.Fingerprint)))

	_, err := client.ReadIssuer(ctx, shard, ct.Fingerprint{})
	require.ErrorIs(t, err, writeset.ErrNotFound)
	_, err = client.ReadTile(ctx, shard, ct.Tile{Kind: ct.DataTile, Width: 2})
	require.Error(t, err)
	require.NotErrorIs(t, err, writeset.ErrSealed)
}

func TestOnlySequencersMayWrite(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	caller := cluster.Add("caller", pki.RoleOperator, topology.RoleSubmit, topology.RoleStorage, topology.RoleRead, topology.RoleLock)
	client := protocolpb.NewReplicaClient(caller.Pool.Conn("n1", peer.Commit))
	for _, request := range []*protocolpb.Request{
		{Operation: &protocolpb.Request_Fence{Fence: &protocolpb.Fence{}}},
		{Operation: &protocolpb.Request_Append{Append: &protocolpb.Append{}}},
		{Operation: &protocolpb.Request_Publish{Publish: protocol.EncodeCheckpoint(ct.Checkpoint{})}},
		{Operation: &protocolpb.Request_Poll{Poll: &protocolpb.Poll{}}},
		{Operation: &protocolpb.Request_Pull{Pull: &protocolpb.Pull{}}},
	} {
		_, err := client.Call(t.Context(), request, grpc.WaitForReady(true))
		require.Equal(t, codes.PermissionDenied, status.Code(err), "%T", request.Operation)
	}
}

func TestOnlySequencersAndStorageNodesMayReadUnpublishedEntries(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	request := &protocolpb.Request{Shard: string(shard), Operation: &protocolpb.Request_ReadTail{ReadTail: &protocolpb.ReadTail{}}}
	for role, expected := range map[topology.Role]codes.Code{
		topology.RoleSequencer: codes.OK, topology.RoleStorage: codes.OK, pki.RoleOperator: codes.PermissionDenied,
		topology.RoleSubmit: codes.PermissionDenied, topology.RoleRead: codes.PermissionDenied, topology.RoleLock: codes.PermissionDenied,
	} {
		client := protocolpb.NewReplicaClient(cluster.Add(topology.NodeName(role), role).Pool.Conn("n1", peer.Commit))
		_, err := client.Call(t.Context(), request, grpc.WaitForReady(true))
		require.Equal(t, expected, status.Code(err), "role %s", role)
	}
}

func TestMembersAnnounceNewSequencer(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	client := cluster.AddClient("reader", topology.RoleRead).WriteSets
	_, err := client.WaitForSequencer(t.Context(), shard, "")
	require.ErrorIs(t, err, writeset.ErrNotCreated)

	writer := cluster.CreateShard()
	writer.SubmitEntry("first")
	former := writer.DescribeShard().Sequencer
	require.Equal(t, former, testutil.Must(client.WaitForSequencer(t.Context(), shard, "")))
	checkpoint := client.LatestCheckpoint(shard)
	writer.SubmitEntry("second")

	waitForSuccessor := func(timeout time.Duration) (topology.NodeName, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return client.WaitForSequencer(ctx, shard, former)
	}
	_, err = waitForSuccessor(100 * time.Millisecond)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	cluster.StopNode(former)
	require.NotContains(t, []topology.NodeName{"", former}, testutil.Must(waitForSuccessor(sequencertest.Timeout)))
	require.Equal(t, checkpoint, client.LatestCheckpoint(shard), "waiting must cause no checkpoint query")
}

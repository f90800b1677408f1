package sequencer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencertest"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const shard = sequencertest.Shard

func TestClientFollowsTakeoverAndKeepsResults(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	client := cluster.CreateShard()
	original := client.SubmitEntry("first")
	previous := client.DescribeShard()
	require.EqualValues(t, 1, previous.Checkpoint.Size)

	cluster.StopNode(previous.Sequencer)
	// The successor knows the entry only from a storage node.
	require.Equal(t, sequencer.Result{Outcome: sequencer.Unverified, Timestamp: original.Timestamp}, client.SubmitEntry("first"))
	require.EqualValues(t, 1, client.SubmitEntry("second").Index)
	current := client.DescribeShard()
	require.Greater(t, current.Epoch, previous.Epoch)
	require.EqualValues(t, 2, current.Checkpoint.Size)
}

// Each request has several blocks, with new entries, earlier ones, and repetitions within a block and across blocks.
func TestDuplicatesAreRemovedFromBlocks(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	client := cluster.CreateShard()
	client.SubmitEntry("first")
	random := rand.New(rand.NewPCG(1, 1))
	logged, expectedEntries := map[int]sequencer.Result{}, map[ct.LeafIndex][]byte{}
	for _, serialCount := range []int{1, 20, 20, 200} {
		var serials []int
		var submissions []sequencer.Submission
		for range 150 {
			serials = append(serials, random.IntN(serialCount))
			submissions = append(submissions, sequencertest.NewSubmission(fmt.Sprintf("%3000d", serials[len(serials)-1])))
		}
		var results []sequencer.Result
		testutil.WaitUntil(t, sequencertest.Timeout, "the submissions have results", func() bool {
			results, _ = client.Sequencer.Submit(t.Context(), shard, submissions)
			return len(results) > 0 && results[0].Outcome != sequencer.Retry
		})
		for i, result := range results {
			require.Contains(t, []sequencer.Outcome{sequencer.Committed, sequencer.Unverified}, result.Outcome)
			result.QueueDelay = 0
			if result.Outcome = sequencer.Committed; logged[serials[i]] == (sequencer.Result{}) {
				require.EqualValues(t, 1+len(logged), result.Index)
				submissions[i].Leaf.Assign(result.Index, result.Timestamp)
				logged[serials[i]], expectedEntries[result.Index] = result, submissions[i].Leaf.Bytes()
			}
			require.Equal(t, logged[serials[i]], result)
		}
	}
	require.EqualValues(t, 1+len(logged), client.DescribeShard().Checkpoint.Size)
	member := cluster.Members["n2"].Replicas.Get(shard)
	member.WaitForEntry(t.Context(), ct.LeafIndex(len(logged)))
	for index, expected := range expectedEntries {
		require.Equal(t, expected, testutil.Must(member.ReadEntries(index, ct.TreeSize(index+1))))
	}
}

func TestSubmissionsMayExceedOneMessage(t *testing.T) {
	t.Parallel()
	client := sequencertest.Start(t).CreateShard()
	var submissions []sequencer.Submission
	for serial := range 24 {
		submissions = append(submissions, sequencertest.NewSubmission(fmt.Sprintf("%800000d", serial)))
	}
	var results []sequencer.Result
	testutil.WaitUntil(t, sequencertest.Timeout, "all submissions have results", func() bool {
		results, _ = client.Sequencer.Submit(t.Context(), shard, submissions)
		return len(results) > 0 && !slices.ContainsFunc(results, func(result sequencer.Result) bool { return result.Outcome == sequencer.Retry })
	})
	require.EqualValues(t, len(submissions), client.DescribeShard().Checkpoint.Size)
	for serial, result := range results {
		require.Equal(t, result.Index, client.SubmitEntry(fmt.Sprintf("%800000d", serial)).Index)
	}
}

func TestCommandsReachSequencerAndKeepTheirErrors(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	client := cluster.CreateShard()
	client.SubmitEntry("first")
	require.ErrorIs(t, client.Sequencer.Create(t.Context(), shard), sequencer.ErrAlreadyExists)
	require.ErrorContains(t, client.Sequencer.Create(t.Context(), "other"), `"other" is not configured`)
	require.Error(t, client.Sequencer.Retire(t.Context(), shard), "the shard is not frozen")

	for _, successor := range []topology.NodeName{"n2", "n3"} {
		testutil.WaitUntil(t, sequencertest.Timeout, "the shard moves", func() bool { return client.Sequencer.Move(t.Context(), shard, successor) == nil })
		require.Equal(t, successor, client.DescribeShard().Sequencer)
	}

	testutil.WaitUntil(t, sequencertest.Timeout, "the shard freezes", func() bool { return client.Sequencer.Freeze(t.Context(), shard) == nil })
	require.Equal(t, sequencer.Frozen, client.SubmitEntry("second").Outcome)
	description := client.DescribeShard()
	require.True(t, description.Frozen)
	require.False(t, description.Retired)
	require.EqualValues(t, 1, description.Checkpoint.Size)
}

func TestCallsNeedTheirRole(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	creation := &sequencerpb.Command{Shard: "other", Action: &sequencerpb.Command_Create_{Create: &sequencerpb.Command_Create{}}}
	takeover := &sequencerpb.Command{Shard: "other", Action: &sequencerpb.Command_TakeOverFrom{TakeOverFrom: protocol.Epoch{Counter: 1}.Encode()}}
	for _, role := range []topology.Role{pki.RoleOperator, topology.RoleSubmit, topology.RoleSequencer, topology.RoleStorage, topology.RoleRead} {
		pool := cluster.Add(topology.NodeName(role), role).Pool
		client := sequencerpb.NewSequencerClient(pool.Conn("n1", peer.Commit))
		requireRole := func(expected topology.Role, err error) {
			t.Helper()
			require.Equal(t, role != expected, status.Code(err) == codes.PermissionDenied, "role %s, error %v", role, err)
		}
		for service, expected := range map[peer.LinkService]topology.Role{
			sequencer.SubmitLink: topology.RoleSubmit, writeset.WriteLink: topology.RoleSequencer, writeset.ControlLink: topology.RoleSequencer,
		} {
			err := pool.Link("n1", service).Invoke(t.Context(), &emptypb.Empty{}, &emptypb.Empty{}, 0)
			require.Equal(t, role != expected, strings.Contains(fmt.Sprint(err), "lacks the"), "role %s, error %v", role, err)
		}
		_, err := client.RunCommand(t.Context(), creation, grpc.WaitForReady(true))
		requireRole(pki.RoleOperator, err)
		_, err = client.RunCommand(t.Context(), takeover)
		requireRole(topology.RoleSequencer, err)
		_, err = client.GetNodeStatus(t.Context(), &sequencerpb.NodeStatusRequest{})
		requireRole(topology.RoleSequencer, err)
		_, err = testutil.Must(client.Import(t.Context())).CloseAndRecv()
		requireRole(pki.RoleOperator, err)
	}
}

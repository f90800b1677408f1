package member

import (
	"context"
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
)

// raftGroup is five voters of the Raft library in a synctest bubble. The first leads. Only it
// ever ticks, so Raft's random timeouts start no election.
type raftGroup struct {
	*testing.T
	mutex   sync.Mutex
	voters  []*raftVoter
	members []*membership.Member
	latency time.Duration
	// knownRoundTrip is what the voters have measured.
	knownRoundTrip time.Duration
}

// raftVoter implements raftLog and raftNode.
type raftVoter struct {
	group   *raftGroup
	id      types.ID
	node    *raft.RawNode
	storage *raft.MemoryStorage
	// isInboundBlocked drops all that it would receive.
	isInboundBlocked bool
	// sendDelay is added to the group's latency.
	sendDelay     time.Duration
	campaignCount int
}

func runRaftGroup(t *testing.T, latency time.Duration, test func(*raftGroup)) {
	synctest.Test(t, func(t *testing.T) {
		g, ids := &raftGroup{T: t, latency: latency}, []uint64{1, 2, 3, 4, 5}
		for _, id := range ids {
			storage := raft.NewMemoryStorage()
			metadata := &raftpb.SnapshotMetadata{Index: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: ids}}
			require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
			node, err := raft.NewRawNode(&raft.Config{
				ID: id, Storage: storage, ElectionTick: 1000, HeartbeatTick: 1, PreVote: true, CheckQuorum: true,
				MaxInflightMsgs: 16, MaxSizePerMsg: math.MaxUint64, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
			})
			require.NoError(t, err)
			g.voters = append(g.voters, &raftVoter{group: g, id: types.ID(id), node: node, storage: storage})
			g.members = append(g.members, &membership.Member{ID: types.ID(id), Attributes: membership.Attributes{Name: fmt.Sprint("n", id)}})
		}
		g.voters[0].update((*raft.RawNode).Campaign)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, g.voters[4].Term())
		test(g)
		time.Sleep(time.Minute)
	})
}

// update applies change, and persists and sends its effects.
func (v *raftVoter) update(change func(*raft.RawNode) error) {
	v.group.mutex.Lock()
	defer v.group.mutex.Unlock()
	assert.NoError(v.group, change(v.node))
	for v.node.HasReady() {
		ready := v.node.Ready()
		assert.NoError(v.group, v.storage.Append(ready.Entries))
		// The sender's ID orders simultaneous messages.
		time.AfterFunc(v.group.latency+v.sendDelay+time.Duration(v.id), func() {
			for _, message := range ready.Messages {
				v.group.voters[message.GetTo()-1].receiveMessage(message)
			}
		})
		v.node.Advance(ready)
	}
}

func (v *raftVoter) receiveMessage(message *raftpb.Message) {
	v.update(func(node *raft.RawNode) error {
		if v.isInboundBlocked {
			return nil
		}
		return node.Step(message)
	})
}

func (v *raftVoter) Status() raft.Status {
	v.group.mutex.Lock()
	defer v.group.mutex.Unlock()
	return v.node.Status()
}

func (v *raftVoter) CommittedIndex() uint64 { return v.Status().GetCommit() }

func (v *raftVoter) Campaign(context.Context) error {
	v.campaignCount++
	v.update((*raft.RawNode).Campaign)
	return nil
}

func (v *raftVoter) Term() uint64 {
	term, err := v.storage.Term(v.CommittedIndex())
	assert.NoError(v.group, err)
	return term
}

func (v *raftVoter) Step(_ context.Context, message *raftpb.Message) error {
	v.receiveMessage(message)
	return nil
}

// blockInbound makes exactly the voters at indexes receive nothing.
func (g *raftGroup) blockInbound(indexes ...int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index, v := range g.voters {
		v.isInboundBlocked = slices.Contains(indexes, index)
	}
}

func (g *raftGroup) proposeEntry() {
	g.voters[0].update(func(node *raft.RawNode) error { return node.Propose([]byte("entry")) })
}

// startHeartbeats makes the first leader send one every 4 ms, unless it steps down.
func (g *raftGroup) startHeartbeats() {
	for delay := 100 * time.Microsecond; delay < leaderlessTimeout; delay += 4 * time.Millisecond {
		time.AfterFunc(delay, func() {
			g.voters[0].update(func(node *raft.RawNode) error {
				node.Tick()
				return nil
			})
		})
	}
}

// runElection tells each voter that the first leader has failed, and returns how long the slowest campaigns.
func (g *raftGroup) runElection(voters ...*raftVoter) time.Duration {
	ctx, cancel := context.WithTimeout(g.Context(), leaderlessTimeout)
	defer cancel()
	startTime := time.Now()
	var campaigns sync.WaitGroup
	for _, v := range voters {
		campaigns.Go(func() { election{v, v, 1, 1}.runCampaigns(ctx, g.members, g.knownRoundTrip) })
	}
	campaigns.Wait()
	return time.Since(startTime)
}

// Three survivors of five can elect only the one with the longest log.
func TestLongestLogWinsInFirstRoundDespiteSilentVoter(t *testing.T) {
	for silent := 1; silent < 5; silent++ {
		for longest := 1; longest < 5; longest++ {
			if longest == silent {
				continue
			}
			runRaftGroup(t, time.Millisecond, func(g *raftGroup) {
				g.blockInbound(slices.Delete([]int{0, 1, 2, 3, 4}, longest, longest+1)...)
				g.proposeEntry()
				time.Sleep(stallTimeout)
				g.blockInbound(0, silent)
				require.LessOrEqual(g, g.runElection(slices.Concat(g.voters[1:silent], g.voters[silent+1:])...), 4*campaignStagger)
				require.EqualValues(g, g.voters[longest].id, g.voters[longest].Status().Lead)
				require.EqualValues(g, 3, g.voters[longest].Term(), "a lost campaign used a term")
			})
		}
	}
}

// An election takes five messages, so up to 250 ms here.
func TestSlowElectionIsAbortedOnlyOnce(t *testing.T) {
	for latency := time.Millisecond; latency <= 50*time.Millisecond; latency += time.Millisecond {
		runRaftGroup(t, latency, func(g *raftGroup) {
			g.blockInbound(0, 1)
			require.LessOrEqual(g, g.runElection(g.voters[2:]...), 700*time.Millisecond, "latency %s", latency)
			require.Contains(g, []uint64{3, 4}, g.voters[2].Term(), "latency %s", latency)
		})
	}
}

func TestDistantVotersDoNotSplitTheVote(t *testing.T) {
	for latency := 5 * time.Millisecond; latency <= 75*time.Millisecond; latency += 5 * time.Millisecond {
		runRaftGroup(t, latency, func(g *raftGroup) {
			g.knownRoundTrip = 2 * latency
			g.blockInbound(0, 4)
			require.Less(g, g.runElection(g.voters[1:4]...), campaignStagger+7*latency, "latency %s", latency)
			require.EqualValues(g, 3, g.voters[1].Term(), "latency %s", latency)
		})
	}
}

// The second voter's turn comes after its vote for the first, which still waits for the slow third.
func TestVoterDoesNotDeposeItsCandidate(t *testing.T) {
	for delay := time.Millisecond; delay < 25*time.Millisecond; delay += time.Millisecond {
		runRaftGroup(t, time.Millisecond, func(g *raftGroup) {
			g.voters[1].sendDelay, g.voters[3].sendDelay = (25*time.Millisecond-delay)/2, delay
			g.blockInbound(0, 4)
			g.runElection(g.voters[1:4]...)
			require.EqualValues(g, 3, g.voters[1].Term(), "delay %s", delay)
			require.Zero(g, g.voters[2].campaignCount, "delay %s", delay)
		})
	}
}

func TestLeaderThatOnlySendsIsReplaced(t *testing.T) {
	runRaftGroup(t, time.Millisecond, func(g *raftGroup) {
		g.blockInbound(0)
		g.startHeartbeats()
		require.Less(g, g.runElection(g.voters[1:]...), campaignStagger)
		require.EqualValues(g, 2, g.voters[4].Status().Lead)
	})
}

func TestVoterThatKnowsOfNewLeaderDeclinesElection(t *testing.T) {
	runRaftGroup(t, time.Millisecond, func(g *raftGroup) {
		g.blockInbound(0)
		go g.runElection(g.voters[1:]...)
		// The pre-vote, the vote and the first append take five messages, and its commit two more.
		time.Sleep(campaignStagger/2 + 6*g.latency)
		voter := g.voters[4]
		require.EqualValues(g, 2, voter.Status().Lead)
		require.EqualValues(g, 1, voter.Term())
		require.Zero(g, g.runElection(voter))

		time.Sleep(time.Second)
		voter.update((*raft.RawNode).ForgetLeader)
		require.Zero(g, g.runElection(voter))
	})
}

func TestConfirmFailure(t *testing.T) {
	// Each voter's probe fails (f) or succeeds (s) after probeDuration, or the voter is silent (-).
	for name, test := range map[string]struct {
		probes                     string
		probeDuration, commitDelay time.Duration
		isConfirmed                bool
		expectedDuration           time.Duration
	}{
		"crashed leader and silent voter": {probes: "-fff", isConfirmed: true},
		"silent leader and silent voter":  {probes: "f-ff", probeDuration: probeTimeout, isConfirmed: true, expectedDuration: probeTimeout},
		"leader reaches one voter":        {probes: "sfff", isConfirmed: true},
		"healthy leader and silent voter": {probes: "ss-f"},
		"no majority":                     {probes: "ff--", expectedDuration: probeTimeout + stallTimeout},
		"last commit of a failed leader":  {probes: "ffff", probeDuration: probeTimeout, commitDelay: stallTimeout / 2, isConfirmed: true, expectedDuration: probeTimeout},
		"slow leader that still commits":  {probes: "ffff", probeDuration: probeTimeout, commitDelay: 2 * stallTimeout, expectedDuration: probeTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			runRaftGroup(t, time.Millisecond, func(g *raftGroup) {
				if test.commitDelay > 0 {
					time.AfterFunc(test.commitDelay, g.proposeEntry)
				}
				probe := func(ctx context.Context, voter topology.NodeName) (*lockpb.ProbeResponse, error) {
					result := test.probes[voter[1]-'2']
					if result == '-' {
						<-ctx.Done()
						return nil, ctx.Err()
					}
					time.Sleep(test.probeDuration)
					return &lockpb.ProbeResponse{HasFailed: result == 'f'}, nil
				}
				startTime := time.Now()
				require.Equal(g, test.isConfirmed, election{g.voters[4], g.voters[4], 1, 1}.confirmFailure(g.Context(), g.members, probe))
				require.Equal(g, test.expectedDuration, time.Since(startTime))
			})
		})
	}
}

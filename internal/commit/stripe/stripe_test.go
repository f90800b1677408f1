package stripe

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// fixture runs a receiver's tasks and timers only on request.
type fixture struct {
	*Receiver
	tasks, timers []func()
	// applied has the blocks of each append that has reached the replica.
	applied []string
	targets []topology.NodeName
	results []replica.Result
}

func newFixture(maxBytes int) *fixture {
	f := &fixture{}
	f.Receiver = NewReceiver(Options{
		MaxBytes:     maxBytes,
		SendFragment: func(target topology.NodeName, _ *protocolpb.Fragment) { f.targets = append(f.targets, target) },
		After:        func(_ time.Duration, callback func()) { f.timers = append(f.timers, callback) },
		StartTask:    func(task func()) { f.tasks = append(f.tasks, task) },
		ApplyRound: func(requests []*protocolpb.Request, respond func([]replica.Result)) {
			var results []replica.Result
			for _, request := range requests {
				f.applied = append(f.applied, string(request.GetAppend().GetChunk().GetBlocks()))
				results = append(results, replica.Result{Response: &protocolpb.Response{}})
			}
			respond(results)
		},
	})
	return f
}

func (f *fixture) runTasks() {
	for ; len(f.tasks) > 0; f.tasks = f.tasks[1:] {
		f.tasks[0]()
	}
}

func (f *fixture) sendRound(requests ...*protocolpb.Request) {
	f.HandleRound(requests, func(results []replica.Result) { f.results = append(f.results, results...) })
	f.runTasks()
}

func (f *fixture) listRefusals() (refusals []protocolpb.Refusal) {
	for _, result := range f.results {
		refusals = append(refusals, result.Response.GetRefusal())
	}
	return refusals
}

func newAppend(sequencer string, parts ...*protocolpb.Part) *protocolpb.Request {
	return &protocolpb.Request{Operation: &protocolpb.Request_Append{Append: &protocolpb.Append{Epoch: &protocolpb.Epoch{Owner: sequencer}, Parts: parts}}}
}

func newFragmentPart(fragment *protocolpb.Fragment, targets ...string) *protocolpb.Part {
	return &protocolpb.Part{Content: &protocolpb.Part_Fragment{Fragment: fragment}, Targets: targets}
}

func newWholePart(blocks string) *protocolpb.Part {
	return &protocolpb.Part{Content: &protocolpb.Part_Blocks{Blocks: []byte(blocks)}}
}

func encodeText(blocks string) []*protocolpb.Fragment {
	return testutil.Must(Encode([]byte(blocks), 2, 3))
}

func TestAnyDataCountFragmentsYieldTheBlocks(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, counts := range [][2]int{{2, 2}, {2, 3}, {2, 4}, {3, 3}, {3, 4}, {3, 5}} {
		for _, length := range []int{1, 2, 5, 6, 4099, 300_001} {
			buffer := make([]byte, 2*length)
			_, _ = random.Read(buffer)
			original := bytes.Clone(buffer)
			fragments := testutil.Must(Encode(buffer[:length], counts[0], counts[1]))
			for subset := range uint(1 << counts[1]) {
				contents := make([][]byte, counts[1])
				for i, fragment := range fragments {
					if subset>>i&1 == 1 {
						contents[i] = fragment.Content
					}
				}
				blocks, err := testutil.Must(parseCodeWord(fragments[0])).appendBlocks([]byte("prefix"), contents)
				require.Equal(t, bits.OnesCount(subset) < counts[0], err != nil, "code %v, subset %b: %v", counts, subset, err)
				require.True(t, err != nil || string(blocks) == "prefix"+string(original[:length]))
			}
			require.Equal(t, original, buffer)
		}
	}
}

func TestRoundsKeepTheirSequencersOrder(t *testing.T) {
	f, first, second := newFixture(DefaultMaxBytes), encodeText("first"), encodeText("second")
	require.NoError(t, f.AddFragment(second[2]))
	f.sendRound(newAppend("A", newWholePart("<"), newFragmentPart(first[0], "B", "C"), newWholePart(">")))
	f.sendRound(newAppend("A", newFragmentPart(second[0], "C")))
	f.sendRound(newAppend("A", newWholePart("third")))
	require.Equal(t, []topology.NodeName{"B", "C", "C"}, f.targets)
	require.Empty(t, f.applied)

	f.sendRound(&protocolpb.Request{Operation: &protocolpb.Request_Fence{Fence: &protocolpb.Fence{}}})
	f.sendRound(newAppend("successor", newWholePart("other")))
	require.NoError(t, f.AddFragment(first[2]))
	f.runTasks()
	require.Equal(t, []string{"", "other", "<first>", "second", "third"}, f.applied)

	require.NoError(t, f.AddFragment(first[1]))
	require.Equal(t, 2*entryOverheadBytes, f.inbox.usedBytes)
	require.Zero(t, f.queuedBytes)
}

func TestTimeoutRefusesOnlyIncompleteAppends(t *testing.T) {
	f := newFixture(DefaultMaxBytes)
	f.sendRound(newAppend("A", newFragmentPart(encodeText("first")[0])), newAppend("A", newWholePart("whole")))
	f.sendRound(newAppend("A", newFragmentPart(encodeText("second")[0])))
	f.timers[0]()
	f.runTasks()
	require.Equal(t, []string{"whole"}, f.applied)
	require.Equal(t, []protocolpb.Refusal{protocolpb.Refusal_REFUSAL_FRAGMENTS, 0, protocolpb.Refusal_REFUSAL_FRAGMENTS}, f.listRefusals())
	f.timers[1]()
	require.Empty(t, f.tasks)
}

func TestAlteredFragmentNeverReachesTheReplica(t *testing.T) {
	f, fragments := newFixture(DefaultMaxBytes), encodeText("blocks")
	altered := proto.CloneOf(fragments[1])
	altered.Content[0]++
	require.NoError(t, f.AddFragment(altered))
	f.sendRound(newAppend("A", newFragmentPart(fragments[0])))
	require.Empty(t, f.applied)
	require.Equal(t, []protocolpb.Refusal{protocolpb.Refusal_REFUSAL_FRAGMENTS}, f.listRefusals())
}

func TestFragmentsAndRoundsAreBounded(t *testing.T) {
	const maxBytes = 1 << 20
	f, blocks := newFixture(maxBytes), make([]byte, maxBytes/4)
	f.sendRound(newAppend("A", newFragmentPart(encodeText("incomplete")[0])))
	for range 4 {
		f.sendRound(newAppend("A", newWholePart(string(blocks))))
	}
	require.Len(t, f.results, 1)
	require.ErrorIs(t, f.results[0].Err, errBacklog)

	for i := range byte(20) {
		blocks[0] = i
		require.NoError(t, f.AddFragment(encodeText(string(blocks))[0]))
		require.LessOrEqual(t, f.inbox.usedBytes, maxBytes)
	}
	f.runTasks()
	require.Equal(t, protocolpb.Refusal_REFUSAL_FRAGMENTS, f.listRefusals()[1], "the first append, whose fragment was dropped")
	require.Len(t, f.applied, 3)
}

func FuzzForwardedFragment(f *testing.F) {
	fragments := encodeText("blocks")
	for _, fragment := range fragments {
		f.Add(testutil.Must(proto.Marshal(fragment)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		member, fragment := newFixture(DefaultMaxBytes), &protocolpb.Fragment{}
		if proto.Unmarshal(encoded, fragment) != nil || member.AddFragment(fragment) != nil {
			return
		}
		member.sendRound(newAppend("A", newFragmentPart(fragments[0])))
		require.NoError(t, member.AddFragment(fragments[1]))
		member.runTasks()
		require.Len(t, member.results, 1)
		require.Subset(t, []string{"blocks"}, member.applied)
	})
}

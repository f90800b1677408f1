package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// member drives a Set of several shards, and decides when its journal is written.
type member struct {
	*testing.T
	*Set
	logs  []*modelLog
	disk  *vfs.MemFS
	tasks []func()
	// acknowledged has the latest report of each shard.
	acknowledged map[string]protocol.Report
	faults       []error

	mutex       sync.Mutex
	onOperation func(errorfs.Op)
}

func newMember(t *testing.T, shardCount int) *member {
	m := &member{T: t, disk: vfs.NewCrashableMem(), acknowledged: map[string]protocol.Report{}, onOperation: func(errorfs.Op) {}}
	for number := range shardCount {
		m.logs = append(m.logs, newModelLog(number))
	}
	return m
}

func (m *member) openShards(logs ...*modelLog) {
	options := Options{
		Directory: "/wal", WallClock: time.Now, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { m.faults = append(m.faults, err) },
		BootID: modelBootID, TileHeight: 2, MaxFileBytes: 5000, StartTask: func(task func()) { m.tasks = append(m.tasks, task) },
		FS: pebblefs.Adapt(errorfs.Wrap(m.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.onOperation(operation)
			return nil
		}))),
	}
	for _, log := range logs {
		options.Logs = append(options.Logs, log.signer.Log)
	}
	var err error
	m.Set, err = Open(options)
	m.tasks = nil
	require.NoError(m, err)
}

func (m *member) runTasks() {
	for ; len(m.tasks) > 0; m.tasks = m.tasks[1:] {
		m.tasks[0]()
	}
}

func (m *member) sendRound(requests ...*protocolpb.Request) {
	m.HandleRound(requests, func(results []Result) {
		for i, result := range results {
			require.NoError(m, result.Err)
			require.Zero(m, result.Response.Refusal)
			if len(result.Response.Reports) > 0 {
				report := testutil.Must(protocol.ParseReport("a", result.Response, 0))
				require.False(m, testutil.Must(protocol.ParseHead(requests[i].GetAppend().GetHead())).IsAfter(report.Head))
				m.acknowledged[requests[i].Shard] = report
			}
		}
	})
}

// requireIntactShards checks that each shard has all that it acknowledged, and exactly the entries of its head.
func (m *member) requireIntactShards() {
	for _, log := range m.logs {
		r, acknowledged := m.Get(log.signer.Name), m.acknowledged[string(log.signer.Name)]
		current := r.getState()
		require.False(m, current.suspect)
		require.False(m, acknowledged.Head.IsAfter(current.head))
		require.GreaterOrEqual(m, current.promised.Counter, acknowledged.Promised.Counter)
		leaves, base := log.versions[current.head.Timestamp], current.tail.base.Size()
		entries, err := r.readVerifiedEntries(nil, current.tail, base, current.tail.end.Size())
		require.NoError(m, err)
		require.Equal(m, string(joinLeaves(leaves[base:])), string(entries))
		encoded, _ := r.encodeKeys(&protocolpb.ReadKeys{Start: uint64(base), Limit: uint32(len(leaves)), IncludesUnpublished: true})
		records := testutil.Must(protocol.ParseKeyRecords(encoded, protocol.AllKeys))
		for i, leaf := range leaves[base:] {
			require.True(m, records[i] == ct.KeyRecord{Key: leaf.Key(), Timestamp: leaf.Timestamp()})
		}
		for index := 0; index < len(leaves); index += 5 {
			require.Equal(m, getModelIssuer(index).DER, testutil.Must(r.readIssuer(getModelIssuer(index).Fingerprint)))
		}
	}
	require.Empty(m, m.faults)
}

// checkPowerLoss opens what a power loss would now leave, with some of the unsynced data.
func (m *member) checkPowerLoss(random *rand.Rand) {
	rebooted := newMember(m.T, 0)
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))}
	rebooted.logs, rebooted.acknowledged, rebooted.disk = m.logs, m.acknowledged, m.disk.CrashClone(config)
	rebooted.openShards(m.logs...)
	rebooted.requireIntactShards()
}

func (m *member) fenceAllShards() {
	for _, log := range m.logs {
		log.leaves = log.versions[m.Get(log.signer.Name).Head().Timestamp]
		m.sendRound(log.buildFence(len(log.leaves)))
	}
}

func TestRoundsShareOneWriteAndOneSync(t *testing.T) {
	m, counts := newMember(t, 4), map[errorfs.OpKind]int{}
	m.openShards(m.logs...)
	m.onOperation = func(operation errorfs.Op) { counts[operation.Kind]++ }
	m.fenceAllShards()
	for range 2 {
		var round []*protocolpb.Request
		for _, log := range m.logs {
			round = append(round, log.buildAppend(0, 1, true))
		}
		m.sendRound(round...)
	}
	require.Empty(t, counts)
	require.Empty(t, m.acknowledged)

	query := m.logs[0].newRequest()
	query.Operation = &protocolpb.Request_Query{Query: &protocolpb.Query{}}
	m.sendRound(m.logs[0].buildPublication(m.logs[0].head.TreeHead), query)
	report, isAnswered := m.acknowledged[query.Shard]
	require.True(t, isAnswered, "a query must not wait for the fsync")
	require.False(t, report.Head.Exists() || report.Recovered || report.Promised.Counter > 0 || report.CommittedSize > 0, "a query reveals only what is durable")

	m.runTasks()
	require.Equal(t, map[errorfs.OpKind]int{errorfs.OpFileWrite: 1, errorfs.OpFileSyncData: 1}, counts)
	for _, log := range m.logs {
		require.Equal(t, log.head.TreeHead, m.acknowledged[string(log.signer.Name)].Head.TreeHead)
	}
}

func TestRefusalAffectsOnlyItsOwnRequest(t *testing.T) {
	m := newMember(t, 4)
	m.openShards(m.logs[:3]...)
	m.logs[0].buildFence(0)
	m.logs[1].buildAppend(0, 1, true)
	var round []*protocolpb.Request
	for _, log := range m.logs {
		round = append(round, log.buildAppend(0, 1, true))
	}
	var results []Result
	m.HandleRound(round, func(answered []Result) { results = answered })
	m.runTasks()
	for i, expected := range []protocolpb.Refusal{protocolpb.Refusal_REFUSAL_EPOCH, protocolpb.Refusal_REFUSAL_MISMATCH, protocolpb.Refusal_REFUSAL_NONE} {
		require.Equal(t, expected, results[i].Response.Refusal)
	}
	require.ErrorContains(t, results[3].Err, "not configured")
}

func TestStalledDiskBoundsTheQueue(t *testing.T) {
	m := newMember(t, 1)
	m.openShards(m.logs...)
	round, acceptedCount := []*protocolpb.Request{m.logs[0].buildAppend(0, 1, true)}, 0
	var err error
	for ; err == nil; acceptedCount++ {
		require.Less(t, acceptedCount, 100_000)
		m.HandleRound(round, func(results []Result) { err = results[0].Err })
	}
	require.ErrorIs(t, err, wal.ErrBacklog)
	m.runTasks()
	m.sendRound(m.logs[0].buildAppend(0, 1, true))
	m.runTasks()
	require.EqualValues(t, 2, m.acknowledged["shard0"].Head.Size)
}

// runRandomStep changes one shard. Lower shards are busier, so that entries of the others are relocated.
func (m *member) runRandomStep(random *rand.Rand) {
	log := m.logs[random.IntN(1+random.IntN(1+random.IntN(len(m.logs))))]
	r := m.Get(log.signer.Name)
	queued := r.getQueuedState()
	log.blockBytes = 100 * (len(log.leaves) % 4)
	switch choice := random.IntN(100); {
	case choice < 35:
		m.sendRound(log.buildAppend(0, random.IntN(6), choice < 22))
	case choice < 40:
		m.sendRound(log.buildAppend(random.IntN(1+len(log.leaves)-int(queued.tail.base.Size())), 1, true))
	case choice < 46:
		committed := max(queued.getCommittedSize(), queued.checkpoint.Size)
		log.leaves = log.versions[queued.head.Timestamp]
		m.sendRound(log.buildFence(int(committed)+random.IntN(1+int(queued.head.Size-committed))), log.buildAppend(0, random.IntN(2), true))
	case choice < 56 && queued.head.Timestamp == r.Head().Timestamp:
		m.sendRound(log.buildPublication(queued.head.TreeHead))
	case choice < 66 && r.staged == nil:
		require.NoError(m, r.Trim(ct.MaxTreeSize))
	case choice < 72:
		m.compactJournal()
	case choice < 99:
		m.runTasks()
	default:
		m.openShards(slices.DeleteFunc(slices.Clone(m.logs), func(*modelLog) bool { return random.IntN(2) == 0 })...)
		m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{})
		m.openShards(m.logs...)
		m.fenceAllShards()
	}
}

func TestPowerLossAtAnyPointKeepsWhatWasAcknowledged(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m, random, crashRandom := newMember(t, 3), rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			m.onOperation = func(operation errorfs.Op) {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && crashRandom.IntN(20) == 0 {
					m.checkPowerLoss(crashRandom)
				}
			}
			m.openShards(m.logs...)
			m.fenceAllShards()
			for range 500 {
				m.runRandomStep(random)
			}
			m.requireIntactShards()
		})
	}
}

func TestIdleShardDoesNotRetainJournalFiles(t *testing.T) {
	m := newMember(t, 2)
	m.openShards(m.logs...)
	busy, idle := m.logs[0], m.logs[1]
	for range 200 {
		m.sendRound(busy.buildAppend(0, 40, true), busy.buildPublication(busy.head.TreeHead), idle.buildAppend(0, 1, true))
		m.runTasks()
		require.NoError(t, m.Get(busy.signer.Name).Trim(ct.MaxTreeSize))
		require.LessOrEqual(t, len(testutil.Must(m.disk.List("/wal/"+JournalDirectory))), 2)
	}
	m.requireIntactShards()
}

func TestDamageThatOpenSkipsIsFoundBeforeReadiness(t *testing.T) {
	m := newMember(t, 2)
	m.openShards(m.logs...)
	for _, log := range m.logs {
		for range 2 {
			m.sendRound(log.buildAppend(0, 100, true))
			m.runTasks()
		}
	}
	m.openShards(m.logs...)
	position := m.Get("shard0").getState().tail.findEntry(3).position
	testutil.Must(m.disk.UnsafeGetFileDataBuffer(path.Join("/wal", JournalDirectory, fmt.Sprint(position.File, ".wal"))))[position.Offset] ^= 1
	m.verifyReplicas(t.Context())
	require.NotEmpty(t, m.Unverified())
	require.ErrorIs(t, m.faults[0], wal.ErrCorrupt)

	m.openShards(m.logs...)
	m.verifyReplicas(t.Context())
	require.Empty(t, m.Unverified())
	require.True(t, m.Get("shard0").getState().suspect)
	m.logs, m.faults = m.logs[1:], nil
	m.requireIntactShards()
}

func TestLostJournalMakesEveryShardSuspect(t *testing.T) {
	m := newMember(t, 2)
	m.openShards(m.logs...)
	require.NoError(t, m.disk.RemoveAll("/wal/"+JournalDirectory))
	for range 2 {
		m.openShards(m.logs...)
		require.True(t, m.Get("shard0").getState().suspect && m.Get("shard1").getState().suspect)
	}
}

// The last release of format 1 wrote testdata/format-1 from the same requests. It has a
// trimmed segment, extents in several files, a replaced entry and staged chunks.
func TestMigrationSurvivesPowerLossAtEveryOperation(t *testing.T) {
	m, random := newMember(t, 2), rand.New(rand.NewPCG(1, 1))
	testutil.Must(vfs.Clone(vfs.Default, m.disk, "testdata/format-1", "/wal"))
	m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
	for _, log := range m.logs {
		log.buildFence(0)
		for range 12 {
			log.buildAppend(0, 3, true)
		}
		log.buildAppend(0, 1, true)
		log.buildFence(36)
		log.buildAppend(0, 5, true)
		m.acknowledged[string(log.signer.Name)] = protocol.Report{Head: log.head, Promised: log.head.Epoch}
	}
	m.onOperation = func(errorfs.Op) {
		for range 5 {
			m.checkPowerLoss(random)
		}
	}
	m.openShards(m.logs...)
	m.fenceAllShards()
	m.sendRound(m.logs[0].buildAppend(0, 20, true), m.logs[0].buildPublication(m.logs[0].head.TreeHead))
	m.runTasks()
	require.NoError(t, m.Get("shard0").Trim(ct.MaxTreeSize))
	m.requireIntactShards()
}

func TestConcurrentRoundsReadsAndCompaction(t *testing.T) {
	m := newMember(t, 3)
	m.openShards(m.logs...)
	options := m.options
	options.StartTask = nil
	m.Set = testutil.Must(Open(options))
	go func() { _ = m.Set.Run(t.Context()) }()
	var group sync.WaitGroup
	for _, log := range m.logs {
		group.Go(func() {
			r, responses := m.Get(log.signer.Name), make(chan []Result, 2)
			for range 150 {
				for range cap(responses) {
					round := []*protocolpb.Request{log.buildAppend(0, 2, true), log.buildPublication(log.head.TreeHead)}
					m.HandleRound(round, func(results []Result) { responses <- results })
				}
				require.NoError(t, r.Trim(ct.MaxTreeSize))
				base, published := r.Bounds()
				require.Equal(t, string(joinLeaves(log.leaves[base:published])), string(testutil.Must(r.ReadEntries(ct.LeafIndex(base), published))))
				for range cap(responses) {
					require.Zero(t, (<-responses)[0].Response.Refusal)
				}
			}
		})
	}
	group.Wait()
	require.NoError(t, m.Close())
	for _, log := range m.logs {
		m.acknowledged[string(log.signer.Name)] = protocol.Report{Head: log.head}
	}
	m.checkPowerLoss(rand.New(rand.NewPCG(1, 1)))
}

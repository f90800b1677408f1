package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// copyTail stages the entries [start, end) of source, and calls send with each chunk.
func copyTail(t testing.TB, source *Replica, start, end ct.TreeSize, send func(*protocolpb.Chunk)) {
	for read := (&protocolpb.ReadTail{Start: uint64(start), End: uint64(end)}); read.Start < read.End; {
		chunk, err := source.readTail(read)
		require.NoError(t, err)
		send(chunk)
		read.Start, read.IssuerCursor = chunk.Start+uint64(len(testutil.Must(ct.ParseLeaves(chunk.Entries)))), chunk.IssuerCursor
	}
}

// hugeLog is a tree of synthetic segment roots.
type hugeLog struct {
	*modelLog
	roots []ct.Hash
}

func newHugeLog(size ct.TreeSize) hugeLog {
	log := hugeLog{newModelLog(0), make([]ct.Hash, size/ct.SegmentSize)}
	for index := range log.roots {
		log.roots[index] = sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
	}
	log.frontier.Append(ct.SegmentLevel*ct.TileHeight, log.roots...)
	log.head.TreeHead = ct.TreeHead{Size: log.frontier.Size(), Root: log.frontier.Root(), Timestamp: 1}
	log.head = log.head.Authenticate(log.signer)
	return log
}

func (l hugeLog) openMember(t testing.TB, directory string) *Set {
	set, err := Open(Options{
		Directory: directory, FS: vfs.Default, BootID: modelBootID, Logs: []*ct.Log{l.signer.Log},
		WallClock: time.Now, Logger: slog.New(slog.DiscardHandler), Fail: func(error) {},
	})
	require.NoError(t, err)
	return set
}

func (l hugeLog) sendChunk(t testing.TB, set *Set, chunk *protocolpb.Chunk, head protocol.Head) {
	request := l.newRequest()
	request.Operation = &protocolpb.Request_Append{Append: &protocolpb.Append{Chunk: chunk, Head: head.Encoded}}
	require.Less(t, proto.Size(request), 3<<20)
	response, err := set.Handle(request)
	require.NoError(t, err)
	require.Zero(t, response.Refusal)
}

// importRoots returns the directory of a stopped member that has written a snapshot of l.
func (l hugeLog) importRoots(t testing.TB) (directory string) {
	directory = t.TempDir()
	set, first := l.openMember(t, directory), 0
	for page := range slices.Chunk(l.roots, 1<<16) {
		base := &protocolpb.Base{FirstSegment: uint64(first), SegmentRoots: ct.EncodeHashes(page)}
		first += len(page)
		l.sendChunk(t, set, &protocolpb.Chunk{Base: base, Start: uint64(first) * ct.SegmentSize}, protocol.Head{})
	}
	l.sendChunk(t, set, &protocolpb.Chunk{Start: uint64(l.head.Size)}, l.head)
	require.NoError(t, set.Close())
	require.NoError(t, l.openMember(t, directory).Close())
	return directory
}

func TestMembersHoldATreeOf100BillionEntries(t *testing.T) {
	t.Parallel()
	log := newHugeLog(1e11)
	sourceDirectory, directory := log.importRoots(t), t.TempDir()
	source, target := log.openMember(t, sourceDirectory), log.openMember(t, directory)
	copyTail(t, source.Get(log.signer.Name), 0, log.head.Size, func(chunk *protocolpb.Chunk) { log.sendChunk(t, target, chunk, protocol.Head{}) })
	log.sendChunk(t, target, &protocolpb.Chunk{Start: uint64(log.head.Size)}, log.head)
	require.NoError(t, target.Close())
	target = log.openMember(t, directory)

	for _, set := range []*Set{source, target} {
		r := set.Get(log.signer.Name)
		r.publish(ct.Checkpoint{TreeHead: log.head.TreeHead})
		for level := ct.SegmentLevel; level < ct.MaxTileLevel; level++ {
			for _, index := range []uint64{0, ct.CountTiles(log.head.Size, level) - 1} {
				tile := ct.GetTile(log.head.Size, level, index)
				var expected []ct.Hash
				roots := log.roots[tile.Start().Segment() : tile.End()/ct.SegmentSize]
				for group := range slices.Chunk(roots, len(roots)/tile.Width) {
					expected = append(expected, tree.ComputeRoot(group))
				}
				require.Equal(t, ct.EncodeHashes(expected), testutil.Must(r.ReadTile(tile)), tile.Path())
			}
		}
		root, _ := r.GetSealedRoot(1_000_000)
		require.Equal(t, log.roots[1_000_000], root)
		require.NoError(t, set.Close())
	}

	var replayedBytes int64
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".wal" {
			replayedBytes += testutil.Must(entry.Info()).Size()
		}
		return err
	}))
	require.Less(t, replayedBytes, int64(256<<10), "bytes that the next start reads")
}

func TestDamagedRootFileIsNotServedAndIsReplaced(t *testing.T) {
	log, damagedTile := newHugeLog(1000*ct.SegmentSize), ct.Tile{Level: ct.SegmentLevel, Index: 1, Width: 1}
	for name, damage := range map[string]func(path string) error{
		"truncated": func(path string) error { return os.Truncate(path, 10_000) },
		"changed": func(path string) error {
			content := testutil.Must(os.ReadFile(path))
			content[10_000]++
			return os.WriteFile(path, content, 0o600)
		},
		"deleted": os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			directory := log.importRoots(t)
			require.NoError(t, damage(filepath.Join(directory, string(log.signer.Name), rootFileName)))
			set := log.openMember(t, directory)
			r := set.Get(log.signer.Name)
			require.True(t, r.getState().suspect || r.CheckFiles(t.Context()) != nil)
			_, _, err := r.readSealed(damagedTile.Path())
			require.Error(t, err)
			require.NoError(t, set.Close())

			set = log.openMember(t, directory)
			require.True(t, set.Get(log.signer.Name).getState().suspect)
			require.False(t, set.Get(log.signer.Name).Head().Exists())
			require.NoError(t, set.Close())
		})
	}
}

// The source seals further segments during the copy, so pages follow staged entries, and replace staged pages.
func TestPagedBaseSurvivesSnapshotsAndPowerLosses(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		m, source := newMember(t, 1), newMember(t, 0)
		log := m.logs[0]
		source.logs = m.logs
		m.openShards(log)
		source.openShards(log)
		source.options.MaxChunkBytes = 8 * ct.HashSize
		fence, original := log.buildFence(0), source.Get(log.signer.Name)
		m.sendRound(fence)
		source.sendRound(fence)
		sendAppend := func(chunk *protocolpb.Chunk, head []byte) {
			request := log.newRequest()
			request.Operation = &protocolpb.Request_Append{Append: &protocolpb.Append{Epoch: log.head.Epoch.Encode(), Chunk: chunk, Head: head}}
			m.sendRound(request)
			if m.runTasks(); random.IntN(4) == 0 {
				m.snapshotMutex.Lock()
				defer m.snapshotMutex.Unlock()
				require.NoError(t, m.compactFiles())
			}
		}
		for range 12 {
			start := log.head.Size
			source.sendRound(log.buildAppend(0, 1+random.IntN(400), true), log.buildPublication(log.head.TreeHead))
			if source.runTasks(); random.IntN(3) > 0 {
				require.NoError(t, original.Trim(ct.MaxTreeSize))
			}
			copyTail(t, original, start, log.head.Size, func(chunk *protocolpb.Chunk) { sendAppend(chunk, nil) })
			if random.IntN(2) == 0 {
				sendAppend(&protocolpb.Chunk{Start: uint64(log.head.Size)}, original.Head().Encoded)
			}
			m.checkPowerLoss(random)
		}
	}
}

func BenchmarkOpen100BillionEntries(b *testing.B) {
	log := newHugeLog(1e11)
	directory := log.importRoots(b)
	for b.Loop() {
		require.NoError(b, log.openMember(b, directory).Close())
	}
}

package replica

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
)

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture drives one replica as a sequencer would. The simulation covers faults.
type fixture struct {
	*testing.T
	signer   *ct.Signer
	options  Options
	replica  *Replica
	frontier tree.Frontier
	head     protocol.Head
	entries  [][]byte
	hashes   []ct.Hash
}

func newFixture(t *testing.T, maxFileBytes int64) *fixture {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	checkError(t, err)
	signer, err := ct.NewSigner("shard", "log.example/shard", key)
	checkError(t, err)
	f := &fixture{T: t, signer: signer, head: protocol.Head{Membership: protocol.Membership{Current: protocol.WriteSet{"a"}}}}
	f.options = Options{
		Logs: []*ct.Log{signer.Log}, FS: pebblefs.Adapt(vfs.NewMem()), Directory: "/wal", WallClock: time.Now, MaxFileBytes: maxFileBytes,
		Fail: func(err error) { t.Error(err) }, Logger: slog.New(slog.DiscardHandler),
	}
	f.reopen()
	return f
}

func (f *fixture) reopen() {
	set, err := Open(f.options)
	checkError(f.T, err)
	f.replica = set.Get("shard")
}

func (f *fixture) appendEntries(count int) {
	start := len(f.entries)
	for index := start; index < start+count; index++ {
		leaf, err := (&ct.Entry{Certificate: fmt.Append(nil, index)}).Encode()
		checkError(f.T, err)
		leaf.Assign(ct.LeafIndex(index), 1)
		f.entries, f.hashes = append(f.entries, leaf.Bytes()), append(f.hashes, leaf.Hash())
	}
	f.frontier.Append(0, f.hashes[start:]...)
	chunk := &protocolpb.Chunk{Start: uint64(start), Entries: bytes.Join(f.entries[start:], nil)}
	f.head.TreeHead = ct.TreeHead{Size: f.frontier.Size(), Root: f.frontier.Root(), Timestamp: f.head.Timestamp + 1}
	f.head.Checksum = f.head.Checksum.Extend(chunk.Entries)
	checkError(f.T, f.replica.append(&protocolpb.Append{Chunk: chunk, Head: f.head.Authenticate(f.signer).Encoded}))
	checkError(f.T, f.replica.set.journal.SyncAndWait())
}

func (f *fixture) expectTile(path string, expected []byte, expectedErr error) {
	f.Helper()
	tile, err := ct.ParseTilePath(path)
	checkError(f.T, err)
	if content, err := f.replica.ReadTile(tile); !bytes.Equal(content, expected) || !errors.Is(err, expectedErr) {
		f.Errorf("%s: %d bytes and error %v, expected %d bytes and error %v", path, len(content), err, len(expected), expectedErr)
	}
}

func TestTilesAcrossTrimAndRestart(t *testing.T) {
	f := newFixture(t, 1<<19)
	for range 66 {
		f.appendEntries(1000)
	}
	f.expectTile("tile/0/000.p/1", nil, ErrUnpublished)
	f.replica.publish(ct.Checkpoint{TreeHead: f.head.TreeHead})
	f.expectTile("tile/data/003", bytes.Join(f.entries[768:1024], nil), nil)
	checkError(t, f.replica.Trim(ct.SegmentSize))
	f.reopen()
	f.expectTile("tile/0/256", nil, ErrUnpublished)
	f.replica.publish(ct.Checkpoint{TreeHead: f.head.TreeHead})

	segmentRoot, tileRoot := tree.ComputeRoot(f.hashes[:65536]), tree.ComputeRoot(f.hashes[65536:65792])
	f.expectTile("tile/data/255", nil, ErrSealed)
	f.expectTile("tile/data/257.p/208", bytes.Join(f.entries[65792:], nil), nil)
	f.expectTile("tile/data/257.p/209", nil, ErrUnpublished)
	f.expectTile("tile/0/257.p/3", ct.EncodeHashes(f.hashes[65792:65795]), nil)
	f.expectTile("tile/1/001.p/1", tileRoot[:], nil)
	f.expectTile("tile/2/000.p/1", segmentRoot[:], nil)
	f.expectTile("tile/2/000.p/2", nil, ErrUnpublished)
}

func TestNearlyIdleShardKeepsFewFiles(t *testing.T) {
	f := newFixture(t, 1<<15)
	for i := range 5000 {
		f.appendEntries(max(0, 1-i%100))
	}
	f.reopen()
	names, err := f.options.FS.List("/wal/shard")
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })
	if err != nil || len(names) > 2 || f.replica.Head().TreeHead != f.head.TreeHead {
		t.Errorf("files %v, head %v, error %v", names, f.replica.Head().TreeHead, err)
	}
}

func TestOpenRefusesAnotherLogsWAL(t *testing.T) {
	f := newFixture(t, 0)
	f.options.Logs = newFixture(t, 0).options.Logs
	f.reopen() // A WAL without a head belongs to no log.
	f.appendEntries(0)
	f.options.Logs = newFixture(t, 0).options.Logs
	if _, err := Open(f.options); err == nil || !strings.Contains(err.Error(), "belongs to log ID") {
		t.Errorf("error %v, expected one that names the log ID", err)
	}
}

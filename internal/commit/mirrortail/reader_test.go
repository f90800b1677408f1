package mirrortail_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/mirrortail"
	"navarretrust.example/tilelog/internal/commit/mirrortail/mirrortailtest"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const tileHeight, segmentSize, bootID = 2, 16, 1

var signer = testutil.Must(ct.NewSigner("shard", "log.example/shard", testutil.Must(ecdsa.GenerateKey(elliptic.P256(), cryptorand.Reader))))

// history is a log whose every seventh entry has a new issuer.
type history struct {
	leaves  []ct.Leaf
	issuers [][]byte
}

func (h history) extend(size int, label string) history {
	h.leaves, h.issuers = slices.Clone(h.leaves), slices.Clone(h.issuers)
	for index := len(h.leaves); index < size; index++ {
		if index%7 == 0 {
			h.issuers = append(h.issuers, fmt.Append(nil, "issuer", label, index))
		}
		entry := ct.Entry{Certificate: fmt.Append(nil, label, index), Chain: []ct.Fingerprint{ct.NewIssuer(h.issuers[index/7]).Fingerprint}}
		leaf := testutil.Must(entry.Encode())
		leaf.Assign(ct.LeafIndex(index), 1)
		h.leaves = append(h.leaves, leaf)
	}
	return h
}

// listNewIssuers returns those that first appear in the entries [start, end).
func (h history) listNewIssuers(start, end int) [][]byte { return h.issuers[(start+6)/7 : (end+6)/7] }

func (h history) buildHead(size, committedSize int, epochCounter protocol.EpochCounter) protocol.Head {
	var frontier tree.Frontier
	head := protocol.Head{Epoch: protocol.Epoch{Counter: epochCounter}, CommittedSize: ct.TreeSize(committedSize), Membership: protocol.Membership{Current: protocol.WriteSet{"a"}}}
	for _, leaf := range h.leaves[:size] {
		frontier.Append(0, leaf.Hash())
		head.Checksum = head.Checksum.Extend(leaf.Bytes())
	}
	head.TreeHead = ct.TreeHead{Size: frontier.Size(), Root: frontier.Root(), Timestamp: 1}
	return head.Authenticate(signer)
}

// newReader returns a bucket whose ring has objects of five entries, of which the first overlaps the tiles.
func (h history) newReader(coveredSize int, head protocol.Head) *mirrortail.Reader {
	source := &mirrortailtest.Source{TileHeight: tileHeight, Leaves: h.leaves[:coveredSize], Issuers: h.listNewIssuers(0, coveredSize)}
	for start := coveredSize / 5 * 5; start < len(h.leaves); start += 5 {
		end := min(start+5, len(h.leaves))
		source.Objects = append(source.Objects, mirrortail.Run{Leaves: h.leaves[start:end], Issuers: h.listNewIssuers(start, end)})
	}
	return mirrortail.NewReader(mirrortail.Options{Source: source, Head: head, CoveredSize: ct.TreeSize(coveredSize), TileHeight: tileHeight, MaxChunkBytes: 150})
}

type member struct {
	*replica.Set
	t *testing.T
}

func openMember(t *testing.T, disk vfs.FS) member {
	return member{t: t, Set: testutil.Must(replica.Open(replica.Options{
		Name: "a", Logs: []*ct.Log{signer.Log}, FS: pebblefs.Adapt(disk), Directory: "wal", WallClock: time.Now, TileHeight: tileHeight, BootID: bootID,
		Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { t.Error(err) },
	}))}
}

func (m member) handleRequest(request *protocolpb.Request) *protocolpb.Response {
	request.Shard, request.BootId = "shard", bootID
	response, err := m.Handle(request)
	require.NoError(m.t, err)
	return response
}

// copyTail makes the member copy the entries of head, as a sequencer does, and returns its answer to head.
func (m member) copyTail(reader *mirrortail.Reader, head protocol.Head) protocolpb.Refusal {
	epoch := head.Epoch.Encode()
	report := m.handleRequest(&protocolpb.Request{Operation: &protocolpb.Request_Fence{Fence: &protocolpb.Fence{Epoch: epoch}}}).Reports[0]
	appendChunk := func(chunk *protocolpb.Chunk, head []byte) protocolpb.Refusal {
		return m.handleRequest(&protocolpb.Request{Operation: &protocolpb.Request_Append{Append: &protocolpb.Append{Epoch: epoch, Chunk: chunk, Head: head}}}).Refusal
	}
	for read := (&protocolpb.ReadTail{Start: report.CommittedSize, End: uint64(head.Size)}); read.Start < read.End; {
		chunk, err := reader.ReadTail(m.t.Context(), read)
		require.NoError(m.t, err)
		require.Zero(m.t, appendChunk(chunk, nil))
		read = testutil.Must(protocol.AdvanceRead(read, chunk))
	}
	return appendChunk(&protocolpb.Chunk{Start: uint64(head.Size)}, head.Encoded)
}

// The member is empty, or has an older tail with its own base, which may diverge after its committed size.
func TestMemberCopiesTheHeadFromAnyEarlierState(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		m := openMember(t, disk)
		var committed history
		if seed%4 != 0 {
			committed = committed.extend(random.IntN(10*segmentSize), "signed")
			former := committed.extend(len(committed.leaves)+random.IntN(2*segmentSize), "unsigned")
			head := former.buildHead(len(former.leaves), len(committed.leaves), 1)
			require.Zero(t, m.copyTail(former.newReader(random.IntN(len(committed.leaves)+1), head), head), "seed %d", seed)
		}
		current := committed.extend(len(committed.leaves)+random.IntN(20*segmentSize)>>random.IntN(8), "signed")
		size := len(current.leaves)
		coveredSize := size - random.IntN(size+1)>>random.IntN(8)
		head := current.buildHead(size, max(len(committed.leaves), size-random.IntN(2*segmentSize)), 2)
		require.Zero(t, m.copyTail(current.newReader(coveredSize, head), head), "seed %d", seed)

		require.NoError(t, m.Close())
		m = openMember(t, disk)
		require.Equal(t, head.Encoded, m.Get("shard").Head().Encoded, "seed %d", seed)
		base, _ := m.Get("shard").Bounds()
		require.LessOrEqual(t, base, head.CommittedSize, "seed %d", seed)
		if len(committed.leaves) == 0 {
			require.Greater(t, base+segmentSize, min(ct.TreeSize(coveredSize), head.CommittedSize), "seed %d", seed)
		}
		for _, der := range current.issuers {
			fingerprint := ct.NewIssuer(der).Fingerprint
			require.Equal(t, der, m.handleRequest(&protocolpb.Request{Operation: &protocolpb.Request_ReadIssuerFingerprint{ReadIssuerFingerprint: fingerprint[:]}}).Content, "seed %d", seed)
		}
		require.NoError(t, m.Close())
	}
}

func TestMemberRefusesTheTilesOfAnotherTree(t *testing.T) {
	t.Parallel()
	const size = 3*segmentSize + 5
	head := history{}.extend(size, "signed").buildHead(size, size, 1)
	m := openMember(t, vfs.NewMem())
	defer m.Close()
	require.Equal(t, protocolpb.Refusal_REFUSAL_MISMATCH, m.copyTail(history{}.extend(size, "other").newReader(size, head), head))
}

package storage_test

import (
	"context"
	"flag"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/evidence/mirror"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/archive"
	"navarretrust.example/tilelog/internal/storage/dedup"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/segment/segmenttest"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var (
	segmentCountFlag = flag.Int("segments", 8, "number of segments that BenchmarkRestoreFromBucket restores")
	nodeCountFlag    = flag.Int("nodes", 3, "number of nodes of BenchmarkRestoreFromBucket")
)

// remoteBucket is a real client of a service with the latencies of s3.RemoteService.
type remoteBucket struct {
	*mirror.Bucket
	size                            ct.TreeSize
	dataTileReadCount, keyReadCount atomic.Int64
}

func (b *remoteBucket) ReadSize(context.Context, *ct.Log) (ct.TreeSize, error) { return b.size, nil }

func (b *remoteBucket) ReadRange(ctx context.Context, shard ct.ShardName, path string, offset, maxLength int64, use func(io.Reader, int64) error) error {
	if strings.HasPrefix(path, "tile/data/") {
		b.dataTileReadCount.Add(1)
	} else if strings.HasPrefix(path, "mirror/") {
		b.keyReadCount.Add(1)
	}
	return b.Bucket.ReadRange(ctx, shard, path, offset, maxLength, use)
}

func newRemoteBucket(b *testing.B, content *segmenttest.Log, hasObjects bool) *remoteBucket {
	proxy := s3.NewProxy(new(s3.MemoryServer), s3.Conditions{})
	server := httptest.NewServer(proxy)
	b.Cleanup(server.Close)
	credentialsFile := filepath.Join(b.TempDir(), "credentials")
	require.NoError(b, os.WriteFile(credentialsFile, []byte("[default]\naws_access_key_id = id\naws_secret_access_key = secret\n"), 0o600))
	bucket := testutil.Must(mirror.OpenBucket(config.Mirror{Endpoint: server.URL, Region: "test", Bucket: "bucket", CredentialsFile: credentialsFile}))
	require.NoError(b, parallel.VisitRange(b.Context(), 4, 0, ct.SegmentIndex(*segmentCountFlag), func(ctx context.Context, index ct.SegmentIndex) error {
		objects, level1Tile := map[string][]byte{}, ct.Tile{Level: 1, Index: uint64(index), Width: ct.TileWidth}
		objects[level1Tile.Path()] = testutil.Must(content.ReadTile(level1Tile))
		object, _, err := segment.BuildArchived(getID(index), func(tile ct.Tile) io.Reader {
			objects[tile.Path()] = segment.CompressTile(testutil.Must(content.ReadTile(tile)))
			return strings.NewReader(string(objects[tile.Path()]))
		})
		if hasObjects {
			objects[archive.FormatObjectPath(index)] = object
		}
		for path, object := range objects {
			if err == nil {
				err = bucket.WriteObject(ctx, testShard, path, object)
			}
		}
		return err
	}))
	testutil.Must(getID(ct.SegmentIndex(*segmentCountFlag - 1)).ReadRoot(content.ReadTile)) // Fills the cache of roots.
	proxy.SetConditions(s3.RemoteService)
	return &remoteBucket{Bucket: bucket, size: ct.TreeSize(*segmentCountFlag) * ct.SegmentSize}
}

// sealedLog is a write set without unsealed entries.
type sealedLog struct{ *testCluster }

func (sealedLog) LatestCheckpoint(ct.ShardName) ct.Checkpoint { return ct.Checkpoint{} }
func (sealedLog) Changed() <-chan struct{}                    { return nil }

func (l sealedLog) ReadFilteredKeys(ctx context.Context, _ ct.ShardName, start ct.LeafIndex, _ int, _ protocol.KeyFilter) ([]ct.KeyRecord, error) {
	if uint64(start) < l.sealedSize.Load() {
		return nil, writeset.ErrSealed
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (n *testNode) startIndex() *dedup.Index {
	b, log := n.cluster.t, sealedLog{n.cluster}
	peer := n.cluster.peers.Add("index-"+n.Name, topology.RoleStorage)
	index := testutil.Must(dedup.New(dedup.Options{
		Logs: []*ct.Log{testLog}, Registry: log, Pool: n.Pool, GetRequiredCopies: n.store.GetRequiredCopies, Name: n.Name, WriteSet: log,
		Directory: b.TempDir(), Server: peer.Server, Segments: n.store, Fail: func(err error) { b.Error(err) },
	}))
	finished := make(chan error)
	go func() { finished <- index.Run(b.Context()) }()
	b.Cleanup(func() { require.NoError(b, <-finished) })
	return index
}

// BenchmarkRestoreFromBucket starts empty nodes, and measures the time until each has the whole index, beside the repair, or until
// the repair has ended. The CPU time includes the S3 service. The index has minimal entries, unless it needs the data tiles. Use -benchtime 1x.
func BenchmarkRestoreFromBucket(b *testing.B) {
	for _, job := range []string{"index", "index-without-objects", "segments"} {
		b.Run(job, func(b *testing.B) {
			c := newTestCluster(b, *nodeCountFlag)
			if job != "index" {
				c.content = segmenttest.NewRealisticLog(b)
			}
			bucket := newRemoteBucket(b, c.content, job != "index-without-objects")
			c.sealedSize.Store(uint64(bucket.size))
			c.configure = func(options *storage.Options) { options.Archive.Bucket, options.RepairDelay = bucket, 0 }
			startTime, cpuAtStart := time.Now(), getCPUTime(b)
			var indexes []*dedup.Index
			for _, node := range c.nodes {
				if node.start(); job != "segments" {
					indexes = append(indexes, node.startIndex())
				}
			}
			for _, index := range indexes {
				testutil.WaitUntil(b, waitTimeout, "the index is complete", func() bool { return len(index.Waiting()) == 0 })
			}
			if job == "segments" {
				c.startAll()
			}
			b.ReportMetric(time.Since(startTime).Seconds(), "s")
			b.ReportMetric(float64(bucket.size)/time.Since(startTime).Seconds(), "entries/s")
			b.ReportMetric(float64((getCPUTime(b)-cpuAtStart).Nanoseconds())/1000/float64(bucket.size), "CPU-µs/entry")
			b.ReportMetric(float64(bucket.dataTileReadCount.Load())/float64(*segmentCountFlag), "data-tiles/segment")
			b.ReportMetric(float64(bucket.keyReadCount.Load())/float64(*segmentCountFlag), "object-reads/segment")
		})
	}
}

package storage_test

import (
	"bytes"
	"context"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// fetchRecorder records the successful Fetch calls through a pool.
type fetchRecorder struct {
	remote.Pool
	mutex    sync.Mutex
	targets  []topology.NodeName
	requests []*storagepb.TransferRequest
	reports  []*storagepb.CopyStatus
}

type recordingConnection struct {
	grpc.ClientConnInterface
	recorder *fetchRecorder
	name     topology.NodeName
}

func (r *fetchRecorder) Conn(name topology.NodeName, class peer.Class) grpc.ClientConnInterface {
	return recordingConnection{r.Pool.Conn(name, class), r, name}
}

func (c recordingConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	err := c.ClientConnInterface.Invoke(ctx, method, request, response, options...)
	if r := c.recorder; err == nil && method == storagepb.Segments_Fetch_FullMethodName {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.targets = append(r.targets, c.name)
		r.requests = append(r.requests, request.(*storagepb.TransferRequest))
		r.reports = append(r.reports, response.(*storagepb.CopyStatus))
	}
	return err
}

func TestOneTargetVerifiesTheEntriesAndSuppliesTheOther(t *testing.T) {
	t.Parallel()
	for sequencer, expectedVerifier := range map[topology.NodeName]topology.NodeName{"n2": "n3", "n3": "n2"} {
		t.Run("sequencer "+string(sequencer), func(t *testing.T) {
			t.Parallel()
			checkSharedVerification(t, sequencer, expectedVerifier)
		})
	}
}

// checkSharedVerification has n1, the only member, seal a segment.
func checkSharedVerification(t *testing.T, sequencer, expectedVerifier topology.NodeName) {
	cluster, recorder := newTestCluster(t, 3), &fetchRecorder{}
	cluster.configure = func(options *storage.Options) {
		options.FirstTransferTimeout, options.RepairDelay = time.Hour, time.Hour
		options.ReadWriteSet = func(context.Context, ct.ShardName) ([]topology.NodeName, topology.NodeName, error) {
			return []topology.NodeName{"n1"}, sequencer, nil
		}
		if options.Name == "n1" {
			recorder.Pool, options.Pool = options.Pool, recorder
		}
	}
	cluster.startAll()
	cluster.nodes[0].replica.published.Store(ct.SegmentSize)
	testutil.WaitUntil(t, waitTimeout, "two targets have answered", func() bool {
		recorder.mutex.Lock()
		defer recorder.mutex.Unlock()
		return len(recorder.targets) == 2
	})
	require.Len(t, cluster.listHolders(0), 3)
	require.Equal(t, expectedVerifier, recorder.targets[0])
	require.Empty(t, recorder.requests[0].GetVerifiedHeaderHash())
	require.NotEmpty(t, recorder.reports[0].GetVerifiedHeaderHash())
	require.Equal(t, recorder.reports[0].GetVerifiedHeaderHash(), recorder.requests[1].GetVerifiedHeaderHash())
	require.Equal(t, []string{string(recorder.targets[0])}, recorder.requests[1].GetSources())
	require.Empty(t, recorder.reports[1].GetVerifiedHeaderHash())
}

func TestHeaderHashOfAnotherFileDoesNotReplaceVerification(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 2)
	cluster.configure = func(options *storage.Options) { options.RepairDelay = time.Hour }
	intact := getSegmentFile(t, 0)
	cluster.nodes[0].writeFile(getID(0), replaceRoot(buildOtherSegment(t), intact))
	for _, node := range cluster.nodes {
		node.start()
	}
	target := storagepb.NewSegmentsClient(cluster.nodes[0].Pool.Conn("n2", peer.Repair))
	_, err := target.Fetch(t.Context(), &storagepb.TransferRequest{
		Segment: storagepb.EncodeID(getID(0)), Priority: storagepb.Priority_PRIORITY_SEALING, Sources: []string{"n1"},
		VerifiedHeaderHash: testutil.Must(segment.NewReader(bytes.NewReader(intact), getID(0))).HashHeader(),
	})
	require.ErrorContains(t, err, "entries have root")
	require.NoFileExists(t, cluster.nodes[1].getPath(getID(0)))
}

func TestRepairVerifiesTheEntriesUnlessTwoHostsHaveTheSameFile(t *testing.T) {
	t.Parallel()
	for holderCount, expectsVerification := range map[int]bool{1: true, 2: false} {
		cluster := newTestCluster(t, 3)
		var recorders []*fetchRecorder
		cluster.configure = func(options *storage.Options) {
			recorder := &fetchRecorder{Pool: options.Pool}
			options.Pool, recorders = recorder, append(recorders, recorder)
		}
		writeCopies(0, cluster.nodes[:holderCount]...)
		cluster.startAll()
		var reports []*storagepb.CopyStatus
		testutil.WaitUntil(t, waitTimeout, "each missing copy was fetched", func() bool {
			reports = nil
			for _, recorder := range recorders {
				recorder.mutex.Lock()
				reports = append(reports, recorder.reports...)
				recorder.mutex.Unlock()
			}
			return len(reports) >= 3-holderCount
		})
		isVerified := slices.ContainsFunc(reports, func(report *storagepb.CopyStatus) bool { return len(report.GetVerifiedHeaderHash()) > 0 })
		require.Equal(t, expectsVerification, isVerified, "%d holders", holderCount)
	}
}

// buildOtherSegment returns a segment 0 with other timestamps than the log's.
func buildOtherSegment(t *testing.T) []byte {
	file := testutil.Must(os.Create(t.TempDir() + "/segment"))
	defer file.Close()
	testutil.Must(segment.Build(file, getID(0), func(tile ct.Tile) ([]byte, error) {
		content, err := testContent.ReadTile(tile)
		content[7] ^= 1
		return content, err
	}))
	return testutil.Must(os.ReadFile(file.Name()))
}

// replaceRoot returns file with the root of other in a valid header.
func replaceRoot(file, other []byte) []byte {
	const checksumOffset = 6249
	root := testutil.Must(segment.NewReader(bytes.NewReader(file), getID(0))).Root()
	otherRoot := testutil.Must(segment.NewReader(bytes.NewReader(other), getID(0))).Root()
	header := appendChecksum(bytes.Replace(file[:checksumOffset], root[:], otherRoot[:], 1))
	return slices.Concat(header, file[len(header):])
}

func TestStalledTargetDelaysNoTrim(t *testing.T) {
	t.Parallel()
	cluster, release := newTestCluster(t, 3), make(chan struct{})
	defer close(release)
	cluster.configure = func(options *storage.Options) {
		options.FirstTransferTimeout, options.RepairDelay = time.Hour, time.Hour
		options.ReadWriteSet = func(context.Context, ct.ShardName) ([]topology.NodeName, topology.NodeName, error) {
			return []topology.NodeName{"n1", "n3"}, "n3", nil
		}
		if options.Name == "n3" {
			options.WriteSet = blockedWriteSet{cluster, release}
		}
	}
	for _, node := range cluster.nodes {
		node.start()
	}
	cluster.nodes[0].replica.published.Store(2 * ct.SegmentSize)
	cluster.nodes[0].waitUntilTrimmed(2 * ct.SegmentSize)
	require.ElementsMatch(t, cluster.nodes[:2], cluster.listHolders(1))
}

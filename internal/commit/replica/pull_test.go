package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// openPullingMember returns an empty member of source's log whose earlier pulls had chunks of few entries.
func openPullingMember(t *testing.T, source *fixture) *Replica {
	options := source.options
	options.FS, options.MonotonicClock = pebblefs.Adapt(vfs.NewMem()), func() time.Time { return time.Time{} }
	set := testutil.Must(Open(options))
	t.Cleanup(func() { _ = set.Close() })
	member := set.Get("shard")
	member.readPlan.chunkEntryCount.Store(7)
	member.readPlan.extraReadCount.Store(maxConcurrentReads - 1)
	return member
}

// pullEntries copies the entries of source from start, and returns the number of reads.
func pullEntries(t *testing.T, member *Replica, source *fixture, start uint64) (progress *protocolpb.CopyProgress, readCount int64) {
	var count atomic.Int64
	callSource := func(_ topology.NodeName, request *protocolpb.Request, _ time.Duration, callback func(*protocolpb.Response, error)) {
		count.Add(1)
		chunk, err := source.replica.readTail(request.GetReadTail())
		go callback(&protocolpb.Response{Chunk: chunk}, err)
	}
	pull := &protocolpb.Pull{Read: &protocolpb.ReadTail{Start: start, End: uint64(source.head.Size)}, Head: source.head.Authenticate(source.signer).Encoded}
	results := make(chan Result, 1)
	request := &protocolpb.Request{Shard: "shard", BootId: uint64(member.options.BootID), Operation: &protocolpb.Request_Pull{Pull: pull}}
	member.set.HandlePull(request, callSource, func(response *protocolpb.Response, err error) {
		results <- Result{Response: response, Err: err}
	})
	result := <-results
	require.NoError(t, result.Err)
	progress = result.Response.GetCopyProgress()
	require.EqualValues(t, source.head.Size, progress.GetStagedSize(), "%v", result.Response)
	return progress, count.Load()
}

// Only a pull of one chunk carries the head.
func TestPullOfSmallEntriesAfterLargeOnesCarriesTheHead(t *testing.T) {
	source := newFixture(t, 1<<26)
	member := openPullingMember(t, source)
	source.appendEntries(100)
	pullEntries(t, member, source, 0)
	source.appendEntries(100)
	progress, readCount := pullEntries(t, member, source, 100)
	require.EqualValues(t, 1, readCount)
	require.True(t, progress.GetHasAcceptedHead())
}

// Every read below the source's base returns the same page of issuers.
func TestPullReadsEachPageOfIssuersOnce(t *testing.T) {
	const pageCount, maxChunkBytes = 20, 1 << 12
	var issuers [][]byte
	for index := range pageCount {
		issuers = append(issuers, append(make([]byte, maxChunkBytes), byte(index)))
	}
	source := newTrimmedFixture(t, issuers)
	source.options.MaxChunkBytes = maxChunkBytes
	source.reopen()
	_, readCount := pullEntries(t, openPullingMember(t, source), source, 0)
	require.LessOrEqual(t, readCount, int64(pageCount+maxConcurrentReads+1))
}

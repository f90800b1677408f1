package evidence

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

type issuerRecorder struct {
	mirrorShard
	issuers chan string
}

func (issuerRecorder) ProbeService(context.Context) {}
func (issuerRecorder) ForgetCheckedIssuers()        {}
func (issuerRecorder) TakeRegression() bool         { return false }

func (issuerRecorder) RepairTiles(context.Context, ct.Checkpoint, ct.Tile) (int, error) {
	return 0, nil
}

func (r issuerRecorder) RepairIssuers(_ context.Context, certificates [][]byte) error {
	for _, der := range certificates {
		r.issuers <- string(der)
	}
	return nil
}

func TestIssuerRepairCoversSealedEntriesAndTailOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaf, err := (&ct.Entry{Certificate: []byte{1}}).Encode()
		require.NoError(t, err)
		service, _ := newTestService(t)
		service.options.CallMember = func(_ context.Context, member topology.NodeName, request *protocolpb.Request) (*protocolpb.Response, error) {
			read := request.GetReadTail()
			chunk := &protocolpb.Chunk{Start: read.Start, Entries: leaf.Bytes(), Issuers: [][]byte{[]byte("tail")}}
			switch {
			case member == "failed":
				return nil, errors.New("connection refused")
			case read.IssuerCursor == nil:
				chunk = &protocolpb.Chunk{Issuers: [][]byte{[]byte("first page")}, IssuerCursor: &protocolpb.IssuerCursor{Offset: 1}}
			case read.Start < ct.SegmentSize:
				chunk = &protocolpb.Chunk{Start: ct.SegmentSize, Issuers: [][]byte{[]byte("last page")}, IssuerCursor: &protocolpb.IssuerCursor{Offset: 2}}
			}
			return &protocolpb.Response{Chunk: chunk}, nil
		}
		service.options.GetServedHead = func(ct.ShardName) (protocol.Head, bool) { return protocol.Head{}, false }
		state, recorder := service.shards.Get(tilestest.Shard), issuerRecorder{issuers: make(chan string, 100)}
		state.mirror = recorder
		go func() { _ = service.Run(t.Context()) }()

		var uploaded publication
		uploaded.checkpoint.Size, uploaded.head.Membership.Current = ct.SegmentSize+2, protocol.WriteSet{"failed", "healthy"}
		for range 20 {
			state.lastUpload.Store(&uploaded)
			time.Sleep(publishInterval)
		}
		require.Len(t, recorder.issuers, 4)
		for _, expected := range []string{"first page", "last page", "tail", "tail"} {
			require.Equal(t, expected, <-recorder.issuers)
		}
	})
}

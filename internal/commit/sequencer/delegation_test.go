package sequencer

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRestartedNodeDoesNotOfferToPublish(t *testing.T) {
	peers := peertest.New(t, 1)
	replicas := testutil.Must(replica.Open(replica.Options{
		Name: "n1", Logs: []*ct.Log{{Name: "shard"}}, FS: vfs.Default, Directory: t.TempDir(), WallClock: time.Now, Logger: slog.Default(),
	}))
	client, request := NewClient(ClientOptions{Pool: peers.Peers[0].Pool, Nodes: peers.Nodes, Replicas: replicas}), &sequencerpb.SubmitRequest{Shard: "shard"}
	_, err := client.sendSubmissions(t.Context(), "absent", request)
	require.ErrorContains(t, err, "no address is known")
	require.Empty(t, request.Member)
}

package metadata

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestStatusFollowsShard(t *testing.T) {
	const day = 24 * time.Hour
	// Entry i is logged i+1 seconds after the epoch.
	readEntry := func(_ context.Context, _ ct.ShardName, index ct.LeafIndex) ([]byte, error) {
		leaf := testutil.Must((&ct.Entry{Certificate: []byte{0}}).Encode())
		leaf.Assign(index, 1000*ct.Timestamp(index+1))
		return leaf.Bytes(), nil
	}
	shard, key := config.Shard{Name: "2027h1", Origin: "log.example/2027h1"}, testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	builder := Builder{Shards: []config.Shard{shard}, Logs: []*ct.Log{testutil.Must(ct.NewLog(shard.Name, shard.Origin, &key.PublicKey))}, ReadEntry: readEntry}
	for _, test := range []struct {
		size         ct.TreeSize
		status       Status
		expectedTime time.Duration
	}{
		{0, Active, day}, {0, ReadOnly, day}, {300, Active, time.Second}, {256, ReadOnly, 256 * time.Second}, {257, ReadOnly, 257 * time.Second},
	} {
		builder.ReadState = func(_ context.Context, shard config.Shard) ShardState {
			return ShardState{shard, ct.TreeHead{Size: test.size, Timestamp: ct.Timestamp((day + time.Hour).Milliseconds())}, test.status == ReadOnly}
		}
		var log Log
		require.NoError(t, json.Unmarshal(testutil.Must(builder.BuildLog(t.Context(), 0)), &log))
		require.Equal(t, test.status, log.Status)
		require.Equal(t, test.expectedTime, log.StatusTime.Sub(time.Unix(0, 0)), "size %d, status %s", test.size, test.status)
		require.Equal(t, test.status == ReadOnly, log.FinalTreeHead != nil)
		require.Equal(t, "https://log.example/2027h1/", log.Monitoring.URL)
	}
}

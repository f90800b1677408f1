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
			return ShardState{Shard: shard, Head: ct.TreeHead{Size: test.size, Timestamp: ct.Timestamp((day + time.Hour).Milliseconds())}, IsFrozen: test.status == ReadOnly}
		}
		var log Log
		require.NoError(t, json.Unmarshal(testutil.Must(builder.BuildLog(t.Context(), 0)), &log))
		require.Equal(t, test.status, log.Status)
		require.Equal(t, test.expectedTime, log.StatusTime.Sub(time.Unix(0, 0)), "size %d, status %s", test.size, test.status)
		require.Equal(t, test.status == ReadOnly, log.FinalTreeHead != nil)
		require.Equal(t, "https://log.example/2027h1/", log.Monitoring.URL)
	}
}

// See journal/browser-rules.md.
func TestFileHasTheRequiredFieldsInEveryState(t *testing.T) {
	shard, key := config.Shard{Name: "2027h1", Origin: "log.example/2027h1"}, testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	builder := Builder{
		Shards: []config.Shard{shard}, Logs: []*ct.Log{testutil.Must(ct.NewLog(shard.Name, shard.Origin, &key.PublicKey))},
		ReadEntry: func(context.Context, ct.ShardName, ct.LeafIndex) ([]byte, error) {
			return nil, context.DeadlineExceeded
		},
	}
	build := func(state ShardState) []byte {
		state.Shard = shard
		return testutil.Must(builder.BuildLogInState(t.Context(), 0, state))
	}
	head := ct.TreeHead{Size: 1, Timestamp: ct.NewTimestamp(time.Unix(100_000, 0))}
	retired := config.RetiredShard{Shard: shard, PublicKey: []byte{1}, Retirement: config.Retirement{RetiredAt: time.Unix(9, 0)}}
	for expected, content := range map[[3]string][]byte{
		{"production", "inactive", "1970-01-01T00:00:00Z"}:     build(ShardState{IsNotCreated: true}),
		{"production", "active", "1970-01-01T00:00:07Z"}:       build(ShardState{Head: head, StatusTimestamp: 7000}),
		{"production", "active", "1970-01-02T00:00:00Z"}:       build(ShardState{Head: head}),
		{"production", "readonly", "1970-01-01T00:00:08Z"}:     build(ShardState{Head: head, StatusTimestamp: 8000, IsFrozen: true}),
		{"decommissioned", "inactive", "1970-01-01T00:00:09Z"}: testutil.Must(builder.BuildRetiredLog(retired)),
	} {
		var fields map[string]any
		require.NoError(t, json.Unmarshal(content, &fields))
		require.Subset(t, fields, map[string]any{"intended_use": expected[0], "status": expected[1], "status_timestamp": expected[2]})
		for _, name := range []string{"log_id", "key", "friendly_name", "log_spec", "mmd_seconds", "temporal_interval", "submission_endpoint", "monitoring_endpoint"} {
			require.NotEmpty(t, fields[name], name)
		}
	}
	_, err := builder.BuildLogInState(t.Context(), 0, ShardState{Shard: shard})
	require.ErrorContains(t, err, "status of shard 2027h1 is unknown")
}

package metadata

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// buildTestIndexPage describes a shard whose NotAfterLimit is in 2031 in the file, and in 2028 in the replicated settings.
func buildTestIndexPage(t *testing.T, origin string, hasTLS bool) string {
	shard := config.Shard{Name: "a", Origin: origin, NotAfterLimit: time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)}
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	builder := Builder{Shards: []config.Shard{shard}, Logs: []*ct.Log{testutil.Must(ct.NewLog(shard.Name, origin, &key.PublicKey))}}
	builder.ReadState = func(_ context.Context, shard config.Shard) ShardState {
		shard.NotAfterLimit = shard.NotAfterLimit.AddDate(-3, 0, 0)
		return ShardState{Shard: shard}
	}
	return string(testutil.Must(builder.BuildIndexPage(t.Context(), 0, 1, hasTLS)))
}

func TestIndexPageShowsReplicatedRange(t *testing.T) {
	require.Contains(t, buildTestIndexPage(t, "log.example/a", true), "before 2028-01-01")
}

func TestIndexPageShowsSchemeOfLoopbackListener(t *testing.T) {
	require.Contains(t, buildTestIndexPage(t, "127.0.0.1:8400/a", false), "Submission prefix<dd>http://127.0.0.1:8400/a/")
	require.NotContains(t, buildTestIndexPage(t, "127.0.0.1:8400/a", false), "<dd>https://")
	require.NotContains(t, buildTestIndexPage(t, "127.0.0.1:8400/a", true), "<dd>http://")
	require.NotContains(t, buildTestIndexPage(t, "log.example/a", false), "<dd>http://")
}

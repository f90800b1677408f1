package evidence

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

type metadataMirror struct {
	mirrorShard
	contents []string
	err      error
}

func (m *metadataMirror) WriteMetadata(_ context.Context, content []byte) error {
	m.contents = append(m.contents, string(content))
	return m.err
}

// See journal/bug-mirror-lacks-metadata.md.
func TestMetadataIsMirroredAfterEachChangeOrFailure(t *testing.T) {
	service, _ := newTestService(t)
	service.options.BuildMetadata = func(_ context.Context, _ ct.ShardName, head protocol.Head) ([]byte, error) {
		return fmt.Append(nil, head.Size), nil
	}
	state, bucket := service.shards.Get(tilestest.Shard), new(metadataMirror)
	state.mirror = bucket
	var head protocol.Head
	for _, change := range []func(){
		func() { bucket.err = io.EOF }, func() { bucket.err = nil }, func() {},
		func() { head.Settings.FreezeTime++ }, func() { head.Lifecycle = protocol.Frozen }, func() { head.CommittedLifecycle = protocol.Frozen }, func() {},
	} {
		change()
		require.Equal(t, bucket.err, service.publishMetadata(t.Context(), state, head))
		head.Size++
	}
	require.Equal(t, []string{"0", "1", "3", "5"}, bucket.contents)
}

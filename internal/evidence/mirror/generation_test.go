package mirror

import (
	"bytes"
	"encoding/json"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

func TestOneOfConcurrentClaimsSucceeds(t *testing.T) {
	f := newFixture(t)
	for number := uint64(1); number <= 10; number++ {
		var claims sync.WaitGroup
		var successCount atomic.Int64
		for nonce := range uint64(4) {
			claims.Go(func() {
				generation := protocol.Generation{Number: number, Nonce: nonce}
				if err := f.newUploader().ClaimGeneration(t.Context(), generation); err != nil {
					assert.ErrorAs(t, err, new(*protocol.SupersededError))
					return
				}
				successCount.Add(1)
				assert.NoError(t, f.newUploader().ClaimGeneration(t.Context(), generation))
			})
		}
		claims.Wait()
		require.EqualValues(t, 1, successCount.Load())
	}
}

func TestSupersededUploaderWritesNothing(t *testing.T) {
	f := newFixture(t)
	original, first, checkpoint := f.newUploader(), protocol.Generation{Number: 1}, f.growLog(10)
	require.NoError(t, original.Publish(t.Context(), first, checkpoint))
	second := protocol.Generation{Number: 2, ParentTimestamp: checkpoint.Timestamp - 1}
	require.ErrorAs(t, f.newUploader().ClaimGeneration(t.Context(), second), new(*protocol.SupersededError))
	second.ParentTimestamp++
	require.NoError(t, f.newUploader().ClaimGeneration(t.Context(), second))

	f.takeWriteCount()
	require.ErrorAs(t, original.Publish(t.Context(), first, f.growLog(300)), new(*protocol.SupersededError))
	require.Zero(t, f.takeWriteCount())
}

func TestChangedRecordIsAnErrorAndDeletedRecordIsReplaced(t *testing.T) {
	f := newFixture(t)
	uploader, generation := f.newUploader(), protocol.Generation{Number: 1}
	require.NoError(t, uploader.Publish(t.Context(), generation, f.growLog(10)))
	f.objects[generationPath] = bytes.Replace(f.getObject(generationPath), []byte(`"number":1`), []byte(`"number":2`), 1)
	require.ErrorContains(t, uploader.Publish(t.Context(), generation, f.growLog(11)), "is damaged")
	delete(f.objects, generationPath)
	require.NoError(t, uploader.Publish(t.Context(), generation, f.growLog(12)))
}

func TestFailedProbeIsNoRefusalOfItsCondition(t *testing.T) {
	f := newFixture(t)
	f.interceptWrites(func(path string) bool { return f.getObject(path) == nil })
	err := f.newUploader().Publish(t.Context(), protocol.Generation{}, f.growLog(1))
	require.ErrorContains(t, err, probePath)
	require.NotContains(t, err.Error(), "If-Match")
}

func TestServiceThatMatchesOnlyUnquotedTags(t *testing.T) {
	f := newFixture(t)
	f.formatMatchedTag = func(string) string { return "no tag" }
	uploader := f.newUploader()
	require.ErrorContains(t, uploader.Publish(t.Context(), protocol.Generation{}, f.growLog(1)), "refuses If-Match with the correct tag")
	f.formatMatchedTag = func(tag string) string { return strings.Trim(tag, `"`) }
	for _, size := range []int{2, 3} {
		checkpoint := f.growLog(size)
		require.NoError(t, uploader.Publish(t.Context(), protocol.Generation{}, checkpoint))
		f.requireComplete(checkpoint)
	}
}

// FuzzParseRecord checks that only the authenticated values are accepted.
func FuzzParseRecord(f *testing.F) {
	signer := tilestest.NewLog(f).Signer
	valid := generationRecord{Version: generationVersion, Generation: protocol.Generation{Number: 3, Nonce: 1 << 63, ParentTimestamp: 5}}
	valid.MAC = valid.computeMAC(signer)
	content, err := json.Marshal(valid)
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if record, err := parseRecord(signer, content); err == nil {
			require.Equal(t, valid, record)
		}
	})
}

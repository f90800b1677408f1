package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestDamagedCheckpointHidesNoGenerationRecord(t *testing.T) {
	f := newFixture(t)
	uploader, checkpoint, generation := f.newUploader(), f.growLog(10), protocol.Generation{Number: 3}
	require.NoError(t, uploader.Publish(t.Context(), generation, checkpoint))
	_, err := f.bucket.writeObject(t.Context(), uploader.formatKey(ct.CheckpointPath), []byte("damaged"), mutableHeaders)
	require.NoError(t, err)
	_, err = uploader.ReadEvidence(t.Context())
	require.Error(t, err)

	evidence, err := uploader.ReadGenerationRecord(t.Context())
	require.NoError(t, err)
	require.Equal(t, generation, evidence.Generation)
	require.Equal(t, checkpoint.TreeHead, evidence.Signed)
}

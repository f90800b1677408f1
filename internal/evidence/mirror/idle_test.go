package mirror

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestIdleShardWritesLittle(t *testing.T) {
	const idleSeconds = 120
	for name, test := range map[string]struct{ signatureSeconds, expectedWriteCount int }{
		"asynchronous": {1, idleSeconds + idleSeconds/10},
		"synchronous":  {12, idleSeconds / 12},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.connectSlowLink(0, 1e9)
			checkpoint, generation := f.growLog(10), protocol.Generation{Number: 1}
			synctest.Test(t, func(t *testing.T) {
				uploader := f.newUploader()
				require.NoError(t, uploader.Publish(t.Context(), generation, checkpoint))
				f.takeWriteCount()
				for second := 1; second <= idleSeconds; second++ {
					time.Sleep(time.Second)
					if second%test.signatureSeconds == 0 {
						checkpoint.Timestamp += ct.Timestamp(1000 * test.signatureSeconds)
						checkpoint = testutil.Must(f.Signer.SignCheckpoint(checkpoint.TreeHead))
					}
					if name == "asynchronous" {
						require.NoError(t, uploader.RecordCheckpoint(t.Context(), generation, checkpoint))
					} else {
						require.NoError(t, uploader.ConfirmGeneration(t.Context(), generation, checkpoint))
					}
					require.NoError(t, uploader.UploadIfChanged(t.Context(), checkpoint))
				}
			})
			require.Equal(t, test.expectedWriteCount, f.takeWriteCount())
			f.requireComplete(checkpoint)
		})
	}
}

func TestConfirmationRestoresOnlyAMissingGeneration(t *testing.T) {
	f := newFixture(t)
	f.connectSlowLink(0, 1e9)
	checkpoint, generation := f.growLog(10), protocol.Generation{Number: 1}
	synctest.Test(t, func(t *testing.T) {
		uploader := f.newUploader()
		for range 2 {
			f.deleteObjects(generationPath)
			require.NoError(t, uploader.ConfirmGeneration(t.Context(), generation, checkpoint))
			require.Equal(t, generation, testutil.Must(uploader.ReadGenerationRecord(t.Context())).Generation)
			time.Sleep(confirmationInterval)
		}
		later := protocol.Generation{Number: 2, ParentTimestamp: checkpoint.Timestamp}
		require.NoError(t, f.newUploader().ClaimGeneration(t.Context(), later))
		require.ErrorAs(t, uploader.ConfirmGeneration(t.Context(), generation, checkpoint), new(*protocol.SupersededError))
		require.Equal(t, later, testutil.Must(uploader.ReadGenerationRecord(t.Context())).Generation)
	})
}

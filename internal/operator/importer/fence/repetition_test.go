package fence

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// A cutover in Sunlight's container is killed when Sunlight exits, and is repeated on the host.
func TestRepetitionIgnoresProcessIDsOfAnotherNamespace(t *testing.T) {
	t.Parallel()
	const runningID, absentID = 1, 1<<22 + 1
	for recordedID, hasWriter := range map[int]bool{runningID: false, absentID: true} {
		log, database := createSunlightLock(t)
		running := newRunningSunlight(database, []byte{1}, time.Second)
		marker := fmt.Sprintf("%s{\"namespace\":\"other\",\"ids\":[%d]}\n", running.marker, recordedID)
		testutil.Must(markSunlightLock(t.Context(), database, log.Signer.Log, marker))
		if hasWriter {
			openConnection(t, database, "BEGIN IMMEDIATE;")
			_, err := running.ApplyFence(t.Context(), log.Signer.Log, log.ReadObject, acceptTree)
			require.ErrorContains(t, err, "may be a replica")
			continue
		}
		testutil.Must(running.ApplyFence(t.Context(), log.Signer.Log, log.ReadObject, acceptTree))
		// The marker now records the exit, so the Sunlight of other logs does not block a further repetition.
		startWriter(t, database, false)
		testutil.Must(running.ApplyFence(t.Context(), log.Signer.Log, log.ReadObject, acceptTree))
	}
}

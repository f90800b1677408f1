package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// delayedFS creates files whose fsync takes *delay.
type delayedFS struct {
	vfs.FS
	delay *time.Duration
}

type delayedFile struct {
	vfs.File
	delay *time.Duration
}

func (fs delayedFS) Create(string) (vfs.File, error) { return delayedFile{delay: fs.delay}, nil }

func (file delayedFile) SyncData() error {
	time.Sleep(*file.delay)
	return nil
}

// See journal/bug-repair-ignores-commits-without-submit-role.md.
func TestNodeWithoutSubmitRoleSlowsRepairForItsWAL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delay := 5 * time.Millisecond
		c := &components{monitor: monitor.New("", time.Now), scheduler: scheduler.New(scheduler.Options{CountNewEntries: func() uint64 { return 1 }})}
		n := &node{options: Options{FS: delayedFS{delay: &delay}}, metrics: prometheus.NewRegistry()}
		file := testutil.Must(n.newWALFileSystem(c).Create("journal"))
		// measureWait returns the wait of a segment's repair, after 100 others.
		measureWait := func() (wait time.Duration) {
			for range 100 {
				require.NoError(t, file.SyncData())
				startTime := time.Now()
				require.NoError(t, c.scheduler.WaitForTurn(t.Context(), scheduler.Repair, ct.SegmentSize/8))
				wait = time.Since(startTime)
			}
			return wait
		}
		require.Less(t, measureWait(), 10*time.Millisecond)
		delay = 100 * time.Millisecond
		require.Greater(t, measureWait(), 300*time.Millisecond)
	})
}

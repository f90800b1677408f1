package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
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

func TestNodeWithoutSubmitRoleSlowsRepairForItsWAL(t *testing.T) {
	for otherRole, isSlowed := range map[topology.Role]bool{topology.RoleRead: true, topology.RoleSubmit: false} {
		synctest.Test(t, func(t *testing.T) {
			delay, c := 5*time.Millisecond, &components{monitor: monitor.New("", time.Now)}
			n := &node{options: Options{FS: delayedFS{delay: &delay}}, config: new(config.Node), metrics: prometheus.NewRegistry()}
			n.config.Roles = []topology.Role{topology.RoleStorage, otherRole}
			file := testutil.Must(n.newWALFileSystem(c).Create("journal"))
			require.NoError(t, file.SyncData())
			require.Zero(t, c.congestion.GetExcessLatency())
			delay = 300 * time.Millisecond
			require.NoError(t, file.SyncData())
			require.Equal(t, isSlowed, c.congestion.GetExcessLatency() > 200*time.Millisecond, otherRole)
		})
	}
}

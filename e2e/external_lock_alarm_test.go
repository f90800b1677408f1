package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

func TestStatusNamesAnAlarmOfTheExternalLock(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{ExternalEtcd: true})
	client, err := clientv3.NewFromURL(cluster.EtcdMembers[0].URL)
	require.NoError(t, err)
	defer client.Close()
	request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE}
	cluster.waitUntil(func() error {
		_, err := etcdserverpb.NewMaintenanceClient(client.ActiveConnection()).Alarm(t.Context(), request)
		return err
	})
	cluster.waitUntil(func() error {
		if output, err := cluster.runOperator(time.Minute, "status"); err == nil || !strings.Contains(output, "NOSPACE") {
			return fmt.Errorf("status does not name the alarm: %s", output)
		}
		return nil
	})
	cluster.waitForAdminText("/overview.json", "NOSPACE", cluster.Nodes...)
}

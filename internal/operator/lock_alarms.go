package operator

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// listLockAlarms returns the alarms of an external lock. The embedded one clears its own.
func (c *Connection) listLockAlarms(ctx context.Context) []*etcdserverpb.AlarmMember {
	if len(c.Config.ExternalLock.Endpoints) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	alarms, _ := c.Lock.ListAlarms(ctx) // ReadStatus reports a lock that does not answer.
	return alarms
}

package member

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// reclaimSpace ends a NOSPACE alarm, during which etcd refuses every write, once the periodic compaction has
// freed half of quotaBytes. The quota applies to each member's file, which only a defragmentation shrinks.
func (i *instance) reclaimSpace(ctx context.Context, quotaBytes int64) error {
	backend := i.Server.Backend()
	if backend.SizeInUse() > quotaBytes/2 {
		return nil
	}
	if backend.Size() > quotaBytes/4*3 {
		if err := i.Server.Defragment(); err != nil {
			return fmt.Errorf("defragment the database: %w", err)
		}
	}
	for _, alarm := range i.Server.Alarms() {
		// A member whose file is still too large raises its alarm again.
		if alarm.Alarm == etcdserverpb.AlarmType_NOSPACE && i.isLeader() {
			request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
			if _, err := i.Server.Alarm(ctx, request); err != nil {
				return fmt.Errorf("deactivate the NOSPACE alarm: %w", err)
			}
		}
	}
	return nil
}

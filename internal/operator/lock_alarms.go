package operator

import (
	"context"
	"fmt"
)

// listLockAlarms describes the alarms of an external lock. The embedded one clears its own.
func (c *Connection) listLockAlarms(ctx context.Context) (descriptions []string) {
	if len(c.Config.ExternalLock.Endpoints) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	alarms, _ := c.Lock.ListAlarms(ctx) // ReadStatus reports a lock that does not answer.
	for _, alarm := range alarms {
		descriptions = append(descriptions, fmt.Sprintf("etcd member %x has the alarm %s", alarm.MemberID, alarm.Alarm))
	}
	return descriptions
}

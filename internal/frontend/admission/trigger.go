package admission

import "time"

const (
	triggerPeriod = time.Second
	// triggerPeriodCount periods outlast the backlog of a failover or of a burst.
	triggerPeriodCount = 3
	// triggerDuration outlasts the retransmission timeouts and the takeover that follow a saturated link.
	triggerDuration = 10 * time.Second
)

// trigger tells a lasting condition from a brief one. It is active from the end of the triggerPeriodCount-th
// consecutive period with the condition, until triggerDuration after the last period with it.
type trigger struct {
	periodCount   int
	conditionTime time.Time
}

// recordPeriod takes the end of a period.
func (t *trigger) recordPeriod(endTime time.Time, hasCondition bool) {
	if !t.isActive(endTime) && (!hasCondition || endTime.Sub(t.conditionTime) >= triggerDuration) {
		t.periodCount = 0
	}
	if hasCondition {
		t.periodCount, t.conditionTime = t.periodCount+1, endTime
	}
}

func (t *trigger) isActive(now time.Time) bool {
	return t.periodCount >= triggerPeriodCount && now.Sub(t.conditionTime) < triggerDuration
}

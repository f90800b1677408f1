package sequencer

import (
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
)

// transitPeriod is how soon a longer distance stops counting as queue delay: after one to two periods.
const transitPeriod = 5 * time.Second

// transitTimes has the shortest time outside the sequencer of the calls in the current and the previous period.
type transitTimes struct {
	periodStart              time.Time
	minimum, previousMinimum time.Duration
}

// addSample returns by how much transit exceeds the recent minimum, which stands for the distance.
func (t *transitTimes) addSample(now time.Time, transit time.Duration) (excess time.Duration) {
	switch age := now.Sub(t.periodStart); {
	case age >= 2*transitPeriod:
		*t = transitTimes{periodStart: now, minimum: transit, previousMinimum: transit}
	case age >= transitPeriod:
		*t = transitTimes{periodStart: now, minimum: transit, previousMinimum: t.minimum}
	default:
		t.minimum = min(t.minimum, transit)
	}
	return transit - min(t.minimum, t.previousMinimum)
}

// measureQueueDelay adds the call's delay on the link, in either direction and in any buffer, to the one that response reports.
func (c *Client) measureQueueDelay(target topology.NodeName, sendTime time.Time, response *sequencerpb.SubmitResponse) time.Duration {
	if response.ResidenceNanoseconds == nil {
		return 0
	}
	now := time.Now()
	transit := now.Sub(sendTime) - time.Duration(response.GetResidenceNanoseconds())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.transitTimes[target] == nil {
		c.transitTimes[target] = &transitTimes{}
	}
	return c.transitTimes[target].addSample(now, transit) + time.Duration(response.QueueDelayNanoseconds)
}

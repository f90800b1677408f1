package traffic

import "time"

// periodDuration makes a window cover the last 10 to 20 s.
const periodDuration = 10 * time.Second

var processStart = time.Now()

// period is the index of an interval of periodDuration, on the monotonic clock.
type period int64

func getPeriod(now time.Time) period { return period(now.Sub(processStart) / periodDuration) }

// getWindowDuration returns the time that every window covers at now.
func getWindowDuration(now time.Time) time.Duration {
	uptime := now.Sub(processStart)
	return min(uptime, periodDuration+uptime%periodDuration)
}

// Counts are totals in a window, and rates per second in a Report.
type Counts struct {
	Requests float64 `json:"requests"`
	Errors   float64 `json:"errors"`
	Bytes    float64 `json:"bytes"`
}

func (c Counts) addCounts(other Counts) Counts {
	return Counts{c.Requests + other.Requests, c.Errors + other.Errors, c.Bytes + other.Bytes}
}

func (c Counts) computeRates(duration time.Duration) Counts {
	seconds := duration.Seconds()
	return Counts{c.Requests / seconds, c.Errors / seconds, c.Bytes / seconds}
}

// window has the counts of the latest period and of its predecessor.
type window struct {
	latest            period
	current, previous Counts
}

func (w *window) advancePeriod(now period) {
	switch {
	case now == w.latest+1:
		*w = window{latest: now, previous: w.current}
	case now > w.latest:
		*w = window{latest: now}
	}
}

func (w *window) addCounts(now period, counts Counts) {
	w.advancePeriod(now)
	w.current = w.current.addCounts(counts)
}

func (w *window) sumCounts(now period) Counts {
	w.advancePeriod(now)
	return w.current.addCounts(w.previous)
}

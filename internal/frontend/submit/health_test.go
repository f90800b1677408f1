package submit

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestCommitGap(t *testing.T) {
	const year = 365 * 24 * 3600
	// Each observation is the local time, the checkpoint's time and the gap, in seconds.
	for name, observations := range map[string][][3]int64{
		"halted, then resumed": {{10, 10, 0}, {12, 10, 2}, {16, 10, 6}, {17, 17, 0}},
		"halted before start":  {{100, 10, 90}},
		"infrequent checks":    {{10, 10, 0}, {70, 20, 50}},
		"local clock ahead":    {{year + 10, 10, year}, {year + 11, 11, 0}},
		"local clock behind":   {{10, year, 0}, {17, year, 7}},
	} {
		var tracked progress
		for _, observed := range observations {
			gap := tracked.measureGap(ct.NewTimestamp(time.Unix(observed[1], 0)), time.Unix(observed[0], 0))
			if gap != time.Duration(observed[2])*time.Second {
				t.Errorf("%s: observation %v gives gap %s", name, observed, gap)
			}
		}
	}
}

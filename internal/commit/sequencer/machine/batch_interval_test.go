package machine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestBatchIntervalGrowsOnlyUnderContention(t *testing.T) {
	steady, uneven := slices.Repeat([]int{90}, 200), slices.Repeat([]int{30, 60}, 100)
	for name, test := range map[string]struct {
		latencyMilliseconds                              []int
		busyShardCount, queueBytes, expectedMilliseconds int
	}{
		"distance":          {steady, 8, 0, 8},
		"one stall":         {append(slices.Clone(steady), 900, 90), 8, 0, 8},
		"contention":        {uneven, 8, 0, 64},
		"after contention":  {slices.Concat(uneven, steady[:60]), 8, 0, 8},
		"three busy shards": {uneven, 3, 0, 24},
		"one busy shard":    {uneven, 1, 0, 8},
		"large batch":       {uneven, 8, DefaultLimits.PipelineBytes, 8},
	} {
		t.Run(name, func(t *testing.T) {
			m := &Machine{Options: Options{Limits: DefaultLimits}}
			for index := range 8 {
				head := ct.TreeHead{Timestamp: 2000}
				if index < test.busyShardCount {
					head.Size = continuousRate
				}
				s := &shard{machine: m, queueBytes: test.queueBytes, rateSamples: []ct.TreeHead{{Timestamp: 1000}, head}}
				s.term, s.latestHead = &term{shard: s}, protocol.Head{TreeHead: head, Encoded: []byte{1}}
				m.shards = append(m.shards, s)
			}
			current := m.shards[0].term
			for _, latency := range test.latencyMilliseconds {
				current.jitter.recordLatency(time.Duration(latency) * time.Millisecond)
			}
			require.Equal(t, time.Duration(test.expectedMilliseconds)*time.Millisecond, current.computeBatchInterval())
		})
	}
}

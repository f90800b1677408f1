package segment

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// pacingSpeedup is the rate of paced work as a multiple of the rate at which the log grew.
	pacingSpeedup   = 6
	maxTileInterval = 15 * time.Millisecond
	// maxPacedAge exempts the entries of a quiet log, and those of a backlog.
	maxPacedAge = time.Minute
)

// Pacer spreads the work on a new segment over time, because a burst delays the
// commits of a busy log. See journal/commit-latency.md. The zero value is ready for use.
type Pacer struct {
	loggedTime, processedTime time.Time
}

// WaitForTile returns once the next data tile, given uncompressed, is due, or ctx ends.
func (p *Pacer) WaitForTile(ctx context.Context, content []byte) error {
	if leaf, _, err := ct.CutLeaf(content); err == nil && time.Since(leaf.Timestamp().Time()).Abs() < maxPacedAge {
		loggedTime := leaf.Timestamp().Time()
		wait.Sleep(ctx, min(loggedTime.Sub(p.loggedTime)/pacingSpeedup, maxTileInterval)-time.Since(p.processedTime))
		p.loggedTime, p.processedTime = loggedTime, time.Now()
	}
	return ctx.Err()
}

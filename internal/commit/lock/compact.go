package lock

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const (
	compactionIntervalRevisions = 1000
	// retainedRevisions is 10 s or more of commits. A watch that lags further reads its keys again.
	retainedRevisions = 10_000
	compactionTimeout = 10 * time.Second
)

// compactIfDue is called with the revision that a swap created in an external etcd,
// which by default keeps every revision and refuses writes at 2 GiB. Each revision has
// one writer, so the nodes need no coordination, and no state that a restore could void.
func (c *Client) compactIfDue(revision int64) {
	if revision%compactionIntervalRevisions != 0 || revision <= retainedRevisions {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(c.etcd.Ctx(), compactionTimeout)
		defer cancel()
		if _, err := c.etcd.Compact(ctx, revision-retainedRevisions); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
			slog.Warn("cannot compact the external lock; without compaction it fills up and refuses commits", "error", err)
		}
	}()
}

package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"navarretrust.example/tilelog/internal/commit/marker"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
)

// checkPeers implements replica.Options.CheckPeers. The peer port is still closed, so a checkpoint
// read succeeds only if the other members form a recovered majority. Members that fail together
// therefore keep their files, and at most f are replaced at a time.
func (n *node) checkPeers(c *components, name ct.ShardName, hasHead bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	client := writeset.NewClient(writeset.Options{
		Transport: writeset.Transport{Pool: c.pool}, Logs: n.getFile().Logs, Lock: c.lock.WithHedging(),
		Nodes: c.registry.Nodes, WriteSetSize: n.config.WriteSetSize,
	})
	_, err := client.ReadCheckpoint(ctx, name)
	if errors.Is(err, writeset.ErrNotCreated) && !hasHead {
		return nil
	}
	return err
}

// openMarker deletes an unreadable marker if no shard needs this disk. The directory then counts as a copy.
func (n *node) openMarker(c *components) (*marker.Marker, error) {
	copyMarker, readErr := marker.Open(n.config.DataDirectory, walDirectory)
	if !errors.Is(readErr, marker.ErrUnreadable) {
		return copyMarker, readErr
	}
	for _, log := range n.getFile().Logs {
		// No record is discarded, so a head that the lock lacks remains evidence.
		if err := n.checkPeers(c, log.Name, false); err != nil {
			return nil, fmt.Errorf("%w; the file is kept, because %v", readErr, err) //nolint:errorlint // Only readErr is a fault of this node.
		}
	}
	slog.Warn("replacing the copy marker, so the data directory counts as a copy", "error", readErr)
	if err := os.Remove(n.joinDataPath(marker.FileName)); err != nil {
		return nil, err
	}
	return marker.Open(n.config.DataDirectory, walDirectory)
}

package operator

import (
	"context"
	"io"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

// waitUntilMirrored returns once the mirror of the shard's sequencer, if it has one, serves finalSize entries.
func (c *Connection) waitUntilMirrored(ctx context.Context, progress io.Writer, log *ct.Log, finalSize ct.TreeSize) error {
	return waitUntilDone(ctx, progress, func() ([]string, error) {
		description, err := c.describeShard(ctx, progress, log)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		mirror, err := connectNode(c.Pool, description.Sequencer).ReadMirrorSize(ctx, &operatorpb.MirrorSizeRequest{Shard: string(log.Name)})
		var pending problemList
		pending.addIf(err != nil, "the mirror's size is unknown: %v", describeCallError(description.Sequencer, err))
		pending.addIf(mirror.GetHasMirror() && ct.TreeSize(mirror.GetSize()) < finalSize,
			"the mirror has %d of the %d entries; `tilelog status` shows the cause", mirror.GetSize(), finalSize)
		return pending, nil
	})
}

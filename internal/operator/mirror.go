package operator

import (
	"context"
	"errors"
	"fmt"
	"io"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

// waitUntilMirrored returns once the mirror of the shard's sequencer, if it has one, serves the tree of final.
// Its checkpoint does not show that, because a bucket can lose or alter older objects. A shard whose mirror was removed requires isMirrorAbandoned.
func (c *Connection) waitUntilMirrored(ctx context.Context, progress io.Writer, log *ct.Log, final ct.TreeHead, isMirrorAbandoned bool) error {
	var mirror *operatorpb.MirrorSize
	err := waitUntilDone(ctx, progress, func() ([]string, error) {
		description, err := c.describeShard(ctx, progress, log)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		mirror, err = connectNode(c.Pool, description.Sequencer).ReadMirrorSize(ctx, &operatorpb.MirrorSizeRequest{Shard: string(log.Name)})
		var pending problemList
		pending.addIf(err != nil, "the mirror's size is unknown: %v", describeCallError(description.Sequencer, err))
		switch {
		case err != nil:
		case !mirror.GetHasMirror() && description.Head.HasHadMirror() && !isMirrorAbandoned:
			return nil, fmt.Errorf("it has had a mirror, which may lack entries, but its sequencer %s has none; restore outside_evidence.mirror and run `tilelog apply`, "+
				"or add --without-mirror to delete the entries without a copy", description.Sequencer)
		case !mirror.GetHasMirror():
			return c.confirmNoMirror(ctx, log, description.Sequencer)
		case ct.TreeSize(mirror.GetSize()) < final.Size:
			pending = append(pending, fmt.Sprintf("the mirror has %d of the %d entries; `tilelog status` shows the cause", mirror.GetSize(), final.Size))
		}
		return pending, nil
	})
	if err != nil || !mirror.GetHasMirror() || isMirrorAbandoned {
		return err
	}
	if err = c.verifyMirror(ctx, progress, log, final, mirror.GetLocation()); errors.Is(err, errMirrorDamaged) {
		err = fmt.Errorf("%w\nNo node has a copy of that object. Restore it, or add --without-mirror to retire the shard without it", err)
	}
	return err
}

// confirmMirrorBeforeDeletion covers the time since the first run of the retirement, in which nothing has repaired the mirror.
func (c *Connection) confirmMirrorBeforeDeletion(ctx context.Context, progress io.Writer, log *ct.Log, head protocol.Head) error {
	if !head.HasHadMirror() {
		return nil
	}
	if err := c.verifyMirror(ctx, progress, log, head.TreeHead, ""); err != nil {
		return fmt.Errorf("nothing is deleted: %w\nTo repair the mirror, take `retired` out of the cluster file, run `tilelog apply --allow-outage`, and retire the shard again. "+
			"Or add --without-mirror to delete the entries without a complete copy", err)
	}
	return nil
}

// confirmNoMirror returns an error if another sequencer node has a mirror, because the file of sequencer
// may be outdated. A node that does not answer is pending, unless it is drained.
func (c *Connection) confirmNoMirror(ctx context.Context, log *ct.Log, sequencer topology.NodeName) ([]string, error) {
	var pending problemList
	for _, node := range c.Table.Nodes() {
		if node.Name == sequencer || !node.HasRole(topology.RoleSequencer) || node.Draining {
			continue
		}
		mirror, err := connectNode(c.Pool, node.Name).ReadMirrorSize(ctx, &operatorpb.MirrorSizeRequest{Shard: string(log.Name)})
		if mirror.GetHasMirror() {
			return nil, fmt.Errorf("node %s has a mirror, but the shard's sequencer %s has none; run `tilelog apply`", node.Name, sequencer)
		}
		pending.addIf(err != nil, "the sequencer %s has no mirror, but another node may have one: %v", sequencer, describeCallError(node.Name, err))
	}
	return pending, nil
}

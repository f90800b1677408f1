package operator

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

// waitUntilMirrored returns once the mirror of the shard's sequencer, if it has one, serves finalSize entries.
// Its checkpoint does not show that, because a bucket can lose older objects. A shard whose mirror was removed requires isMirrorAbandoned.
func (c *Connection) waitUntilMirrored(ctx context.Context, progress io.Writer, log *ct.Log, finalSize ct.TreeSize, isMirrorAbandoned bool) error {
	scrubID := "" // It is set once the mirror has the final checkpoint.
	return waitUntilDone(ctx, progress, func() ([]string, error) {
		description, err := c.describeShard(ctx, progress, log)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		mirror, err := connectNode(c.Pool, description.Sequencer).ReadMirrorSize(ctx, &operatorpb.MirrorSizeRequest{Shard: string(log.Name), ScrubId: scrubID})
		var pending problemList
		pending.addIf(err != nil, "the mirror's size is unknown: %v", describeCallError(description.Sequencer, err))
		switch scrubbedSize := ct.TreeSize(mirror.GetScrubbedSize()); {
		case err != nil:
		case !mirror.GetHasMirror() && description.Head.HasHadMirror() && !isMirrorAbandoned:
			return nil, fmt.Errorf("it has had a mirror, which may lack entries, but its sequencer %s has none; restore outside_evidence.mirror and run `tilelog apply`, "+
				"or add --without-mirror to delete the entries without a copy", description.Sequencer)
		case !mirror.GetHasMirror():
			return c.confirmNoMirror(ctx, log, description.Sequencer)
		case ct.TreeSize(mirror.GetSize()) < finalSize:
			pending = append(pending, fmt.Sprintf("the mirror has %d of the %d entries; `tilelog status` shows the cause", mirror.GetSize(), finalSize))
		case scrubbedSize < finalSize:
			if scrubID == "" || scrubbedSize > 0 {
				scrubID = rand.Text()
			}
			pending = append(pending, fmt.Sprintf("node %s is listing the mirror's tiles, at 1,000 per second; its log shows any error", description.Sequencer))
		}
		return pending, nil
	})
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

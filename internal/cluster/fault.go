package cluster

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// reportFault adds fault to this node's record once the node is down, so that the write
// neither delays that nor reverts it. The next registration clears the field.
func (r *Registry) reportFault(ctx context.Context, fault string) {
	for wait.SleepPeriod(ctx, r.getProbeInterval()) {
		own := r.getRow(r.options.Self.Name)
		if node, _ := own.resolve(time.Now()); node.State == topology.StateDown && !own.Removed && own.Fault == "" && r.isFollowing.Load() {
			own.State, own.Fault = topology.StateDown, fault
			_, _ = r.swapRecord(ctx, own.record) // The next iteration repeats a failed write.
		}
	}
}

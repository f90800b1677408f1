package node

import (
	"net/http"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

func (n *node) readObservations(c *components) operatorpb.Observations {
	observations := operatorpb.Observations{Shards: n.describeShards(c), UnreachableLockPorts: c.lockPorts.listUnreachable(), UnplannedBootCount: n.countUnplannedBoots()}
	observations.HealthCheckAge, observations.HasHealthCheck = n.getHealthCheckAge()
	if c.roots != nil {
		observations.RootsErrors = c.roots.ListErrors()
	}
	if c.submissions != nil {
		observations.Submissions = c.submissions.ReportTraffic()
	}
	if reads := c.publicHandlers.Read; reads != nil {
		observations.Reads = reads.ReportTraffic()
	}
	return observations
}

// recordHealthCheck ignores clients' requests, which a proxy forwards under their address.
func (n *node) recordHealthCheck(request *http.Request) {
	if (admission.Identifier{TrustedProxies: n.config.TrustedProxies}).IsTrustedProxy(request.RemoteAddr) && len(request.Header["X-Forwarded-For"]) == 0 {
		n.healthCheckTime.Store(new(time.Now()))
	}
}

func (n *node) getHealthCheckAge() (age time.Duration, hasCheck bool) {
	if checkTime := n.healthCheckTime.Load(); checkTime != nil {
		return time.Since(*checkTime), true
	} else if n.config.ServesPublic() {
		return time.Since(n.bootTime), false
	}
	return 0, false
}

func (n *node) describeShards(c *components) (descriptions []operatorpb.ShardDescription) {
	file := n.getFile()
	proposals, statuses := file.listSettings(), map[ct.ShardName]machine.ShardStatus{}
	if c.sequencer != nil {
		for _, status := range c.sequencer.Status() {
			statuses[status.Name] = status
		}
	}
	hasOutdatedNodes := len(topology.ListOutdatedNodes(c.registry.Nodes())) > 0
	for _, name := range file.ShardNames() {
		description := operatorpb.ShardDescription{Name: name, TakeoverError: statuses[name].Problem, TakeoverReason: statuses[name].Reason, LacksClockAgreement: statuses[name].LacksClockAgreement}
		description.MirrorStatus = convertMirrorStatus(statuses[name])
		description.Mirrored, description.IsMirrorUnread = n.getLostShard(c, statuses[name])
		if c.replicas != nil {
			replica := c.replicas.Get(name)
			head, proposed := replica.Head(), proposals[name]
			proposed.Revision = head.Settings.Revision // Equal settings can have different revisions.
			if hasOutdatedNodes {
				proposed.WaitsForMirror = head.Settings.WaitsForMirror // A sequencer of an earlier release drops this field.
			}
			description.HasDifferentSettings = replica.IsFollowing() && head.Settings.Exists() && proposed != head.Settings
			description.HeadTimestamp, description.WriteSet, description.NextWriteSet = head.Timestamp, head.Membership.Current, head.Membership.Next
			description.MirrorMode = head.Mirror.Mode
			report := n.queryOwnReplica(c, name)
			description.IsRecovered, description.IsStale = report.Recovered, report.Suspect || !head.Exists()
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func convertMirrorStatus(status machine.ShardStatus) operatorpb.MirrorStatus {
	converted := operatorpb.MirrorStatus{EntryObstacle: status.Mirror.EntryObstacle}
	if status.IsServing && status.Head.Mirror.Mode.NeedsPut() {
		converted.IsBucketComplete = &status.Mirror.IsComplete
	}
	return converted
}

// queryOwnReplica requires c.replicas.
func (n *node) queryOwnReplica(c *components, name ct.ShardName) protocol.Report {
	// A query fails only for an unknown shard.
	response, _ := c.replicas.Handle(&protocolpb.Request{Shard: string(name), Operation: &protocolpb.Request_Query{Query: &protocolpb.Query{}}})
	report, _ := protocol.ParseReport(n.config.Name, response, 0)
	return report
}

package diagnosis

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/traffic"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

func newHealthyCluster() Cluster {
	c, writeSet := Cluster{Time: time.Now(), WriteSetSize: 3}, protocol.WriteSet{"n1", "n2", "n3"}
	for _, name := range []ct.ShardName{"a", "b"} {
		c.Shards = append(c.Shards, Shard{Name: name, LogID: []byte(name), CheckpointTime: c.Time, WriteSet: writeSet, HasSegmentCounts: true})
	}
	for _, name := range writeSet {
		node := Node{Node: topology.Node{Name: name, State: topology.StateReady, Roles: config.AllRoles()}}
		node.WriteSetSize = 3
		for _, shard := range c.Shards {
			node.LogIDs = append(node.LogIDs, shard.LogID)
			node.Shards = append(node.Shards, operatorpb.ShardDescription{Name: shard.Name, IsRecovered: true})
		}
		c.Nodes = append(c.Nodes, node)
	}
	return c
}

func TestEachCauseIsOneFinding(t *testing.T) {
	stallShards := func(c *Cluster) { c.Time = c.Time.Add(time.Minute) }
	cutPower := func(c *Cluster) {
		stallShards(c)
		c.Nodes[2].State, c.Nodes[1].Shards[0].IsRecovered, c.Nodes[1].Shards[1].IsRecovered = topology.StateDown, false, false
	}
	addErrors := func(status int, cause refusal.Cause, percent float64) func(*Cluster) {
		return func(c *Cluster) {
			c.Nodes[0].Submissions = traffic.Report{
				PerSecond: traffic.Counts{Requests: 100}, Errors: []traffic.ErrorRate{{Status: status, Cause: cause, PerSecond: percent, Samples: []traffic.Sample{{}}}},
			}
		}
	}
	for pattern, test := range map[string]struct {
		health Health
		change func(*Cluster)
	}{
		"^Node n3 does not answer, and no majority.*`tilelog recover`": {Outage, cutPower},
		"^Node n3 does not answer, so the write set has no majority": {Outage, func(c *Cluster) {
			cutPower(c)
			c.Shards[0].WriteSet, c.Shards[1].WriteSet = protocol.WriteSet{"n2", "n3"}, protocol.WriteSet{"n2", "n3"}
		}},
		"^The lock does not answer": {Outage, func(c *Cluster) { stallShards(c); c.LockError = errors.New("timeout") }},
		"^No sequencer can take over. halted .* shard b get": {Outage, func(c *Cluster) {
			c.Shards[1].CheckpointTime, c.Nodes[0].Shards[1].TakeoverError = time.Time{}, "halted"
		}},
		"^The mirror cannot confirm .*tilelog recover": {Outage, func(c *Cluster) {
			c.Shards[1].CheckpointTime, c.Nodes[0].Shards[1].TakeoverError = time.Time{}, "the mirror cannot rule out a restore or a copy of the cluster"
			c.Nodes[0].Shards[1].TakeoverReason = verdict.ReasonHistoryUnverified
		}},
		"^The mirror does not answer after a cold start. waiting for the mirror: denied New .*power cut while the mirror": {Outage, func(c *Cluster) {
			c.Shards[1].CheckpointTime, c.Nodes[0].Shards[1].TakeoverError, c.Nodes[1].Shards[1].TakeoverError = time.Time{}, "waiting for [n2]", "waiting for the mirror: denied"
			c.Nodes[0].Shards[1].TakeoverReason, c.Nodes[1].Shards[1].TakeoverReason = verdict.ReasonNoQuorum, verdict.ReasonMirrorUnavailable
		}},
		"^Node n3 does not answer.* only 90 MB of free disk space.*journalctl": {Degraded, func(c *Cluster) {
			c.Nodes[2].State, c.Nodes[2].FreeBytes, c.Nodes[0].UnreachableLockPorts = topology.StateDown, 90e6, map[topology.NodeName]string{"n3": "c:8403"}
		}},
		"^The lock port of node n3 is unreachable. node n1 cannot connect to node n3 at c:8403": {Degraded, func(c *Cluster) {
			c.Nodes[0].UnreachableLockPorts = map[topology.NodeName]string{"n3": "c:8403"}
		}},
		"^No load balancer checks the health of nodes n1 and n2. node n1 has not been checked.* n2 was last checked 2m0s ago": {Degraded, func(c *Cluster) {
			c.Nodes[1].HasHealthCheck, c.Nodes[1].HealthCheckAge = true, 2*time.Minute
		}},
		"^Node n2 restarts repeatedly. node n2 started 4 times":       {Degraded, func(c *Cluster) { c.Nodes[0].UnplannedBootCount, c.Nodes[1].UnplannedBootCount = 3, 4 }},
		"^The accepted roots cannot be updated on node n1.*roots.pem": {Degraded, func(c *Cluster) { c.Nodes[0].RootsErrors = []string{"roots.pem"} }},
		"^86% of recent submissions were refused.*overloaded":         {Degraded, addErrors(503, "queue_delay", 86)},
		"^100% of recent submissions were rejected.*Add a root":       {Degraded, addErrors(400, "unknown_root", 100)},
		"node n1 lacks shard b .*tilelog apply": {Degraded, func(c *Cluster) {
			c.Shards, c.Nodes[0].Shards, c.Nodes[0].LogIDs = c.Shards[:1], c.Nodes[0].Shards[:1], c.Nodes[0].LogIDs[:1]
			c.Nodes[0].Unverified = []string{"shard b"}
		}},
		"^Shard b is not created.*import cutover": {Degraded, func(c *Cluster) {
			c.Shards[1] = Shard{Name: "b", LogID: []byte("b"), IsNotCreated: true}
			addErrors(503, refusal.ShardNotCreated.Cause, 30)(c)
		}},
		"^The last ACME order of node n1 has failed":             {Degraded, func(c *Cluster) { c.Nodes[0].ACMEOrderError = "404" }},
		"^The public TLS certificate of node n1 has expired":     {Outage, func(c *Cluster) { c.Nodes[0].PublicCertificateExpiry = c.Time.Add(-time.Hour) }},
		"^The public TLS certificate of node n1 expires within ": {Degraded, func(c *Cluster) { c.Nodes[0].PublicCertificateExpiry = c.Time.Add(time.Hour) }},
		"^Too few clocks agree in the write set of shard a":      {Degraded, func(c *Cluster) { c.Nodes[0].Shards[0].LacksClockAgreement = true }},
		"node n2 has settings for shard a that differ":           {Degraded, func(c *Cluster) { c.Nodes[1].Shards[0].HasDifferentSettings = true }},
		"shard a: 4 segments have fewer than 3 copies":           {Degraded, func(c *Cluster) { c.Shards[0].Segments = topology.Redundancy{0, 0, 4, 9} }},
		"^Node n1 is verifying":                                  {Healthy, func(c *Cluster) { c.Nodes[0].Unverified = []string{"segments"} }},
	} {
		cluster := newHealthyCluster()
		addErrors(400, "expired", 30)(&cluster)
		cluster.Nodes[0].HealthCheckAge = time.Hour // No node has had a check, so none is expected.
		require.Empty(t, cluster.BuildReport().Findings)
		test.change(&cluster)
		report := cluster.BuildReport()
		require.Len(t, report.Findings, 1, pattern)
		require.Equal(t, test.health, report.Health, pattern)
		finding := report.Findings[0]
		require.Regexp(t, pattern, finding.String()+" "+finding.Effect+" "+finding.NextStep)
	}
}

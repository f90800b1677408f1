// Package diagnosis derives causes, effects and next steps from observations of a cluster.
// It does no I/O. `tilelog status`, the status page and the metrics all use it.
package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

const (
	// maxCheckpointDelay follows the idle interval. It allows for skew between the observer's clock and the cluster's.
	maxCheckpointDelay = 9 * time.Second
	maxListedCount     = 10
)

// Cluster is what an operator's machine or a node has observed.
type Cluster struct {
	Time time.Time
	// WriteSetSize and Shards are from the observer's configuration.
	WriteSetSize int
	Shards       []Shard
	Nodes        []Node
	// LockError is set if a read of the lock failed.
	LockError error
	// LockAlarms has the alarms of an external lock.
	LockAlarms []*etcdserverpb.AlarmMember
	// UnknownShardError is set if a node serves a shard that the operator directory lacks.
	UnknownShardError error
}

// Node is a member of the cluster.
type Node struct {
	topology.Node
	// NodeDescription and Observations are zero if the node is down or was not asked.
	operatorpb.NodeDescription
	operatorpb.Observations
	// Error, if set, is why the observer's call to the node failed.
	Error string
}

func (n Node) isDescribed() bool { return n.WriteSetSize != 0 }

func (n Node) findShard(name ct.ShardName) (operatorpb.ShardDescription, bool) {
	for _, shard := range n.Shards {
		if shard.Name == name {
			return shard, true
		}
	}
	return operatorpb.ShardDescription{}, false
}

// Shard is the result of a query of a shard's write set.
type Shard struct {
	Name         ct.ShardName
	LogID        []byte
	IsNotCreated bool
	IsSuspended  bool
	MirrorMode   protocol.MirrorMode
	// CheckpointTime is zero if the query failed.
	CheckpointTime       time.Time
	WriteSet             protocol.WriteSet
	Segments, Partitions topology.Redundancy
	HasSegmentCounts     bool
}

// IsStalled reports whether a shard whose latest checkpoint has checkpointTime has stopped committing.
func IsStalled(checkpointTime time.Time, mode protocol.MirrorMode, now time.Time) bool {
	return now.Sub(checkpointTime) > mode.GetIdleInterval()+maxCheckpointDelay
}

// Health is the state of a cluster, or the state that one finding implies.
type Health string

// The values of Health.
const (
	Healthy Health = "healthy"
	// Degraded means that every shard commits, but something needs an operator's attention.
	Degraded Health = "degraded"
	// Outage means that a shard does not commit, or that clients can connect to no node.
	Outage Health = "outage"
)

// Finding is one cause. A Healthy finding is information only.
type Finding struct {
	Health   Health   `json:"health"`
	Cause    string   `json:"cause"`
	Effect   string   `json:"effect"`
	NextStep string   `json:"next_step"`
	Details  []string `json:"details,omitempty"`
	// IsAdvisory marks a finding for which no procedure may wait, because it describes the past, or
	// because clients or other systems can cause it.
	IsAdvisory bool `json:"is_advisory,omitempty"`
}

// String returns the cause and the details on one line.
func (f Finding) String() string {
	return strings.TrimSpace(f.Cause + " " + strings.Join(f.Details, "; "))
}

// Report has the most severe findings first.
type Report struct {
	Health   Health    `json:"health"`
	Findings []Finding `json:"findings"`
}

// ListProblems returns one line for each finding that is neither Healthy nor advisory.
func ListProblems(findings []Finding) []string {
	problems := []string{}
	for _, finding := range findings {
		if finding.Health != Healthy && !finding.IsAdvisory {
			problems = append(problems, finding.String())
		}
	}
	return problems
}

// BuildReport omits the symptoms that another finding explains.
func (c Cluster) BuildReport() Report {
	findings := c.diagnoseStalledShards()
	if len(findings) == 0 {
		findings = slices.Concat(c.diagnoseDownNodes(), c.diagnoseLock(), c.diagnoseRecovery(), c.diagnoseTraffic(), c.diagnoseHealthChecks())
		if len(c.listFailedNodes()) == 0 {
			findings = append(findings, c.DiagnoseRedundancy()...)
		}
	}
	findings = slices.Concat(findings, c.diagnoseCertificates(), c.diagnoseConfiguration(), c.diagnoseCreation(), c.diagnoseSuspension(), c.diagnoseClocks(), c.diagnoseEvidence(), c.diagnoseArchive(),
		c.diagnoseLostShards(), c.diagnoseMirrorMode(),
		c.diagnoseWrongClocks(), c.diagnoseLockAlarms(), c.diagnoseLockPorts(), c.diagnoseRestarts(), c.diagnoseRoots(), c.diagnoseReloads(), c.diagnoseOperatorDirectory(), c.diagnoseZones())
	order := []Health{Outage, Degraded, Healthy}
	slices.SortStableFunc(findings, func(a, b Finding) int {
		return cmp.Compare(slices.Index(order, a.Health), slices.Index(order, b.Health))
	})
	if len(findings) == 0 {
		return Report{Healthy, []Finding{}}
	}
	return Report{findings[0].Health, findings}
}

// DiagnoseNodes returns the findings that do not depend on the state of a shard.
func (c Cluster) DiagnoseNodes() []Finding {
	return slices.Concat(c.diagnoseDownNodes(), c.diagnoseRecovery(), c.diagnoseCertificates(), c.diagnoseConfiguration())
}

// findNode returns a down node for a name that the membership table lacks.
func (c Cluster) findNode(name topology.NodeName) Node {
	if index := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name }); index >= 0 {
		return c.Nodes[index]
	}
	return Node{Node: topology.Node{Name: name, State: topology.StateDown}}
}

func (c Cluster) selectNodes(matches func(Node) bool) (names []topology.NodeName) {
	for _, node := range c.Nodes {
		if matches(node) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (c Cluster) selectShards(matches func(Shard) bool) (names []ct.ShardName) {
	for _, shard := range c.Shards {
		if matches(shard) {
			names = append(names, shard.Name)
		}
	}
	return names
}

// formatNames returns, for example, "node n1" or "nodes n1, n2 and n3".
func formatNames[Name ~string](noun string, names []Name) string {
	var words []string
	for _, name := range names[:min(len(names), maxListedCount)] {
		words = append(words, string(name))
	}
	if len(names) > maxListedCount {
		words = append(words, fmt.Sprintf("%d more", len(names)-maxListedCount))
	}
	return english.PluralWord(len(names), noun, noun+"s") + " " + english.WordSeries(words, "and")
}

// formatClause appends the verb that agrees with the number of names.
func formatClause[Name ~string](noun string, names []Name, singularVerb, pluralVerb string) string {
	return formatNames(noun, names) + " " + english.PluralWord(len(names), singularVerb, pluralVerb)
}

// limitDetails drops repetitions, and replaces the lines after the first maxListedCount by their count.
func limitDetails(lines []string) []string {
	lines = slices.Compact(slices.Sorted(slices.Values(lines)))
	if len(lines) <= maxListedCount {
		return lines
	}
	return append(lines[:maxListedCount], fmt.Sprintf("and %d more", len(lines)-maxListedCount))
}

func reportIf(condition bool, finding Finding) []Finding {
	if !condition {
		return nil
	}
	finding.Details = limitDetails(finding.Details)
	return []Finding{finding}
}

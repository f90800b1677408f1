package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

// The phases of a slowdown.
const (
	settleDuration   = 3 * time.Second
	baselineDuration = 5 * time.Second
	slowDuration     = 12 * time.Second
	// adaptationLimit is the part of slowDuration in which latency may be high.
	adaptationLimit = 5 * time.Second
)

type role string

const (
	followerRole   role = "follower"
	sequencerRole  role = "sequencer"
	lockLeaderRole role = "lock leader"
)

// slowdown is one period in which a node is slow.
type slowdown struct {
	kind  Kind
	role  role
	node  *harness.Node
	start time.Time
}

// RunSlowNodes slows the disk, then the links, of a node in each role under
// load, prints the effect on latency, and verifies the history.
func RunSlowNodes(ctx context.Context, cluster *harness.Cluster, rate float64, output io.Writer) error {
	workload := harness.NewLoadOptions(rate)
	workload.Shards, workload.DuplicateShare = []string{cluster.Target.Logs[0].Name}, 0
	traffic, err := cluster.StartLoad(ctx, workload)
	if err != nil {
		return err
	}
	var slowdowns []slowdown
	for _, kind := range []Kind{SlowDisk, SlowLink} {
		for _, role := range []role{followerRole, sequencerRole, lockLeaderRole} {
			fault := slowdown{kind: kind, role: role}
			if err := fault.injectFault(ctx, cluster, output); err != nil {
				return fmt.Errorf("%s on the %s: %w", kind, role, err)
			}
			slowdowns = append(slowdowns, fault)
		}
	}
	report, err := traffic.Stop()
	if err != nil {
		return err
	}
	all, err := readSamples(traffic)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "through the other nodes / through all; recovery is when the p99 of every later second is within twice the healthy p99")
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "fault\trole\thealthy p99 (ms)\tp99 before %[1]v (ms)\tp99 from %[1]v on (ms)\trecovery\n", adaptationLimit)
	for _, fault := range slowdowns {
		start := fault.start.Sub(report.Start)
		others := all.excludeEndpoint(slices.Index(cluster.Nodes, fault.node))
		// The fault also delays submissions that were scheduled just before it.
		healthy := all.selectInterval(start-baselineDuration, start-time.Second/2).computePercentile(99)
		fmt.Fprintf(table, "%s\t%s\t%.1f", fault.kind, fault.role, healthy)
		for _, interval := range [][2]time.Duration{{start, start + adaptationLimit}, {start + adaptationLimit, start + slowDuration}} {
			fmt.Fprintf(table, "\t%.1f / %.1f",
				others.selectInterval(interval[0], interval[1]).computePercentile(99), all.selectInterval(interval[0], interval[1]).computePercentile(99))
		}
		fmt.Fprintf(table, "\t%s / %s\n", others.formatRecovery(start, 2*healthy), all.formatRecovery(start, 2*healthy))
	}
	_ = table.Flush()
	if report.Generator.FellBehind {
		fmt.Fprintln(output, clientDelayWarning)
	}
	return verifyHistory(ctx, cluster, output)
}

func verifyHistory(ctx context.Context, cluster *harness.Cluster, output io.Writer) error {
	result, err := cluster.VerifyHistory(ctx, harness.RecoveryTimeout)
	if err == nil {
		fmt.Fprintf(output, "history verified: %v\n", result)
	}
	return err
}

func findRoles(ctx context.Context, cluster *harness.Cluster) (map[role]*harness.Node, error) {
	sequencer, sequencerError := harness.FindSequencer(ctx, cluster.Nodes...)
	leader, leaderError := harness.FindLockLeader(ctx, cluster.Nodes...)
	roles := map[role]*harness.Node{sequencerRole: sequencer, lockLeaderRole: leader, followerRole: cluster.Exclude(sequencer, leader)[0]}
	return roles, errors.Join(sequencerError, leaderError)
}

// injectFault puts the roles on separate nodes, runs the phases, and sets node and start.
func (fault *slowdown) injectFault(ctx context.Context, cluster *harness.Cluster, output io.Writer) error {
	roles, err := findRoles(ctx, cluster)
	if err == nil && roles[sequencerRole] == roles[lockLeaderRole] {
		err = cluster.MoveShard(ctx, roles[followerRole])
	}
	if err != nil {
		return err
	}
	if err := sleepUntil(ctx, time.Now().Add(settleDuration+baselineDuration)); err != nil {
		return err
	}
	if roles, err = findRoles(ctx, cluster); err != nil {
		return err
	}
	fault.node = roles[fault.role]
	fault.start = time.Now()
	fmt.Fprintf(output, "%s %s on the %s; roles %v\n", fault.start.Format(logTimeLayout), fault.kind, fault.role, roles)
	repair, err := injectors[fault.kind](ctx, injection{runner: &runner{cluster: cluster}, node: fault.node})
	if err != nil {
		return err
	}
	if err := errors.Join(sleepUntil(ctx, fault.start.Add(slowDuration)), repair()); err != nil {
		return err
	}
	return harness.WaitUntilReady(ctx, cluster.Nodes...)
}

// formatRecovery returns how long after start the last second with a p99 above limit ends.
func (s samples) formatRecovery(start time.Duration, limit float64) string {
	delay := slowDuration
	for delay > 0 && s.selectInterval(start+delay-time.Second, start+delay).computePercentile(99) <= limit {
		delay -= time.Second
	}
	if delay == slowDuration {
		return "never"
	}
	return delay.String()
}

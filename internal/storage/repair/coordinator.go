package repair

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// The catalog is read pollsPerDelay times per Options.Delay, and less often
	// by pollIntervalPerNode for each node, which bounds the records read a second.
	pollsPerDelay       = 8
	pollIntervalPerNode = 2 * time.Millisecond
	// Once its result and the nodes' states have not changed for longer than Options.Delay,
	// only one poll in idlePollDivisor takes place.
	idlePollDivisor = 3
	// replanInterval is the longest time between plans while nothing but free
	// space changes.
	replanInterval = time.Minute
	// A plan is executed for at most planLifetime, so that a new failure takes
	// precedence over the rest of an old plan.
	planLifetime = 5 * time.Second
	// failureDelay keeps tasks that fail at once from running in a tight loop.
	failureDelay = 250 * time.Millisecond
	tasksPerNode = 2
	maxTasks     = 256
)

// outcome is the result of a task.
type outcome struct {
	index    ct.SegmentIndex
	failures []remote.Copy
	err      error
}

// coordinator directs the repair of one log. Only run's goroutine uses the
// fields after latest.
type coordinator struct {
	options Options
	log     *ct.Log
	tasks   sync.WaitGroup
	// outcomes has room for every running task.
	outcomes chan outcome
	// latest is nil while another node coordinates the log.
	latest atomic.Pointer[snapshot]

	running   map[ct.SegmentIndex]bool
	downSince map[topology.NodeName]time.Time
	// refusalTimes records when a target was last full or too slow.
	refusalTimes map[topology.NodeName]time.Time
	// isSettled means that the plan for latest was empty.
	isSettled bool
	warnings  rate.Sometimes

	previousTable placement.Table
	// changedAt is the time of the last change in the nodes' states or the catalog, or of the last plan with tasks.
	changedAt time.Time
	pollCount int
}

func newCoordinator(options Options, log *ct.Log) *coordinator {
	return &coordinator{
		options: options, log: log, outcomes: make(chan outcome, maxTasks),
		running:      make(map[ct.SegmentIndex]bool),
		refusalTimes: make(map[topology.NodeName]time.Time),
		warnings:     rate.Sometimes{Interval: time.Minute},
	}
}

func (c *coordinator) run(ctx context.Context) {
	defer c.tasks.Wait()
	for ctx.Err() == nil {
		startedAt, table := time.Now(), c.options.Client.GetTable()
		interval := c.options.Delay/pollsPerDelay + pollIntervalPerNode*time.Duration(len(table))
		switch {
		case !c.options.IsRegistered():
			interval /= pollsPerDelay
		case c.skipIdlePoll(table):
		case c.options.Client.IsCoordinator(ctx, c.log.ID):
			previous := c.latest.Load()
			if planner := c.readCatalog(ctx, table); planner != nil {
				c.executePlan(ctx, planner, previous)
			}
			if current := c.latest.Load(); !c.isSettled || previous == nil || current != previous && !current.hasSameInput(previous) {
				c.changedAt = time.Now()
			}
		default:
			c.latest.Store(nil)
			c.downSince = nil
		}
		wait.SleepPeriod(ctx, interval-time.Since(startedAt))
	}
}

// skipIdlePoll reports whether the next poll is omitted.
func (c *coordinator) skipIdlePoll(table placement.Table) bool {
	isEquivalent := func(a, b topology.Node) bool {
		return a.Name == b.Name && a.State == b.State && a.Draining == b.Draining && a.IsRebooting == b.IsRebooting &&
			slices.Equal(a.LogIDPrefixes, b.LogIDPrefixes)
	}
	if !slices.EqualFunc(table, c.previousTable, isEquivalent) {
		c.changedAt = time.Now()
	}
	c.previousTable = table
	c.pollCount++
	// A node that is down stays eligible for Options.Delay.
	return time.Since(c.changedAt) > c.options.Delay+c.options.Delay/2 && c.pollCount%idlePollDivisor != 0
}

// readCatalog updates c.latest. It returns nil after a failure, or if no new plan is needed.
func (c *coordinator) readCatalog(ctx context.Context, table placement.Table) *planner {
	// Nodes update the catalog before they answer, so the view that follows
	// reflects every task that has left c.running.
	for len(c.outcomes) > 0 {
		c.recordOutcome(<-c.outcomes)
	}
	previous, current := c.latest.Load(), &snapshot{table: table, eligible: c.selectEligible(table), createdAt: time.Now()}
	var err error
	if previous != nil && c.isSettled && time.Since(previous.createdAt) < replanInterval {
		// A serializable read costs no Raft round. It only detects changes: no plan is made from it.
		if current.view, err = catalog.ReadView(ctx, c.options.Etcd, c.log.ID, clientv3.WithSerializable()); err == nil && previous.hasSameInput(current) {
			return nil
		}
	}
	if current.view, err = catalog.ReadView(ctx, c.options.Etcd, c.log.ID); err != nil {
		if ctx.Err() == nil {
			c.logFailure(err)
		}
		return nil
	}
	current.assessSegments(previous)
	c.latest.Store(current)
	if previous != nil && len(table.Select(previous.table.Names())) < len(previous.table) {
		c.options.ReportRemoval(c.log.ID)
	}
	return newPlanner(current)
}

// selectEligible returns the nodes that may keep copies: those that are not
// draining, and are live or have been down for less than Options.Delay.
func (c *coordinator) selectEligible(table placement.Table) placement.Table {
	previous := c.downSince
	c.downSince = make(map[topology.NodeName]time.Time)
	return table.Filter(func(node topology.Node) bool {
		if placement.IsLive(node) {
			return !node.Draining
		}
		since, found := previous[node.Name]
		if !found {
			since = time.Now()
		}
		c.downSince[node.Name] = since
		return !node.Draining && time.Since(since) < c.options.Delay
	})
}

// executePlan starts the planner's tasks in order, until planLifetime has passed. previous is the snapshot before the planner's.
func (c *coordinator) executePlan(ctx context.Context, planner *planner, previous *snapshot) {
	planContext, cancel := context.WithTimeout(ctx, planLifetime)
	defer cancel()
	maps.DeleteFunc(c.refusalTimes, func(_ topology.NodeName, at time.Time) bool { return time.Since(at) > c.options.Delay })
	c.isSettled = len(c.running) == 0
	// The planner's view may predate the result of a task that is running now.
	busy := maps.Clone(c.running)
	startTasks := func(tasks iter.Seq[task]) {
		for next := range tasks {
			c.isSettled = false
			c.waitForTasks(planContext, min(maxTasks, tasksPerNode*len(planner.table))-1)
			if previous == nil || planContext.Err() != nil {
				return
			}
			// A segment whose holders are changing is being sealed or recovered, or
			// the catalog is being rebuilt. It is reconsidered at the next poll.
			if !busy[next.index] && len(previous.view.FindHolders(next.index)) == len(next.holders) {
				busy[next.index] = true
				c.startTask(ctx, next)
			}
		}
	}
	startTasks(planner.planRepairs())
	// Moves need exact counts, so they wait for all repairs, and for nodes that may be about to return.
	isAnyRebooting := slices.ContainsFunc(planner.table, func(node topology.Node) bool { return node.IsRebooting })
	if c.isSettled && len(planner.writable) == len(planner.eligible) && !isAnyRebooting {
		startTasks(planner.planMoves())
		drainContext, cancel := context.WithTimeout(ctx, c.options.Delay/pollsPerDelay)
		defer cancel()
		c.waitForTasks(drainContext, 0)
	}
}

func (c *coordinator) startTask(ctx context.Context, next task) {
	next.candidates = next.candidates.Filter(func(node topology.Node) bool {
		_, hasRefused := c.refusalTimes[node.Name]
		return !hasRefused || slices.Contains(next.holders, node.Name)
	})
	c.running[next.index] = true
	c.tasks.Go(func() { c.outcomes <- c.executeTask(ctx, next) })
}

// waitForTasks returns once at most runningCount tasks are running, or ctx ends.
func (c *coordinator) waitForTasks(ctx context.Context, runningCount int) {
	for len(c.running) > runningCount {
		select {
		case finished := <-c.outcomes:
			c.recordOutcome(finished)
		case <-ctx.Done():
			return
		}
	}
}

func (c *coordinator) executeTask(ctx context.Context, planned task) outcome {
	id := segment.ID{Log: c.log.ID, Index: planned.index}
	retainedHolders, failures := c.options.Client.Replicate(ctx, remote.Replication{
		ID: id, Holders: planned.holders, FormerHolders: planned.formerHolders, Candidates: planned.candidates,
		Timeout: remote.TransferTimeout,
	})
	result := outcome{index: planned.index, failures: failures, err: remote.JoinErrors(failures)}
	table := c.options.Client.GetTable()
	if len(table.Select(retainedHolders).Filter(placement.IsLive)) == placement.CopyCount {
		surplus := table.Select(planned.holders).Filter(func(node topology.Node) bool {
			return placement.IsLive(node) && !slices.Contains(retainedHolders, node.Name)
		})
		result.err = errors.Join(result.err, c.options.Client.RemoveCopies(ctx, id, surplus.Names(), retainedHolders))
	}
	if result.err != nil {
		wait.Sleep(ctx, failureDelay)
	}
	return result
}

func (c *coordinator) recordOutcome(finished outcome) {
	delete(c.running, finished.index)
	for _, failure := range finished.failures {
		// The other codes may be the fault of the source.
		if code := status.Code(failure.Err); code == codes.ResourceExhausted || code == codes.DeadlineExceeded {
			c.refusalTimes[failure.Node] = time.Now()
		}
	}
	if finished.err != nil {
		c.logFailure(finished.err)
	}
}

func (c *coordinator) logFailure(err error) {
	c.warnings.Do(func() {
		c.options.Logger.Warn("segment repair failed and will be retried", "shard", c.log.Name, "error", err)
	})
}

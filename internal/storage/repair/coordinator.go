package repair

import (
	"context"
	"errors"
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
	"navarretrust.example/tilelog/internal/storage/storagepb"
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

// snapshot is an immutable result of reading the catalog.
type snapshot struct {
	view           catalog.View
	holders        holderMap
	live, eligible []topology.NodeName
	redundancy     topology.Redundancy
	createdAt      time.Time
}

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
			c.executePlan(ctx, c.createPlan(ctx, table), min(maxTasks, tasksPerNode*len(table)))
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
		return a.Name == b.Name && a.State == b.State && a.Draining == b.Draining && slices.Equal(a.LogIDPrefixes, b.LogIDPrefixes)
	}
	if !slices.EqualFunc(table, c.previousTable, isEquivalent) {
		c.changedAt = time.Now()
	}
	c.previousTable = table
	c.pollCount++
	// A node that is down stays eligible for Options.Delay.
	return time.Since(c.changedAt) > c.options.Delay+c.options.Delay/2 && c.pollCount%idlePollDivisor != 0
}

// createPlan reads the catalog and returns the tasks to start, in order.
func (c *coordinator) createPlan(ctx context.Context, table placement.Table) []task {
	// Nodes update the catalog before they answer, so the view that follows
	// reflects every task that has left c.running.
	for len(c.outcomes) > 0 {
		c.recordOutcome(<-c.outcomes)
	}
	live, eligible := table.Filter(placement.IsLive), c.selectEligible(table)
	previous, current := c.latest.Load(), &snapshot{live: live.Names(), eligible: eligible.Names(), createdAt: time.Now()}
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
	current.holders = current.view.ListHolders()
	current.redundancy = MeasureRedundancy(current.holders, live)
	c.latest.Store(current)

	tasks := planRepairs(current.holders, live, eligible)
	if len(c.running) == 0 && len(eligible.Filter(placement.IsLive)) == len(eligible) {
		// Moves need exact counts, so they wait for running tasks and for nodes
		// that may be about to return.
		tasks = append(tasks, planMoves(current.holders, eligible)...)
	}
	c.isSettled = len(tasks) == 0 && len(c.running) == 0
	return slices.DeleteFunc(tasks, func(planned task) bool {
		// A segment whose holders are changing is being sealed or recovered, or
		// the catalog is being rebuilt. It is reconsidered at the next poll.
		return c.running[planned.index] || previous == nil || len(previous.holders[planned.index]) != len(planned.holders)
	})
}

func (s *snapshot) hasSameInput(other *snapshot) bool {
	return slices.Equal(s.live, other.live) && slices.Equal(s.eligible, other.eligible) &&
		maps.EqualFunc(s.view, other.view, catalog.Inventory.Equal)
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

// executePlan starts tasks in order, with at most concurrency running, until
// planLifetime has passed. It does not wait for them.
func (c *coordinator) executePlan(ctx context.Context, tasks []task, concurrency int) {
	planContext, cancel := context.WithTimeout(ctx, planLifetime)
	defer cancel()
	maps.DeleteFunc(c.refusalTimes, func(_ topology.NodeName, at time.Time) bool { return time.Since(at) > c.options.Delay })
	for _, next := range tasks {
		for len(c.running) >= concurrency && planContext.Err() == nil {
			select {
			case finished := <-c.outcomes:
				c.recordOutcome(finished)
			case <-planContext.Done():
			}
		}
		if planContext.Err() != nil {
			return
		}
		if c.running[next.index] {
			continue
		}
		next.candidates = next.candidates.Filter(func(node topology.Node) bool {
			_, hasRefused := c.refusalTimes[node.Name]
			return !hasRefused || slices.Contains(next.holders, node.Name)
		})
		c.running[next.index] = true
		c.tasks.Go(func() { c.outcomes <- c.executeTask(ctx, next) })
	}
}

func (c *coordinator) executeTask(ctx context.Context, planned task) outcome {
	id, priority := segment.ID{Log: c.log.ID, Index: planned.index}, storagepb.Priority_PRIORITY_BACKGROUND
	if planned.copyCount < c.options.GetRequiredCopies() {
		priority = storagepb.Priority_PRIORITY_URGENT
	}
	retainedHolders, failures := c.options.Client.Replicate(ctx, remote.Replication{
		ID: id, Holders: planned.holders, Candidates: planned.candidates, Priority: priority, Timeout: remote.TransferTimeout,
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

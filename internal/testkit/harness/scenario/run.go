package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/load"
)

// MaxFailoverGap is the limit for writes to resume after a sequencer is killed or paused.
const MaxFailoverGap = 3 * time.Second

// plannedMove labels the events of Options.MoveToLockLeader. It is not a fault.
const plannedMove Kind = "planned-move"

// Options configures Run.
type Options struct {
	Rounds []Round
	// Load is the traffic; see harness.NewLoadOptions.
	Load load.Options
	// MaxWriteGap fails the run if any write gap is longer.
	MaxWriteGap time.Duration
	// MoveToLockLeader precedes each round with a planned move of the shard to
	// the lock leader, unless it is already there.
	MoveToLockLeader bool
	// VerifiesStorage runs fsck after each round.
	VerifiesStorage bool
	// Progress receives one line per round.
	Progress io.Writer
}

type runner struct {
	cluster   *harness.Cluster
	snapshots map[*harness.Node]*disk.Snapshot // the latest of each node
	retries   load.RetryTracker
	// finalRepairs run after the current round's other repairs.
	finalRepairs []func() error
}

// Run executes the rounds under load and verifies the history. If only the
// verification fails, it returns the report with the error.
func Run(ctx context.Context, cluster *harness.Cluster, options Options) (*Report, error) {
	run := &runner{cluster: cluster, snapshots: map[*harness.Node]*disk.Snapshot{}}
	options.Load.Retries = &run.retries
	traffic, err := cluster.StartLoad(ctx, options.Load)
	if err != nil {
		return nil, err
	}
	report := new(Report)
	// Timed rounds start just after a boundary of the load's per-second series.
	next := time.Now().Add(time.Second + 100*time.Millisecond)
	var lastColdStartEnd time.Time
	for index, round := range options.Rounds {
		if err := sleepUntil(ctx, next); err != nil {
			return nil, err
		}
		isColdStart := slices.ContainsFunc(round.Faults, Fault.isColdStart)
		if isColdStart {
			if err := run.waitForOldRetries(ctx); err != nil {
				return nil, fmt.Errorf("before round %d: %w", index+1, err)
			}
		}
		start := time.Now()
		if options.MoveToLockLeader {
			if err := run.moveToLockLeader(ctx, report); err != nil {
				return nil, fmt.Errorf("before round %d: %w", index+1, err)
			}
		}
		event := &Event{Start: time.Now()}
		err := run.runRound(ctx, round, event)
		if err == nil && options.VerifiesStorage {
			err = cluster.VerifyStorage(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("round %d (%v): %w", index+1, event, err)
		}
		fmt.Fprintf(options.Progress, "round %d/%d: %v: writes after %.2f s, ready %.2f s after the repair\n",
			index+1, len(options.Rounds), event, event.WriteDelay.Seconds(), event.ReadyDelay.Seconds())
		report.Events = append(report.Events, event)
		next = start.Add(round.MinDuration)
		if isColdStart {
			lastColdStartEnd = time.Now()
		}
	}
	if err := sleepUntil(ctx, next); err != nil {
		return nil, err
	}
	// A backoff from consecutive cold starts can exceed the load's DrainTimeout.
	if err := run.waitForLastBackoffs(ctx, lastColdStartEnd, options.Load.DrainTimeout); err != nil {
		return nil, err
	}
	if report.Load, err = traffic.Stop(); err != nil {
		return nil, err
	}
	report.History, err = cluster.VerifyHistory(ctx, options.MaxWriteGap)
	return report, err
}

// moveToLockLeader returns when one node has both roles. It adds each move to report.
func (run *runner) moveToLockLeader(ctx context.Context, report *Report) error {
	const maxMoveCount = 5
	for range maxMoveCount {
		sequencer, sequencerError := harness.FindSequencer(ctx, run.cluster.Nodes...)
		leader, leaderError := harness.FindLockLeader(ctx, run.cluster.Nodes...)
		if err := errors.Join(sequencerError, leaderError); err != nil || sequencer == leader {
			return err
		}
		event := &Event{Start: time.Now(), Kinds: []Kind{plannedMove}, Targets: []*harness.Node{leader}, Survivors: run.cluster.Nodes, Sequencer: sequencer}
		report.Events = append(report.Events, event)
		if err := run.cluster.MoveShard(ctx, leader); err != nil {
			return err
		}
		// Whole seconds keep the round aligned with the load's series.
		if err := sleepUntil(ctx, event.Start.Add(time.Since(event.Start).Truncate(time.Second)+2*time.Second)); err != nil {
			return err
		}
	}
	return fmt.Errorf("the sequencer or the lock leader kept changing during %d moves", maxMoveCount)
}

func (run *runner) runRound(ctx context.Context, round Round, event *Event) error {
	if err := run.selectTargets(ctx, round, event); err != nil {
		return err
	}
	var repairs []func() error
	run.finalRepairs = nil
	for index, fault := range round.Faults {
		repair, err := findInjector(fault.Kind)(ctx, injection{run, event, event.Targets[index], rand.New(rand.NewPCG(fault.Seed, 0))})
		if err != nil {
			return fmt.Errorf("inject %s: %w", fault.Kind, err)
		}
		repairs = append(repairs, repair)
	}
	injected := time.Now()
	if err := harness.WaitForWrites(ctx, event.Survivors...); err != nil {
		return fmt.Errorf("writes did not resume during the fault: %w", err)
	}
	event.WriteDelay = time.Since(injected)
	if err := sleepUntil(ctx, time.Now().Add(round.Hold)); err != nil {
		return err
	}
	for _, repair := range append(repairs, run.finalRepairs...) {
		if err := repair(); err != nil {
			return fmt.Errorf("repair: %w", err)
		}
	}
	repaired := time.Now()
	if err := harness.WaitUntilReady(ctx, run.cluster.Nodes...); err != nil {
		return fmt.Errorf("the cluster did not recover after the repair: %w", err)
	}
	event.ReadyDelay = time.Since(repaired)
	if err := harness.WaitForWrites(ctx, run.cluster.Nodes...); err != nil {
		return fmt.Errorf("writes did not resume after the repair: %w", err)
	}
	return nil
}

func (run *runner) selectTargets(ctx context.Context, round Round, event *Event) error {
	sequencer, err := harness.FindSequencer(ctx, run.cluster.Nodes...)
	if err != nil {
		return err
	}
	event.Sequencer, event.Survivors = sequencer, slices.Clone(run.cluster.Nodes)
	for _, fault := range round.Faults {
		target := sequencer
		if fault.Target != TargetSequencer {
			target = event.Survivors[fault.Target]
		}
		if status, err := target.ReadStatus(ctx); err == nil && status.IsLockLeader {
			event.addDetail("lock leader %s", target)
		}
		event.Kinds, event.Targets = append(event.Kinds, fault.Kind), append(event.Targets, target)
		event.Survivors = run.cluster.Exclude(event.Targets...)
	}
	return nil
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	wait.Sleep(ctx, time.Until(deadline))
	return ctx.Err()
}

package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/operator/diagnosis"
)

const (
	pollInterval     = 200 * time.Millisecond
	progressInterval = 2 * time.Second
	// maxProgressItems bounds one progress report.
	maxProgressItems = 6
)

// waitUntilDone polls listPending until it returns nothing or an error, and writes
// what is pending to progress when that changes. Polling slows as the wait grows.
func waitUntilDone(ctx context.Context, progress io.Writer, listPending func() ([]string, error)) error {
	var latest, reported []string
	// A short wait reports nothing.
	reportTime := time.Now().Add(-progressInterval / 2)
	for startTime := time.Now(); ; {
		pending, err := listPending()
		if ctx.Err() != nil {
			return fmt.Errorf("stopped waiting (%w); the command can be repeated%s", context.Cause(ctx), formatList(latest))
		}
		if err != nil || len(pending) == 0 {
			return err
		}
		latest = truncateList(pending)
		elapsed := time.Since(startTime)
		if !slices.Equal(latest, reported) && time.Since(reportTime) > progressInterval {
			fmt.Fprintf(progress, "Waiting (%s):%s\n", elapsed.Round(time.Second), formatList(latest))
			reported, reportTime = latest, time.Now()
		}
		wait.Sleep(ctx, min(pollInterval+elapsed/50, progressInterval)) // The next iteration reports the end of ctx.
	}
}

// truncateList replaces the items after the first maxProgressItems by their count.
func truncateList(items []string) []string {
	if len(items) <= maxProgressItems {
		return items
	}
	return append(slices.Clip(items[:maxProgressItems]), fmt.Sprintf("and %d more", len(items)-maxProgressItems))
}

// commandTimeout bounds the attempts at one sequencer command.
const commandTimeout = 30 * time.Second

// retryCommand repeats command until it succeeds, fails with one of permanent, or times out.
func retryCommand(ctx context.Context, progress io.Writer, command func(context.Context) error, permanent ...error) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	return waitUntilDone(ctx, progress, func() ([]string, error) {
		err := command(ctx)
		if err == nil || slices.ContainsFunc(permanent, func(target error) bool { return errors.Is(err, target) }) {
			return nil, err
		}
		return []string{err.Error()}, nil
	})
}

// WaitUntilServing returns once the named node does all of its work, so that the next node may be restarted.
func (c *Connection) WaitUntilServing(ctx context.Context, progress io.Writer, name topology.NodeName) error {
	return c.waitUntilNodeIsDone(ctx, progress, name, NodeStatus.listWaits)
}

// WaitUntilReady returns once the named node has also verified its disk, so that the next node may be restored.
func (c *Connection) WaitUntilReady(ctx context.Context, progress io.Writer, name topology.NodeName) error {
	return c.waitUntilNodeIsDone(ctx, progress, name, func(node NodeStatus) problemList { return append(node.listWaits(), node.listUnverified()...) })
}

func (c *Connection) waitUntilNodeIsDone(ctx context.Context, progress io.Writer, name topology.NodeName, listPending func(NodeStatus) problemList) error {
	return waitUntilDone(ctx, progress, func() ([]string, error) {
		if node, err := c.Table.FindNode(name); err == nil {
			return listPending(c.describeNode(ctx, node)), nil
		}
		return []string{fmt.Sprintf("node %s has not joined; list it in the cluster file and run `tilelog apply`", name)}, nil
	})
}

func (node NodeStatus) listUnverified() (descriptions []string) {
	for _, subject := range node.Unverified {
		descriptions = append(descriptions, fmt.Sprintf("node %s has not verified %s", node.Name, subject))
	}
	return descriptions
}

// WaitUntilHealthy returns the first status without problems of the cluster that an operator
// directory describes, or the current status once ctx ends. It also waits for a seed to answer.
func WaitUntilHealthy(ctx context.Context, progress io.Writer, directory string) (status Status, connectErr error) {
	var connection *Connection
	_ = waitUntilDone(ctx, progress, func() ([]string, error) { // status.Problems describes a timeout.
		if connection == nil {
			connection, connectErr = Connect(context.WithoutCancel(ctx), directory)
		}
		if connection != nil {
			status = connection.ReadStatus(context.WithoutCancel(ctx))
		} else if noSeed, isNoSeed := errors.AsType[*noSeedError](connectErr); isNoSeed {
			report := diagnosis.NewUnreachableReport(strings.Split(noSeed.seedErrors.Error(), "\n"))
			status, connectErr = Status{Report: report, Problems: diagnosis.ListProblems(report.Findings)}, nil
		}
		return status.Problems, connectErr
	})
	if connection != nil {
		connection.Close()
	}
	return status, connectErr
}

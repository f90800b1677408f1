package main

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// showPhases draws one progress bar for each phase.
func showPhases(output io.Writer) staticlog.StartPhase {
	interval := 10 * time.Second
	if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		interval = 100 * time.Millisecond
	}
	return func(description string, total ct.TreeSize) func(ct.TreeSize) {
		bar := progressbar.NewOptions64(int64(total),
			progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description), progressbar.OptionThrottle(interval),
			progressbar.OptionSetWidth(20), progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("entries"),
			progressbar.OptionSetRenderBlankState(total > 0), progressbar.OptionShowElapsedTimeOnFinish(),
			progressbar.OptionOnCompletion(func() { fmt.Fprintln(output) }))
		return func(entryCount ct.TreeSize) { _ = bar.Add64(int64(entryCount)) } // The work does not depend on its display.
	}
}

// addWorkersFlag adds --workers, and returns the function that validates it. Its argument lists the nodes that share the work, if any.
func addWorkersFlag(command *cobra.Command) (getWorkerCount func([]topology.Node) (int, error)) {
	const maxWorkerCount, workersPerNode = 1024, 16
	workerCount := command.Flags().Int("workers", 0, "`count` of segments in progress; by default 16 per storage node, and at least 4 per local core")
	return func(nodes []topology.Node) (int, error) {
		if !command.Flags().Changed("workers") {
			localCount := min(max(4*runtime.GOMAXPROCS(0), 8), 128)
			return min(max(localCount, workersPerNode*len(topology.SelectByRole(nodes, topology.RoleStorage))), maxWorkerCount), nil
		}
		if *workerCount < 1 || *workerCount > maxWorkerCount {
			return 0, fmt.Errorf("--workers is %d, expected 1 to %d", *workerCount, maxWorkerCount)
		}
		return *workerCount, nil
	}
}

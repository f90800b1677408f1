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

// addWorkersFlag adds --workers, and returns the function that validates it.
func addWorkersFlag(command *cobra.Command) (getWorkerCount func() (int, error)) {
	const maxWorkerCount = 1024
	workerCount := command.Flags().Int("workers", min(max(4*runtime.GOMAXPROCS(0), 8), 128), "`count` of segments in progress; raise it for a distant source")
	return func() (int, error) {
		if *workerCount < 1 || *workerCount > maxWorkerCount {
			return 0, fmt.Errorf("--workers is %d, expected 1 to %d", *workerCount, maxWorkerCount)
		}
		return *workerCount, nil
	}
}

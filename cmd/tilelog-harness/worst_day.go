package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/node"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/network/sites"
	"navarretrust.example/tilelog/internal/testkit/harness/worstday"
)

// eventVariable names the event of a copy of this command that has its own network namespace.
const eventVariable = "TILELOG_WORST_DAY_EVENT"

func newWorstDayCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{Use: "worst-day [EVENT...]", Short: "Measure what failures and overloads cost five nodes in three sites at 24,000/s"}
	command.Long = command.Short + ".\nEach event gets a new cluster. The default is all events:\n"
	for _, event := range worstday.ListEvents() {
		command.Long += fmt.Sprintf("\n  %-20s %s", event.Name, event.Description)
	}
	var options worstday.Options
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&options.NodeCount, "nodes", 5, "number of nodes, which fill three sites in turn")
	flags.Float64Var(&options.Rate, "rate", 24000, "submissions per second at the peak")
	flags.IntVar(&options.CoresPerNode, "cores-per-node", 8, "cores of this process that go to each node; the clients keep the rest (0: all share all)")
	flags.IntVar(&options.WriteSetSize, "write-set-size", 5, "members of the write set, at most --nodes; events that need spare nodes use 3")
	flags.DurationVar(&options.RoundTrip, "round-trip", 30*time.Millisecond, "round trip between sites")
	flags.BoolVar(&options.HasHAProxy, "haproxy", false, "send the load through haproxy from PATH, with deploy/haproxy.cfg")
	addMirrorFlags(flags, &options.Mirror)
	flags.IntVar(&options.TailingMonitors, "tailing-monitors", 40, "monitors that download new entries")
	flags.IntVar(&options.ExtraMonitors, "extra-monitors", 1000, "further monitors of the event monitors")
	flags.IntVar(&options.Downloads, "downloads", 40, "downloads of the event downloads")
	flags.Float64Var(&options.Capacity, "capacity", 0, "receipts per second that the event overload doubles (default measured)")
	flags.StringArrayVar(&options.ClientFlags, "client-flag", nil, "further `flag` of each client's \"throughput run\", such as --client-flag=--http2")
	flags.DurationVar(&options.StartDelay, "start-delay", 3*time.Second, "time in which the clients prepare")
	flags.DurationVar(&options.Warmup, "warmup", 10*time.Second, "unmeasured start of the load")
	flags.DurationVar(&options.Before, "before", 12*time.Second, "measured time before the fault")
	flags.DurationVar(&options.MaxFault, "max-fault", 0, "longest time of a fault (default the event's own)")
	flags.DurationVar(&options.After, "after", 15*time.Second, "measured time after the fault; twice as long after a node's return")
	isShort := flags.Bool("short", false, "change the defaults to --start-delay 2s --warmup 5s --before 4s --max-fault 11s --after 6s")
	flags.BoolVar(&options.HasTimeline, "timeline", false, "also print each second, and the phases of a receipt and a commit")
	command.RunE = func(_ *cobra.Command, names []string) (err error) {
		for name, value := range map[string]string{"start-delay": "2s", "warmup": "5s", "before": "4s", "max-fault": "11s", "after": "6s"} {
			if *isShort && !flags.Changed(name) {
				_ = flags.Set(name, value) // The values are valid.
			}
		}
		space.nodeCount, space.rate = options.NodeCount, options.Rate
		options.WriteSetSize = min(options.WriteSetSize, (options.NodeCount-1)|1)
		if options.HarnessBinary, err = os.Executable(); err != nil {
			return err
		}
		name, isIsolated := os.LookupEnv(eventVariable)
		if !isIsolated {
			return space.runIsolatedEvents(command, options.HarnessBinary, names)
		}
		event, err := worstday.FindEvent(name)
		if err != nil {
			return err
		}
		return space.runInDirectory(command, nil, func() error {
			options.Binary, options.Directory = space.binary, space.directory
			return worstday.Run(command.Context(), event, options, command.OutOrStdout())
		})
	}
	return command
}

// runIsolatedEvents repeats this command for each event, even after a failure.
func (space *workspace) runIsolatedEvents(command *cobra.Command, executable string, names []string) error {
	if len(names) == 0 {
		for _, event := range worstday.ListEvents() {
			names = append(names, event.Name)
		}
	}
	for _, name := range names {
		if _, err := worstday.FindEvent(name); err != nil {
			return err
		}
	}
	space.keep = false // The directory holds only the binary.
	// The children inherit this, without which the Go runtime's monitor thread doubles the cost of delaying packets.
	node.RaiseTimerSlack()
	var failures []error
	err := space.runInDirectory(command, []harness.Program{harness.Tilelog}, func() error {
		for _, name := range names {
			child := exec.CommandContext(command.Context(), executable, append(os.Args[1:], "--binary", space.binaries[harness.Tilelog])...)
			child.Env, child.Stdout, child.Stderr = append(os.Environ(), eventVariable+"="+name), command.OutOrStdout(), command.ErrOrStderr()
			child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
			sites.IsolateCommand(child)
			if err := child.Run(); err != nil {
				failures = append(failures, fmt.Errorf("event %s: %w", name, err))
			}
		}
		return nil
	})
	return errors.Join(append(failures, err)...)
}

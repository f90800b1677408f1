package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/worstday"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/throughput"
)

const defaultConnections = 1536

func newThroughputCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{Use: "throughput", Short: "Step the load on a cluster, and show where its time goes"}
	leastMicroseconds := command.PersistentFlags().Float64("least-microseconds", 79, "least possible CPU time of a receipt, from which the hardware's limit follows")
	command.AddCommand(newThroughputLocalCommand(space, leastMicroseconds), newThroughputPrepareCommand(space),
		newThroughputRunCommand(space, leastMicroseconds), newThroughputReportCommand(leastMicroseconds))
	return command
}

func addLayoutFlags(command *cobra.Command, layout *throughput.Layout) {
	command.Flags().IntVar(&layout.ShardCount, "shard-count", 1, "number of shards")
	command.Flags().IntVar(&layout.WriteSetSize, "write-set-size", 3, "members of each write set")
	command.Flags().BoolVar(&layout.HasTLS, "tls", false, "serve the public API over TLS")
	addMirrorFlags(command.Flags(), &layout.Mirror)
	command.Flags().StringVar(&layout.Mirror.Endpoint, "mirror-endpoint", "", "`URL` of a running \"tilelog-harness s3\", whose own flags then set the conditions")
}

// stepFlags are the flags of the commands that send load.
type stepFlags struct {
	options     throughput.Options
	rates       []float64
	connections []int
	resultFile  string
	isQuiet     bool
}

func addStepFlags(command *cobra.Command) *stepFlags {
	steps := &stepFlags{options: throughput.Options{Workload: load.DefaultOptions(), ClientCount: 1}}
	options, flags := &steps.options, command.Flags()
	options.Workload.TailingMonitors, options.Workload.DrainTimeout = 4, 5*time.Second
	flags.SortFlags = false
	flags.Float64SliceVar(&steps.rates, "rates", nil, "submissions per second of each open-loop step, over all clients")
	flags.IntSliceVar(&steps.connections, "connections", nil, fmt.Sprintf("concurrent submissions of each closed-loop step (default %d without --rates)", defaultConnections))
	flags.DurationVar(&options.Warmup, "warmup", 4*time.Second, "unmeasured start of each step, in whose first half the load rises")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured length of each step")
	options.Workload.AddLeafFlags(flags)
	options.Workload.AddTrafficFlags(flags)
	flags.BoolVar(&options.SkipVerification, "no-verify", false, "do not check the receipts")
	flags.BoolVar(&options.SkipMetrics, "no-metrics", false, "do not read the nodes' metrics")
	flags.StringVar(&options.ProfileDirectory, "profiles", "", "`directory` for a CPU profile of each node and step")
	flags.StringVar(&steps.resultFile, "json", "", "also write this client's result to this `file`")
	flags.BoolVar(&steps.isQuiet, "quiet", false, "show no progress")
	return steps
}

// measure calls run in a new directory, and prints the report unless it needs other clients' results.
func (steps *stepFlags) measure(command *cobra.Command, space *workspace, programs []harness.Program, leastMicroseconds float64,
	run func(throughput.Options) (*throughput.Result, error),
) error {
	if command.Flags().Changed("rate") {
		steps.rates = append(steps.rates, space.rate)
	}
	options := steps.options
	if len(steps.rates)+len(steps.connections) == 0 {
		steps.connections = []int{defaultConnections}
	}
	for _, rate := range steps.rates {
		options.Steps = append(options.Steps, throughput.Step{Rate: rate})
	}
	for _, count := range steps.connections {
		options.Steps = append(options.Steps, throughput.Step{Connections: count})
	}
	if !steps.isQuiet {
		options.Progress = command.ErrOrStderr()
	}
	if options.ClientCount > 1 && steps.resultFile == "" {
		return fmt.Errorf("--client-count is %d, which requires --json", options.ClientCount)
	}
	load.TuneGarbageCollector()
	return space.runInDirectory(command, programs, func() error {
		options.Directory = space.directory
		result, err := run(options)
		if err != nil {
			return err
		}
		if steps.resultFile != "" {
			err = throughput.WriteJSON(steps.resultFile, result)
		}
		if options.ClientCount == 1 {
			err = errors.Join(err, throughput.WriteReport(command.OutOrStdout(), []*throughput.Result{result}, leastMicroseconds))
			fmt.Fprint(command.OutOrStdout(), result.MirrorRequests)
			return err
		}
		verdict, failure := throughput.CombineVerdicts([]*throughput.Result{result})
		fmt.Fprintln(command.OutOrStdout(), verdict)
		return errors.Join(err, failure)
	})
}

func newThroughputLocalCommand(space *workspace, leastMicroseconds *float64) *cobra.Command {
	command := &cobra.Command{Use: "local", Args: cobra.NoArgs, Short: "Start --nodes nodes of --binary on this machine, and measure them"}
	var local throughput.LocalOptions
	command.Flags().IntVar(&local.CoresPerNode, "cores-per-node", 4, "cores of this process that go to each node; the client keeps the rest (0: all share all)")
	addLayoutFlags(command, &local.Layout)
	steps := addStepFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		return steps.measure(command, space, []harness.Program{harness.Tilelog}, *leastMicroseconds, func(options throughput.Options) (*throughput.Result, error) {
			local.Binary, local.NodeCount = space.binaries[harness.Tilelog], space.nodeCount
			return throughput.RunLocally(command.Context(), local, options)
		})
	}
	return command
}

func newThroughputPrepareCommand(space *workspace) *cobra.Command {
	command := &cobra.Command{
		Use: "prepare NEW_DIRECTORY HOST...", Args: cobra.MinimumNArgs(2),
		Short: "Write the files of a test cluster, to be copied to its hosts and clients",
	}
	command.Long = command.Short + ".\nA host that is listed several times runs as many nodes, each with its own ports and subdirectory. Each still counts as a failure domain."
	var layout throughput.Layout
	addLayoutFlags(command, &layout)
	command.Flags().BoolVar(&layout.HasDefaultRoles, "default-roles", false, "leave the roles to \"tilelog init\"; otherwise every node accepts submissions")
	dataDirectory := command.Flags().String("data-directory", "/var/lib/tilelog", "absolute path of each node's data on its host")
	basePort := command.Flags().Int("base-port", 8400, "public port of each node; the next is an admin port that is open on all interfaces")
	zones := command.Flags().StringSlice("zones", nil, "zone of each host, such as a,a,b,b,c")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory := arguments[0]
		machines, err := throughput.PlaceNodes(arguments[1:], *zones, *basePort, *dataDirectory)
		if err != nil {
			return err
		}
		return space.runInDirectory(command, []harness.Program{harness.Tilelog}, func() error {
			manifest, err := throughput.Prepare(command.Context(), space.binaries[harness.Tilelog], directory, layout, machines)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Copy %s to every host and client.\n"+
				"On host I, counting from 0:  tilelog serve --config %s\nThen once:                   tilelog %s\nOn each client:              tilelog-harness throughput run %[1]s\n",
				filepath.Clean(directory), bundle.Directory(directory).ConfigFile("nI"), strings.Join(throughput.ListCreationArguments(directory, manifest), " "))
			return err
		})
	}
	return command
}

func newThroughputRunCommand(space *workspace, leastMicroseconds *float64) *cobra.Command {
	command := &cobra.Command{Use: "run DIRECTORY", Args: cobra.ExactArgs(1), Short: "Measure the running cluster whose addresses DIRECTORY/cluster.json lists"}
	steps := addStepFlags(command)
	flags := command.Flags()
	flags.IntVar(&steps.options.ClientCount, "client-count", 1, "number of clients, which share the load equally")
	flags.IntVar(&steps.options.ClientIndex, "client-index", 0, "index of this client; client 0 also reads the nodes' metrics")
	startTime := flags.Int64("start-time", 0, "Unix `seconds` at which all clients start")
	verificationTime := flags.Int64("verify-time", 0, "Unix `seconds` before which the check of the receipts does not start")
	balancerURL := flags.String("balancer", "", "`URL` of a load balancer, which receives all traffic instead of the nodes")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		steps.options.VerificationTime = time.Unix(*verificationTime, 0)
		if *startTime != 0 {
			steps.options.StartTime = time.Unix(*startTime, 0)
		}
		cluster, err := throughput.OpenCluster(arguments[0])
		if err != nil {
			return err
		}
		if *balancerURL != "" {
			cluster.UseBalancer(*balancerURL)
		}
		return steps.measure(command, space, nil, *leastMicroseconds, func(options throughput.Options) (*throughput.Result, error) {
			return throughput.Run(command.Context(), cluster, options)
		})
	}
	return command
}

func newThroughputReportCommand(leastMicroseconds *float64) *cobra.Command {
	command := &cobra.Command{Use: "report RESULT_FILE...", Args: cobra.MinimumNArgs(1), Short: "Print the report from the --json files of all clients"}
	var report worstday.Report
	flags := command.Flags()
	events := flags.StringArray("event", nil, "report a fault instead, as worst-day does: `NAME=START[-END][:NODE,...]`, with Unix seconds and the nodes that it makes unusable")
	flags.Float64Var(&report.Capacity, "capacity", 0, "receipts per second, for the goal of the event overload")
	flags.BoolVar(&report.HasTimeline, "timeline", false, "also print each second of an event, and the phases of a receipt and a commit")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		results := make([]*throughput.Result, len(paths))
		for i, path := range paths {
			results[i] = new(throughput.Result)
			if err := throughput.ReadJSON(path, results[i]); err != nil {
				return err
			}
		}
		if len(*events) == 0 {
			return throughput.WriteReport(command.OutOrStdout(), results, *leastMicroseconds)
		}
		for _, text := range *events {
			period, err := worstday.ParsePeriod(text)
			if err != nil {
				return err
			}
			report.Periods = append(report.Periods, period)
		}
		return report.Write(command.OutOrStdout(), results)
	}
	return command
}

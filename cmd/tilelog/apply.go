package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/config/setup"
	"navarretrust.example/tilelog/internal/operator/rollout"
)

func newApplyCommand() *cobra.Command {
	var options rollout.Options
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "apply CLUSTER_FILE",
		Short: "Show how the hosts differ from a cluster file, and update them",
		Long: `Run "tilelog init", show how each host's /etc/tilelog differs from its new bundle, and
ask for confirmation. Then install the bundles, start the nodes that are stopped, and
restart those that need it, one at a time. It runs "ssh NODE sudo ..." to reach a host.

It stops at the first failure, and can be repeated.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.ClusterFile, options.Output = arguments[0], command.OutOrStdout()
			options.ConfirmChanges = func() error {
				if isConfirmed {
					return nil
				}
				return readConfirmation(command)
			}
			return rollout.Apply(command.Context(), options)
		},
	}
	addInitFlags(command, &options.Options)
	flags := command.Flags()
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "write the bundles and show the changes, but change no host")
	flags.BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	flags.StringSliceVar(&options.SkippedNodes, "skip", nil, "leave out the host of this `node`")
	flags.Uint64Var((*uint64)(&options.ReplacedRevision), "replace-revision", 0, "overwrite the revision with this `number`, which is not in this directory's history")
	flags.BoolVar(&options.AllowsOutage, "allow-outage", false, "permit changes that can stop the log, such as a restart while other nodes are down or a start on empty directories; do not wait until nodes serve")
	flags.DurationVar(&options.StartTimeout, "start-timeout", time.Minute, "fail if a started node does not answer within this `duration`")
	command.MarkFlagsMutuallyExclusive("dry-run", "rotate-ca")
	command.MarkFlagsMutuallyExclusive("dry-run", "rotate-certificates")
	return command
}

func readConfirmation(command *cobra.Command) error {
	fmt.Fprint(command.OutOrStdout(), `Type "yes" to continue: `)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // The end of the input declines.
		answers <- strings.TrimSpace(answer)
	}()
	select {
	case <-command.Context().Done():
	case answer := <-answers:
		if answer == "yes" {
			return nil
		}
	}
	return errors.New("the changes were not confirmed; in a script, use --yes")
}

func newBundleCommand() *cobra.Command {
	command := newCommandGroup("bundle", `The commands that "tilelog apply" runs on each host`,
		&cobra.Command{
			Use:   "describe DIRECTORY",
			Short: "Describe the installed bundle as JSON, without its secrets",
			Args:  cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				summary, err := bundle.Summarize(arguments[0])
				if err != nil {
					return err
				}
				return json.NewEncoder(command.OutOrStdout()).Encode(summary)
			},
		},
		&cobra.Command{
			Use:   "inspect-data",
			Short: "Print the state of each data directory in the JSON array on standard input",
			Args:  cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				var paths []string
				if err := json.NewDecoder(command.InOrStdin()).Decode(&paths); err != nil {
					return fmt.Errorf("decode standard input: %w", err)
				}
				var states []rollout.DirectoryState
				for _, path := range paths {
					states = append(states, rollout.InspectDirectory(path))
				}
				return json.NewEncoder(command.OutOrStdout()).Encode(states)
			},
		},
		&cobra.Command{
			Use:   "install DIRECTORY",
			Short: "Check the bundle on standard input, and install it",
			Args:  cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				var installation bundle.Installation
				if err := json.NewDecoder(command.InOrStdin()).Decode(&installation); err != nil {
					return fmt.Errorf("decode standard input: %w", err)
				}
				return installation.Install(arguments[0], func(path string) error { return setup.CheckFile(path, command.ErrOrStderr()) })
			},
		})
	command.Hidden = true
	return command
}

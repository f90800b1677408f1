// Command tilelog runs and operates a replicated certificate transparency log.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/node"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tilelog",
		Short:         "A replicated certificate transparency log",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newServeCommand(),
		newDevCommand(),
		newInitCommand(),
		newApplyCommand(),
		newBundleCommand(),
		newConfigCommand(),
		newStatusCommand(),
		newShardCommand(),
		newMirrorCommand(),
		newNodeCommand(),
		newRecoverCommand(),
		newImportCommand(),
		newFsckCommand(),
		newLoadCommand(),
		newVerifyHistoryCommand(),
		newVerifierKeysCommand(),
		newVersionCommand(),
		newSubmitCommand(),
		newGetEntryCommand(),
		newMonitorCommand(),
	)
	addUsageToArgumentErrors(root)
	return root
}

// addUsageToArgumentErrors makes command and its subcommands name the arguments that they expect.
func addUsageToArgumentErrors(command *cobra.Command) {
	if checkArguments := command.Args; checkArguments != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := checkArguments(command, arguments); err != nil {
				return fmt.Errorf("%w\nUsage: %s", err, command.UseLine())
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		node.RaiseTimerSlack()
	}
	// The first signal cancels the command's context. A second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tilelog:", err)
		os.Exit(1)
	}
}

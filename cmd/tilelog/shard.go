package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
)

func newShardCommand() *cobra.Command {
	return newCommandGroup("shard", "Create, list, move, suspend, freeze and retire shards",
		newShardCreateCommand(), newShardListCommand(), newShardMoveCommand(),
		newShardSuspendCommand(), newShardResumeCommand(), newShardFreezeCommand(), newShardRetireCommand())
}

func newShardCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create SHARD...",
		Short: "Create empty shards",
		Long: `Create empty shards. Each must be in the configuration of every running node.
A log ID that the lock or a storage node already knows is refused. So is a key
that has signed before, according to the operator directory, or may have.`,
		Args: cobra.MinimumNArgs(1),
	}
	isConfirmed := addUnusedKeyFlag(command)
	return runAsOperator(command, func(command *cobra.Command, connection *operator.Connection, arguments []string) error {
		logs, errs := findLogs(connection, arguments)
		for _, log := range logs {
			if err := connection.CreateShard(command.Context(), command.ErrOrStderr(), log, isConfirmed(log)); err != nil {
				errs = errors.Join(errs, fmt.Errorf("create shard %s: %w", log.Name, err))
			} else {
				fmt.Fprintf(command.OutOrStdout(), "Shard %s is created.\n", log.Name)
			}
		}
		return errs
	})
}

func addUnusedKeyFlag(command *cobra.Command) (isConfirmed func(*ct.Log) bool) {
	names := command.Flags().StringSlice("confirm", nil, "this `shard` has never existed in the cluster, although the operator directory cannot show that")
	return func(log *ct.Log) bool { return slices.Contains(*names, string(log.Name)) }
}

func newShardListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the shards with their states, ranges and log IDs", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return runAsOperator(command, func(command *cobra.Command, connection *operator.Connection, _ []string) error {
		return printTextOrJSON(command, connection.ListShards(command.Context()), *isJSON)
	})
}

func newShardMoveCommand() *cobra.Command {
	return runAsOperator(&cobra.Command{
		Use:   "move SHARD NODE",
		Short: "Make a node the shard's sequencer, until the next failover",
		Args:  cobra.ExactArgs(2),
	}, func(command *cobra.Command, connection *operator.Connection, arguments []string) error {
		log, err := connection.FindLog(ct.ShardName(arguments[0]))
		if err != nil {
			return err
		}
		if err := connection.MoveShard(command.Context(), command.ErrOrStderr(), log, topology.NodeName(arguments[1])); err != nil {
			return fmt.Errorf("move shard %s: %w", log.Name, err)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Node %s is the sequencer of shard %s.\n", arguments[1], log.Name)
		return err
	})
}

func newShardSuspendCommand() *cobra.Command {
	return runSuspension(&cobra.Command{
		Use:   "suspend SHARD...",
		Short: "Refuse new entries with status 503, until \"tilelog shard resume\"",
		Long: `Refuse new entries with status 503, until "tilelog shard resume". Reads continue, and
logged certificates still get their receipts. The suspension outlasts restarts.`,
	}, true, "Shard %s is suspended with %d entries.\n")
}

func newShardResumeCommand() *cobra.Command {
	return runSuspension(&cobra.Command{Use: "resume SHARD...", Short: "Accept new entries again"}, false, "Shard %s accepts submissions, and has %d entries.\n")
}

func runSuspension(command *cobra.Command, isSuspended bool, resultFormat string) *cobra.Command {
	command.Args = cobra.MinimumNArgs(1)
	return runAsOperator(command, func(command *cobra.Command, connection *operator.Connection, arguments []string) error {
		logs, errs := findLogs(connection, arguments)
		for _, log := range logs {
			if checkpoint, err := connection.SuspendShard(command.Context(), command.ErrOrStderr(), log, isSuspended); err != nil {
				errs = errors.Join(errs, fmt.Errorf("%s shard %s: %w", command.Name(), log.Name, err))
			} else {
				fmt.Fprintf(command.OutOrStdout(), resultFormat, log.Name, checkpoint.Size)
			}
		}
		return errs
	})
}

// requireConfirmation makes an irreversible command on one shard need that shard's name twice.
func requireConfirmation(command *cobra.Command, consequence string) *cobra.Command {
	confirmed := command.Flags().String("confirm", "", "the shard's `name` again")
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error {
		if *confirmed != arguments[0] {
			return fmt.Errorf("this cannot be undone: %s; add --confirm %q", consequence, arguments[0])
		}
		return nil
	})
	return command
}

func newShardFreezeCommand() *cobra.Command {
	command := requireConfirmation(&cobra.Command{
		Use:   "freeze SHARD --confirm SHARD",
		Short: "Make a shard permanently read-only, and print its final checkpoint",
	}, "the shard will never accept another entry")
	return runAsOperator(command, func(command *cobra.Command, connection *operator.Connection, arguments []string) error {
		log, err := connection.FindLog(ct.ShardName(arguments[0]))
		if err != nil {
			return err
		}
		checkpoint, err := connection.FreezeShard(command.Context(), command.ErrOrStderr(), log)
		if err != nil {
			return fmt.Errorf("freeze shard %s: %w", log.Name, err)
		}
		fmt.Fprintf(command.ErrOrStderr(), "Shard %s is frozen with %d entries.\n", log.Name, checkpoint.Size)
		_, err = command.OutOrStdout().Write(checkpoint.Note)
		return err
	})
}

func newShardRetireCommand() *cobra.Command {
	command := requireConfirmation(&cobra.Command{
		Use:   "retire SHARD --confirm SHARD",
		Short: "Free a frozen shard's storage, and keep a tombstone for its log ID",
		Long: `Retire a frozen shard. The first run records the tombstone. Then set "retired: true"
in the cluster file and run "tilelog apply". The second run deletes the shard's storage.`,
	}, "every entry of the shard will be deleted")
	isMirrorAbandoned := command.Flags().Bool("without-mirror", false, "do not verify the mirror, and retire the shard even if that mirror was removed or lacks entries")
	return runAsOperator(command, func(command *cobra.Command, connection *operator.Connection, arguments []string) error {
		outcome, err := advanceRetirement(command, connection, ct.ShardName(arguments[0]), *isMirrorAbandoned)
		if err != nil {
			return fmt.Errorf("retire shard %s: %w", arguments[0], err)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Shard %s %s.\n", arguments[0], outcome)
		return err
	})
}

func advanceRetirement(command *cobra.Command, connection *operator.Connection, name ct.ShardName, isMirrorAbandoned bool) (outcome string, _ error) {
	for _, log := range connection.RetiredLogs {
		if log.Name == name {
			return "is deleted from every node", connection.DeleteShard(command.Context(), command.ErrOrStderr(), log, isMirrorAbandoned)
		}
	}
	log, err := connection.FindLog(name)
	if err != nil {
		return "", err
	}
	retirement, err := connection.RetireShard(command.Context(), command.ErrOrStderr(), log, isMirrorAbandoned)
	if err != nil {
		return "", err
	}
	// The operator directory may be read-only.
	if err := retirement.Save(filepath.Join(getOperatorDirectory(command), config.RetirementFile(name))); err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "`tilelog apply` will need `--confirm %s`: %v\n", name, err)
	}
	return "is retired. To free its storage, add `retired: true` to it in the cluster file,\n" +
		"run `tilelog apply`, and repeat this command", nil
}

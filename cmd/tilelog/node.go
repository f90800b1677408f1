package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/operator"
)

func newNodeCommand() *cobra.Command {
	return newCommandGroup("node", "Add, drain and remove nodes",
		newNodeProcedure((*operator.Connection).AddNode, "is in service", &cobra.Command{
			Use:   "add NAME",
			Short: "Put a new or drained node into service",
			Long: `Put a new or drained node into service. List a new node in the cluster file, and
run "tilelog apply". This command waits until the node has joined, checks its
configuration, and waits for full redundancy.`,
		}),
		newNodeProcedure((*operator.Connection).DrainNode, "is drained and can be stopped", &cobra.Command{
			Use:   "drain NAME",
			Short: "Move a running node's shards and data to the other nodes",
			Long: `Move a running node's shards and data to the other nodes. It is refused unless
they can take over all of its roles. The drain continues if this command is
interrupted; "tilelog node add" reverses it.`,
		}),
		newNodeProcedure((*operator.Connection).RemoveNode, "is removed. Delete it from the cluster file and run `tilelog apply`", &cobra.Command{
			Use:   "remove NAME",
			Short: "Drop a stopped or dead node from the cluster",
			Long: `Drop a stopped or dead node from the cluster. It is refused if the lock or a write
set has no majority without the node, or if it has the last copy of a segment.`,
		}),
		newNodeWaitCommand(),
	)
}

func newNodeWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait NAME",
		Short: "Wait until a node is ready, or only until it is serving",
		Long: `Wait until a node is ready: it serves, has every shard, and has read and verified
its whole disk since it started. Only then may the next node be restored or replaced.`,
	}
	isServingEnough := command.Flags().Bool("serving", false, "wait only until the node serves, which suffices between restarts and upgrades")
	return configureNodeProcedure(command, func(ctx context.Context, connection *operator.Connection, progress io.Writer, name topology.NodeName) (string, error) {
		if *isServingEnough {
			return "is serving", connection.WaitUntilServing(ctx, progress, name)
		}
		return "is ready", connection.WaitUntilReady(ctx, progress, name)
	})
}

func newNodeProcedure(run func(*operator.Connection, context.Context, io.Writer, topology.NodeName) error, outcome string, command *cobra.Command) *cobra.Command {
	return configureNodeProcedure(command, func(ctx context.Context, connection *operator.Connection, progress io.Writer, name topology.NodeName) (string, error) {
		return outcome, run(connection, ctx, progress, name)
	})
}

func configureNodeProcedure(command *cobra.Command, run func(context.Context, *operator.Connection, io.Writer, topology.NodeName) (outcome string, _ error)) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	timeout := command.Flags().Duration("timeout", 0, "stop waiting after this `duration` (default: no limit)")
	return runAsOperator(command, func(command *cobra.Command, connection *operator.Connection, arguments []string) error {
		ctx := command.Context()
		if *timeout != 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		outcome, err := run(ctx, connection, command.ErrOrStderr(), topology.NodeName(arguments[0]))
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Node %s %s.\n", arguments[0], outcome)
		return err
	})
}

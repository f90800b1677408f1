package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
)

const operatorVariable = "TILELOG_OPERATOR"

// runAsOperator gives command the --operator flag, and makes it call run with a
// connection to that cluster. It returns command.
func runAsOperator(command *cobra.Command, run func(command *cobra.Command, connection *operator.Connection, arguments []string) error) *cobra.Command {
	return runWithOperatorDirectory(command, func(directory string, arguments []string) error {
		connection, err := operator.Connect(command.Context(), directory)
		if err != nil {
			return err
		}
		defer connection.Close()
		return run(command, connection, arguments)
	})
}

// runWithOperatorDirectory is runAsOperator for a command that connects by itself.
func runWithOperatorDirectory(command *cobra.Command, run func(directory string, arguments []string) error) *cobra.Command {
	command.Flags().String("operator", "", "operator `directory` that init or dev wrote (default $"+operatorVariable+")")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		directory := getOperatorDirectory(command)
		if directory == "" {
			return errors.New("--operator or " + operatorVariable + " is required")
		}
		return run(directory, arguments)
	}
	return command
}

// getOperatorDirectory needs a command from runAsOperator.
func getOperatorDirectory(command *cobra.Command) string {
	return cmp.Or(command.Flag("operator").Value.String(), os.Getenv(operatorVariable))
}

// newCommandGroup returns a command that only holds subcommands, and refuses an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	group.AddCommand(subcommands...)
	return group
}

// findLogs resolves shard names before any of them is acted on.
func findLogs(connection *operator.Connection, names []string) (logs []*ct.Log, _ error) {
	for _, name := range names {
		log, err := connection.FindLog(ct.ShardName(name))
		if err != nil {
			return nil, err
		}
		logs = append(logs, log)
	}
	return logs, nil
}

func printTextOrJSON(command *cobra.Command, value fmt.Stringer, isJSON bool) error {
	if !isJSON {
		_, err := fmt.Fprintln(command.OutOrStdout(), value)
		return err
	}
	return writeIndentedJSON(command.OutOrStdout(), value)
}

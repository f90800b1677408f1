package main

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/operator"
)

const operatorVariable = "TILELOG_OPERATOR"

// runAsOperator gives command the --operator flag, and makes it call run with a
// connection to that cluster. It returns command.
func runAsOperator(command *cobra.Command, run func(command *cobra.Command, connection *operator.Connection, arguments []string) error) *cobra.Command {
	flag := command.Flags().String("operator", "", "operator `directory` that init or dev wrote (default $"+operatorVariable+")")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		directory := cmp.Or(*flag, os.Getenv(operatorVariable))
		if directory == "" {
			return errors.New("--operator or " + operatorVariable + " is required")
		}
		connection, err := operator.Connect(command.Context(), directory)
		if err != nil {
			return err
		}
		defer connection.Close()
		return run(command, connection, arguments)
	}
	return command
}

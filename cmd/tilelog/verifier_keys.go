package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/config"
)

func newVerifierKeysCommand() *cobra.Command {
	var configFile string
	command := &cobra.Command{
		Use:   "verifier-keys --config FILE",
		Short: "Print each shard's public key in the form that witnesses register",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			node, err := config.Load(configFile)
			if err != nil {
				return err
			}
			keys, err := node.LoadKeys()
			if err != nil {
				return err
			}
			for _, log := range keys.Logs {
				key, err := log.FormatVerifierKey()
				if err != nil {
					return err
				}
				fmt.Fprintln(command.OutOrStdout(), key)
			}
			return nil
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "any node's configuration `file`")
	_ = command.MarkFlagRequired("config")
	return command
}

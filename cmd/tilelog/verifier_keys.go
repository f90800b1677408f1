package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/evidence/witness"
	"navarretrust.example/tilelog/internal/format/ct"
)

func newVerifierKeysCommand() *cobra.Command {
	var configFile string
	var isMLDSA bool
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
			if isMLDSA {
				return printMLDSAKeys(command.OutOrStdout(), keys.Signers)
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
	command.Flags().BoolVar(&isMLDSA, "ml-dsa", false, "print the ML-DSA-44 keys, for witnesses that accept no RFC 6962 key")
	_ = command.MarkFlagRequired("config")
	return command
}

func printMLDSAKeys(output io.Writer, signers []*ct.Signer) error {
	if len(signers) == 0 {
		return errors.New("--ml-dsa needs the private log keys; use the configuration of a sequencer node")
	}
	for _, signer := range signers {
		logSigner, err := witness.NewLogSigner(signer)
		if err != nil {
			return err
		}
		fmt.Fprintln(output, logSigner.VerifierKey)
	}
	return nil
}

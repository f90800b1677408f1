package main

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/client"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/names"
	"navarretrust.example/tilelog/internal/frontend/roots"
)

func addCatalogFlags(command *cobra.Command) *client.CatalogSource {
	source := new(client.CatalogSource)
	command.Flags().StringVar(&source.Location, "logs", "", "URL or `file` of an operator list, a browser's log list or a log.v3.json, whose keys are trusted (default the list at --url)")
	command.Flags().StringArrayVar(&source.NodeURLs, "url", nil, "`URL` of a tilelog node or load balancer, without a shard name; replaces the addresses in --logs")
	command.MarkFlagsOneRequired("logs", "url")
	return source
}

func writeIndentedJSON[Value any](output io.Writer, value Value) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

type submitResult struct {
	Origin    string         `json:"origin"`
	LeafIndex ct.LeafIndex   `json:"leaf_index"`
	Receipt   client.Receipt `json:"sct"`
	// Checkpoint is set once inclusion is verified.
	Checkpoint string `json:"checkpoint,omitempty"`
}

func newSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit CHAIN.pem",
		Short: "Log a certificate or precertificate, and verify its SCT and inclusion",
		Args:  cobra.ExactArgs(1),
	}
	logs := addCatalogFlags(command)
	shard := command.Flags().String("shard", "", "shard `name` or origin (default the first that accepts the certificate's NotAfter)")
	timeout := command.Flags().Duration("timeout", 70*time.Second, "time limit for the SCT and its inclusion")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		chain, err := roots.ReadChainFile(arguments[0])
		if err != nil {
			return err
		}
		submission, err := client.NewSubmission(chain)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		log, err := logs.FindLog(ctx, func(catalog client.Catalog) (client.Log, error) {
			if *shard != "" {
				return catalog.FindByName(*shard)
			}
			log, err := catalog.FindByNotAfter(submission.NotAfter)
			if err != nil && submission.IsCA {
				err = fmt.Errorf("%w; the first certificate is a CA, so check that the chain starts with its leaf", err)
			}
			return log, err
		})
		if err != nil {
			return err
		}
		receipt, leaf, err := log.Submit(ctx, submission)
		if err != nil {
			return err
		}
		// The SCT is printed in any case: without inclusion it is the proof against the log.
		result := submitResult{Origin: log.Origin, LeafIndex: leaf.Index(), Receipt: receipt}
		checkpoint, err := log.WaitForInclusion(ctx, leaf)
		if err != nil {
			err = fmt.Errorf("the SCT is valid, but its inclusion is not verified: %w", err)
		} else {
			result.Checkpoint = string(checkpoint.Note)
		}
		return errors.Join(err, writeIndentedJSON(command.OutOrStdout(), result))
	}
	return command
}

type entryResult struct {
	Origin           string          `json:"origin"`
	LeafIndex        ct.LeafIndex    `json:"leaf_index"`
	Timestamp        ct.Timestamp    `json:"timestamp"`
	IsPrecertificate bool            `json:"is_precertificate"`
	Names            json.RawMessage `json:"names,omitempty"`
	Chain            []string        `json:"chain"`
	Checkpoint       string          `json:"checkpoint"`
}

func newGetEntryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get-entry SHARD INDEX",
		Short: "Print an entry after verifying its inclusion",
		Args:  cobra.ExactArgs(2),
	}
	logs := addCatalogFlags(command)
	printPEM := command.Flags().Bool("pem", false, "print only the chain, as PEM")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		index, err := strconv.ParseUint(arguments[1], 10, 40)
		if err != nil {
			return fmt.Errorf("INDEX is %q, expected an integer from 0 to 2^40-1", arguments[1])
		}
		const catalogTimeout = 30 * time.Second
		ctx, cancel := context.WithTimeout(command.Context(), catalogTimeout)
		defer cancel()
		log, err := logs.FindLog(ctx, func(catalog client.Catalog) (client.Log, error) { return catalog.FindByName(arguments[0]) })
		if err != nil {
			return err
		}
		entry, err := log.ReadEntry(command.Context(), ct.LeafIndex(index))
		if err != nil {
			return err
		}
		result := entryResult{
			Origin: log.Origin, LeafIndex: entry.Leaf.Index(), Timestamp: entry.Leaf.Timestamp(),
			IsPrecertificate: entry.Leaf.Entry().IsPrecertificate, Checkpoint: string(entry.Checkpoint.Note),
		}
		for _, der := range entry.Chain {
			result.Chain = append(result.Chain, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})))
		}
		if *printPEM {
			_, err := io.WriteString(command.OutOrStdout(), strings.Join(result.Chain, ""))
			return err
		}
		if result.Names, err = names.BuildTile(entry.Leaf.Bytes()); err != nil {
			return err
		}
		return writeIndentedJSON(command.OutOrStdout(), result)
	}
	return command
}

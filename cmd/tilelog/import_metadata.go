package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/operator/importer"
)

func newImportDescribeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "describe SHARD SOURCE",
		Short: "Print the cluster file entry that keeps a log's URLs, range and tls_only",
		Args:  cobra.ExactArgs(2),
	}
	openSource := addSourceFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source, err := openSource(arguments[1])
		if err != nil {
			return err
		}
		settings, err := importer.ReadSourceSettings(command.Context(), source)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "  - name: %q\n    imported: true\n    private_key_file: %q\n    %s\n",
			arguments[0], arguments[0]+".key.pem", strings.Join(settings, "\n    "))
		return err
	}
	return command
}

// addPublicCheckFlags returns a function that checks what the log's clients will see after a cutover.
func addPublicCheckFlags(command *cobra.Command) func(context.Context, *importer.Importer, importer.Cutover) error {
	balancerURL := command.Flags().String("load-balancer", "", "first request the shard's public URLs from the load balancer at this `URL`")
	hasExternalMonitoring := command.Flags().Bool("external-monitoring", false, "with --load-balancer: a CDN or a bucket will serve the monitoring URL")
	allowsChange := command.Flags().Bool("allow-metadata-change", false, "accept URLs, a range or a tls_only that differ from the source's log.v3.json")
	return func(ctx context.Context, migration *importer.Importer, cutover importer.Cutover) error {
		err := migration.CheckNodeSettings(ctx)
		if err == nil && !*allowsChange {
			err = migration.CheckMetadata(ctx, cutover.IsFrozen)
		}
		if err == nil && *balancerURL != "" {
			err = migration.CheckPublicURLs(ctx, *balancerURL, !*hasExternalMonitoring)
		}
		if err != nil {
			return fmt.Errorf("%w\nThis run has not fenced the source", err)
		}
		return nil
	}
}

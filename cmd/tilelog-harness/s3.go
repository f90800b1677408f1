package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"navarretrust.example/tilelog/internal/testkit/harness/s3"
	"navarretrust.example/tilelog/internal/testkit/throughput"
)

func addConditionFlags(flags *pflag.FlagSet, conditions *s3.Conditions) {
	flags.DurationVar(&conditions.MedianLatency, "mirror-latency", s3.RemoteService.MedianLatency, "median latency of the S3 service")
	flags.DurationVar(&conditions.P99Latency, "mirror-p99", s3.RemoteService.P99Latency, "99th percentile of that latency")
	flags.BoolVar(&conditions.LimitsWrites, "mirror-write-limit", false, "the S3 service answers 429 to more than one write per key and second")
}

func addMirrorFlags(flags *pflag.FlagSet, mirror *throughput.Mirror) {
	flags.StringVar(&mirror.Mode, "mirror", "none", "`mode` of a mirror on an in-memory S3 server: none, asynchronous, synchronous, or default for a release without modes")
	addConditionFlags(flags, &mirror.Conditions)
}

func newS3Command() *cobra.Command {
	command := &cobra.Command{
		Use: "s3 ADDRESS", Args: cobra.ExactArgs(1),
		Short: "Serve S3 from memory, without authentication and with the latency of a remote service",
	}
	command.Long = command.Short + ".\nGET " + s3.CountsPath + " returns the number of requests by method and object."
	var conditions s3.Conditions
	addConditionFlags(command.Flags(), &conditions)
	upstreamURL := command.Flags().String("upstream", "", "`URL` of an S3 server that receives the requests instead")
	maxDataTileMiB := command.Flags().Int("data-tile-memory", s3.DefaultMaxDataTileBytes>>20, "`MiB` of data tiles beyond which the oldest lose their content (0: none does)")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		var upstream http.Handler = &s3.MemoryServer{MaxDataTileBytes: *maxDataTileMiB << 20}
		if *upstreamURL != "" {
			if upstream, err = s3.NewForwarder(*upstreamURL); err != nil {
				return err
			}
		}
		proxy := s3.NewProxy(upstream, conditions)
		server := &http.Server{Addr: arguments[0], Handler: proxy}
		context.AfterFunc(command.Context(), func() { _ = server.Close() })
		if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		_, err = fmt.Fprint(command.OutOrStdout(), proxy.GetCounts())
		return err
	}
	return command
}

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

func newSyntheticLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "synthetic-log",
		Short: "Generate a log of any size as a source for `tilelog import`",
		Long:  "Generate a log of any size as a source for `tilelog import`. Equal flags give the same log.\nUse a test key: this signs a tree with it.",
	}
	options, flags := new(synthetic.Options), command.PersistentFlags()
	keyFile := flags.String("key", "", "PEM `file` with the log's private key")
	origin := flags.String("origin", "", "the log's origin")
	caDirectory := flags.String("ca", "", "test CA `directory`")
	flags.Uint64Var((*uint64)(&options.Size), "entries", 1_000_000, "tree size")
	flags.Uint64Var(&options.CertificateInterval, "certificate-interval", 4096, "one entry in this many is a real certificate, and the others have 8 bytes")
	flags.BoolVar(&options.IsRealSize, "real-size", false, "give the other entries the size and the compressibility of RSA certificates")
	flags.StringVar(&options.RootsFile, "roots-file", "", "`file` that caches the segment roots, so that only the first start hashes the log")
	flags.TimeVar(&options.NotAfter, "not-after", time.Time{}, []string{time.DateOnly}, "expiry `date` of the certificates, within the shard's range")
	for _, name := range []string{"key", "origin", "ca", "not-after"} {
		cobra.CheckErr(command.MarkPersistentFlagRequired(name))
	}
	command.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := command.ValidateRequiredFlags(); err != nil {
			return err
		}
		if options.Size < 1 || options.Size >= ct.MaxTreeSize || options.CertificateInterval < 1 {
			return errors.New("--entries and --certificate-interval must be positive, and --entries below 2^40")
		}
		key, err := config.ReadPrivateKey(*keyFile)
		if err != nil {
			return err
		}
		if options.Signer, err = ct.NewSigner("synthetic", *origin, key); err == nil {
			options.CA, err = testca.Open(*caDirectory)
		}
		return err
	}
	command.AddCommand(newSyntheticServeCommand(options), newSyntheticResubmitCommand(options), &cobra.Command{
		Use:   "write DIRECTORY",
		Short: "Store the log as files",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			log, err := synthetic.New(command.Context(), *options)
			if err != nil {
				return err
			}
			return log.WriteDirectory(command.Context(), arguments[0])
		},
	})
	return command
}

func newSyntheticServeCommand(options *synthetic.Options) *cobra.Command {
	return &cobra.Command{
		Use:   "serve HOST:PORT",
		Short: "Hash the log once, then serve its tiles on demand",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			start := time.Now()
			log, err := synthetic.New(command.Context(), *options)
			if err != nil {
				return err
			}
			listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", arguments[0])
			if err != nil {
				return err
			}
			command.Printf("serving %d entries at http://%s after %v\n", log.Size, listener.Addr(), time.Since(start).Round(time.Millisecond))
			server := &http.Server{Handler: log, ReadHeaderTimeout: 10 * time.Second}
			context.AfterFunc(command.Context(), func() { _ = server.Close() })
			if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
}

func newSyntheticResubmitCommand(options *synthetic.Options) *cobra.Command {
	command := &cobra.Command{
		Use:   "resubmit SUBMISSION_URL...",
		Short: "Resubmit random certificates of the imported log, verify their indexes, and report the latency",
		Args:  cobra.MinimumNArgs(1),
	}
	sampleCount := command.Flags().Int("samples", 2000, "number of distinct certificates")
	connectionCount := command.Flags().Int("connections", 8, "concurrent submissions")
	command.RunE = func(command *cobra.Command, prefixes []string) error {
		if *sampleCount < 1 || *connectionCount < 1 {
			return errors.New("--samples and --connections must be positive")
		}
		order := rand.Perm(int((uint64(options.Size)-1)/options.CertificateInterval + 1))
		latencies := make([]time.Duration, min(*sampleCount, len(order)))
		client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: *connectionCount}}
		err := parallel.VisitRange(command.Context(), *connectionCount, 0, uint64(len(latencies)), func(ctx context.Context, i uint64) (err error) {
			ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			latencies[i], err = options.Resubmit(ctx, client, prefixes[int(i)%len(prefixes)], ct.LeafIndex(uint64(order[i])*options.CertificateInterval))
			return err
		})
		if err != nil {
			return err
		}
		slices.Sort(latencies)
		count := len(latencies)
		fmt.Fprintf(command.OutOrStdout(), "%d certificates returned their original index: p50 %v, p99 %v, maximum %v\n",
			count, latencies[count/2], latencies[count*99/100], latencies[count-1])
		return nil
	}
	return command
}

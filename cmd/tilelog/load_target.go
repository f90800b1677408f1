package main

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/format/pemfile"
	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/targetfile"
)

// loadTargetFlags describes either a cluster file or one log.
type loadTargetFlags struct {
	clusterFile, caDirectory, publicKeyFile, tlsRootsFile string
	submissionPrefixes, monitoringPrefixes                []string
	log                                                   history.Log
}

func (target *loadTargetFlags) addFlags(command *cobra.Command) {
	flags, layouts := command.Flags(), []string{time.RFC3339, time.DateOnly}
	flags.StringVar(&target.clusterFile, "cluster", "", "cluster.json `file` that lists the nodes, shards and test CA")
	flags.StringSliceVar(&target.submissionPrefixes, "submission-prefix", nil, "submission `URL` of one log; repeat it for each endpoint")
	flags.StringSliceVar(&target.monitoringPrefixes, "monitoring-prefix", nil, "monitoring `URL`, once or for each endpoint (default the submission prefixes)")
	flags.StringVar(&target.publicKeyFile, "public-key", "", "PEM `file` with the log's public key")
	flags.StringVar(&target.log.Origin, "origin", "", "expected first line of the log's checkpoints (default that of the final checkpoint)")
	flags.TimeVar(&target.log.NotAfterStart, "not-after-start", time.Time{}, layouts, "inclusive start of the log's NotAfter range (date or RFC 3339)")
	flags.TimeVar(&target.log.NotAfterLimit, "not-after-limit", time.Time{}, layouts, "exclusive end of the log's NotAfter range")
	flags.StringVar(&target.caDirectory, "ca", "", "test CA `directory` (default that of the cluster file)")
	flags.StringVar(&target.tlsRootsFile, "tls-roots", "", tlsRootsUsage)
	command.MarkFlagsOneRequired("cluster", "not-after-start")
	command.MarkFlagsRequiredTogether("not-after-start", "not-after-limit")
	command.MarkFlagsRequiredTogether("submission-prefix", "public-key")
	for _, name := range []string{"submission-prefix", "monitoring-prefix", "origin", "not-after-start"} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
}

func (target *loadTargetFlags) applyTo(options *load.Options) (err error) {
	if target.clusterFile != "" {
		options.Target, err = targetfile.ReadCluster(target.clusterFile)
	} else {
		options.Target, err = target.describeLog()
	}
	if err != nil {
		return err
	}
	options.Target.CADirectory = cmp.Or(target.caDirectory, options.Target.CADirectory)
	options.TLS, err = readLoadTLSConfig(target.tlsRootsFile)
	return err
}

func (target *loadTargetFlags) describeLog() (_ load.Target, err error) {
	log, monitoring := target.log, target.monitoringPrefixes
	log.Name = cmp.Or(log.Origin, "log")
	if len(monitoring) == 0 {
		monitoring = target.submissionPrefixes
	}
	if len(monitoring) != 1 && len(monitoring) != len(target.submissionPrefixes) {
		return load.Target{}, fmt.Errorf("--monitoring-prefix has %d values, expected 1 or one per --submission-prefix", len(monitoring))
	}
	for i, prefix := range target.submissionPrefixes {
		log.Endpoints = append(log.Endpoints, history.Endpoint{Name: prefix, SubmissionPrefix: prefix, MonitoringPrefix: monitoring[i%len(monitoring)]})
	}
	if target.publicKeyFile != "" {
		log.PublicKey, err = targetfile.ReadPublicKey(target.publicKeyFile)
	}
	return load.Target{Logs: []history.Log{log}}, err
}

const tlsRootsUsage = "PEM `file` with the roots that https endpoints must chain to (default the system's)"

func readLoadTLSConfig(rootsFile string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if rootsFile == "" {
		return config, nil
	}
	content, err := os.ReadFile(rootsFile)
	if err != nil {
		return nil, err
	}
	if config.RootCAs, err = pemfile.ParsePool(content); err != nil {
		return nil, fmt.Errorf("%s: %w", rootsFile, err)
	}
	return config, nil
}

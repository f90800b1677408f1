package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
)

func TestOperatorProceduresUnderLoadWithSealedSegments(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeCount: 4, SkipCreation: true})
	require.NoError(t, cluster.ImportSyntheticLogs(t.Context(), 2))
	options := scenario.Options{Load: harness.NewLoadOptions(backgroundRate), MaxWriteGap: harness.RecoveryTimeout, VerifiesStorage: true, Progress: t.Output()}
	for _, fault := range []scenario.Fault{
		{Kind: scenario.MoveShard, Target: scenario.TargetSequencer}, {Kind: scenario.Drain, Target: 3},
		{Kind: scenario.Recover, Target: scenario.TargetSequencer}, {Kind: scenario.RollingRestore},
	} {
		options.Rounds = append(options.Rounds, scenario.Round{Faults: []scenario.Fault{fault}})
	}
	_, err := scenario.Run(t.Context(), cluster.Cluster, options)
	require.NoError(t, err)
}

func TestOperatorCommandsBesideSecondFault(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeCount: 5})
	cluster.runRounds([]scenario.Round{
		{Faults: []scenario.Fault{{Kind: scenario.Kill, Target: scenario.TargetSequencer}, {Kind: scenario.MoveShard}}},
		{Faults: []scenario.Fault{{Kind: scenario.BlockRestore, Target: scenario.TargetSequencer}, {Kind: scenario.Recover}}},
	}, backgroundRate, harness.RecoveryTimeout)
}

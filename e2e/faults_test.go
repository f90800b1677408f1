package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
)

func (cluster fixture) runRounds(rounds []scenario.Round, rate float64, maxWriteGap time.Duration) {
	report, err := scenario.Run(cluster.t.Context(), cluster.Cluster, scenario.Options{
		Rounds: rounds, Load: harness.NewLoadOptions(rate), MaxWriteGap: maxWriteGap, Progress: cluster.t.Output(),
	})
	require.NoError(cluster.t, err)
	cluster.t.Log(report)
}

func TestFailoverUnderLoad(t *testing.T) {
	cluster, _ := startSerialDev(t, "--shards", "1")
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.runRounds(scenario.PlanFailovers(3, 18*time.Second, scenario.Kill, scenario.Pause), 300, scenario.MaxFailoverGap)
}

func TestRollingRestartUnderLoad(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{ShardCount: 3})
	cluster.runRounds(scenario.PlanRollingRestarts(3, 1), backgroundRate, scenario.MaxFailoverGap)
}

func TestFaultOnSequencer(t *testing.T) {
	t.Parallel()
	for _, kind := range scenario.ListKinds() {
		t.Run(string(kind), func(t *testing.T) {
			cluster := startIdleCluster(t, harness.Options{NodeProgram: harness.FaultNode})
			round := scenario.Round{Faults: []scenario.Fault{{Kind: kind, Target: scenario.TargetSequencer}}, Hold: 1500 * time.Millisecond}
			cluster.runRounds([]scenario.Round{round}, backgroundRate, harness.RecoveryTimeout)
		})
	}
}

func TestRandomFaultsOnFiveNodes(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeProgram: harness.FaultNode, NodeCount: 5, ShardCount: 2})
	rounds, err := scenario.PlanRandomFaults(1, 5, 12, scenario.ListKinds())
	require.NoError(t, err)
	cluster.runRounds(rounds, backgroundRate, harness.RecoveryTimeout)
}

func TestDiskFaultDuringRecovery(t *testing.T) {
	t.Parallel()
	for _, fault := range []inject.DiskFault{inject.NoSpace, inject.IOError, inject.FailedSync, inject.TornWrite} {
		t.Run(string(fault), func(t *testing.T) {
			cluster := startCluster(t, harness.Options{NodeProgram: harness.FaultNode})
			faulty, second, third := cluster.findRoles()
			cluster.killNodes(faulty)
			require.NoError(t, disk.Wipe(faulty.DataDirectory))
			// The partition keeps the node in recovery until the fault is in effect.
			cluster.IsolateNodes(faulty)
			cluster.startNodes(faulty)
			cluster.submitRefusedChains(1, faulty)
			require.NoError(t, faulty.SetFaults(inject.Faults{Disk: fault}))
			cluster.HealNetwork()

			for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				if status, err := faulty.ReadStatus(t.Context()); err == nil {
					require.NotEqual(t, "ready", status.GetState(faulty))
				}
			}
			cluster.waitForWrites(second, third)
			require.NoError(t, faulty.SetFaults(inject.Faults{}))
			cluster.requireRecovery()
		})
	}
}

func TestSequencerWithWrongClockHandsOver(t *testing.T) {
	cluster := startCluster(t, harness.Options{NodeProgram: harness.FaultNode})
	faulty, second, third := cluster.findRoles()
	require.NoError(t, faulty.SetFaults(inject.Faults{ClockOffset: time.Hour}))
	cluster.waitUntil(func() error {
		sequencer, err := harness.FindSequencer(t.Context(), cluster.Nodes...)
		if sequencer == faulty {
			return fmt.Errorf("%s is still the sequencer", faulty)
		}
		return err
	})
	cluster.waitForWrites(second, third)
	cluster.verifyHistory()
}

func TestRestartWithWrongClock(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]time.Duration{"ahead": scenario.Year, "behind": -scenario.Year} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{NodeProgram: harness.FaultNode})
			faulty, second, third := cluster.findRoles()
			cluster.killNodes(cluster.Nodes...)
			require.NoError(t, faulty.SetFaults(inject.Faults{ClockOffset: offset}))
			cluster.startNodes(cluster.Nodes...)
			cluster.waitForWrites(second, third)
			cluster.waitForCommits(second)
			require.NoError(t, faulty.SetFaults(inject.Faults{}))
			cluster.requireRecovery()
		})
	}
}

package manual

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// waitForApplyRefusal repeats apply, because a node or the lock may miss one request.
// flags must include --dry-run.
func (s *site) waitForApplyRefusal(flags, expected string) {
	s.t.Helper()
	s.waitUntil(func() error {
		if output, err := s.tryScript(applyCommand + " " + flags); err == nil || !strings.Contains(output, expected) {
			return fmt.Errorf("apply %s is not refused with %q", flags, expected)
		}
		return nil
	})
}

func TestRotationKeepsTheOldAuthorityForASkippedRunningNode(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.runScript(applyCommand + " --rotate-ca prepare; touch ../hosts/n3/unreachable; tilelog init --rotate-ca switch cluster.yaml")
	s.requireRefusal(applyCommand+" --yes --rotate-ca finish --skip n3", "node n3 is skipped")
	s.runScript("test -d ca-previous; rm ../hosts/n3/unreachable; " + applyCommand + " --dry-run")
}

// See journal/bug-refused-ca-rotation-takes-step.md.
func TestSwitchThatIsRefusedForAStoppedNodeIsNotTaken(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.runScript(applyCommand + " --rotate-ca prepare")
	s.controlNodes("stop", "n3")
	s.waitUntil(func() error {
		if output, err := s.tryScript(applyCommand + " --yes --rotate-ca switch --skip n3"); err == nil || !strings.Contains(output, "could interrupt the log") {
			return errors.Join(errors.New("the restarts are not refused"), err)
		}
		return nil
	})
	require.NoDirExists(t, s.join("workstation", "ca-previous"))
}

func TestReturnOfARetiredShardRequiresAllowOutage(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	original := s.clusterFile
	s.runSection("Freeze a shard")
	s.runScript(s.readBlocks("Retire a shard", "sh")[0])
	s.replaceLine("name: 2027h1", s.readBlocks("Retire a shard", "yaml")[0])
	s.runScript(applyCommand)

	s.setClusterFile(original)
	s.waitForApplyRefusal("--dry-run --confirm 2027h1", "shard 2027h1 returns to service")
	s.runScript(applyCommand + " --confirm 2027h1 --allow-outage; for node in n1 n2 n3; do tilelog node wait $node; done")
}

func TestApplySupersedesTheRevisionOfTheSettingsInForce(t *testing.T) {
	s := newSite(t)
	s.runScript("echo 10 superseded > revisions")
	s.deployCluster()
	connection := testutil.Must(operator.Connect(t.Context(), s.join("workstation", "operator")))
	t.Cleanup(connection.Close)
	waitForSettings := func(matches func(protocol.Settings) bool) {
		s.waitUntil(func() error {
			record, err := connection.ReadLockRecord(t.Context(), testutil.Must(connection.FindLog("2027h2")))
			if !matches(record.Head.Settings) {
				return errors.Join(fmt.Errorf("the settings in force are %+v", record.Head.Settings), err)
			}
			return nil
		})
	}
	waitForSettings(func(settings protocol.Settings) bool { return settings.Revision == 11 })

	// The history is that of an earlier backup, and the bundles are copied without apply.
	s.replaceLine("name: 2027h2", "  - {name: 2027h2, freeze_at: 2090-01-01}\n")
	s.runScript("echo 1 superseded > revisions; tilelog init cluster.yaml; for node in n1 n2 n3; do cp -a nodes/$node/. ../hosts/$node/etc; done")
	s.waitForApplyRefusal("--dry-run", "add --replace-revision 11")
	// See journal/bug-dry-run-records-replaced-revision.md.
	s.waitUntil(func() error {
		if output, err := s.tryScript(applyCommand + " --dry-run --replace-revision 11"); err != nil || !strings.Contains(output, "To install") {
			return errors.Join(errors.New("the dry run lists no installation"), err)
		}
		return nil
	})
	require.NotContains(t, s.readFile(s.join("workstation", "revisions")), "11 superseded")
	s.waitForApplyRefusal("--dry-run", "add --replace-revision 11")
	s.waitUntil(func() error {
		output, err := s.tryScript(applyCommand + " --replace-revision 11")
		require.NoError(t, err)
		if !strings.Contains(output, "Installing revision 12") {
			return errors.New("apply has not installed revision 12")
		}
		return nil
	})
	waitForSettings(func(settings protocol.Settings) bool { return settings.Revision == 12 && settings.FreezeTime != 0 })
}

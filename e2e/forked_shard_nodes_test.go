package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// waitForOperatorOutput repeats a command that must not succeed, until its output contains expected.
func (cluster fixture) waitForOperatorOutput(expected string, arguments ...string) {
	cluster.waitUntil(func() error {
		output, err := cluster.runOperator(15*time.Second, arguments...)
		require.Error(cluster.t, err, output)
		if !strings.Contains(output+err.Error(), expected) {
			return fmt.Errorf("the output of %v lacks %q", arguments, expected)
		}
		return nil
	})
}

func TestNodeCommandsEndBesideAForkedShard(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{NodeCount: 4, ExternalEtcd: true})
	connection := testutil.Must(operator.Connect(t.Context(), cluster.GetBundles().OperatorDirectory()))
	t.Cleanup(connection.Close)
	log := connection.Logs[0]
	var members []string
	cluster.waitUntil(func() error {
		record, err := connection.ReadLockRecord(t.Context(), log)
		if record.ForkReason == "" {
			return errors.Join(errors.New("the lock holds no halt"), err, connection.Sequencer.Halt(t.Context(), log.Name, "a conflicting checkpoint"))
		}
		for _, member := range record.Head.Membership.Members() {
			members = append(members, string(member))
		}
		return nil
	})

	removed := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *harness.Node) bool { return node.Name == members[0] })]
	cluster.waitUntil(func() error {
		_, err := cluster.runOperator(harness.RecoveryTimeout, "node", "add", removed.Name)
		return err
	})
	cluster.waitForOperatorOutput("has forked, so its write set cannot change", "node", "drain", removed.Name)
	other := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *harness.Node) bool { return !slices.Contains(members, node.Name) })]
	cluster.waitForOperatorOutput("has forked, so its write set cannot change", "node", "drain", other.Name)
	cluster.killNodes(removed)
	cluster.waitForOperatorOutput("has forked, so its write set cannot change", "node", "remove", removed.Name)
}

package manual

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/operator/admin"
)

func TestKeysAreRestoredAndRotated(t *testing.T) {
	s := newSite(t)
	s.replaceLine("version: 1", "${0}operators: [on-call]\n")
	s.deployCluster()
	s.requireNoLoss("n1 n2 n3", func() {
		s.runSection("Back up the keys")
		s.runScript("mkdir ../restored; mv tilelog-backup.tar.gpg ../restored; rm -r ca log-keys nodes")
		s.workstation = s.join("restored")
		s.runSection("Restore the keys")

		s.runScript("cp ../hosts/n1/etc/certificate.pem old-certificate.pem")
		s.runSection("Rotate certificates")
		s.requireRefusal("cmp ../hosts/n1/etc/certificate.pem old-certificate.pem", "differ")
		s.runScript("tilelog node wait n1 --operator ../workstation/operator")
		s.requireRefusal("tilelog init --rotate-ca finish cluster.yaml", `the next step of the CA rotation is "prepare"`)
		s.runSection("Replace the cluster CA")
		// The old certificate is refused even by a client that trusts the new CA.
		s.requireRefusal("cp operator/cluster-ca.pem ../workstation/operator; tilelog status --operator ../workstation/operator", "No seed node answers")
	})
	s.requireRefusal("cp -r operator unauthorized; cp nodes/n1/{certificate,key}.pem unauthorized; tilelog node drain n2 --operator unauthorized", "has none of the roles [operator]")
	s.runScript("tilelog status --wait 1m --operator operators/on-call; tilelog shard freeze 2027h1 --confirm 2027h1 --operator operators/on-call")
	calls := s.runScript("grep -h 'operator call operator=on-call' ../hosts/*/log")
	require.Regexp(t, `^(.* serial=[0-9A-F]+ address=127.* request=.*2027h1.*freeze.*\n)+$`, calls)

	roots := s.readPath("n2", "/2027h2/ct/v1/get-roots")
	s.issuePublicCertificate("second-ca")
	s.runScript("cat " + pki.FilesIn(s.join("second-ca")).CertificateFile + " >> roots.pem")
	s.runSection("Add a root")
	s.waitUntil(func() error {
		if len(s.readPath("n2", "/2027h2/ct/v1/get-roots")) <= len(roots) {
			return errors.New("get-roots lacks the new root")
		}
		return nil
	})
}

func TestInstallationNeverReplacesALogKey(t *testing.T) {
	s := newSite(t)
	s.runSection("Describe the cluster")
	s.runScript("mkdir -p ../hosts/n1; cp -r nodes/n1 ../hosts/n1/etc; cp -r ../hosts/n1/etc expected; rm -r log-keys nodes operator")
	s.requireRefusal("tilelog init cluster.yaml", "restore it from the backup")
	// Without ca/, init has no evidence of the earlier run.
	s.runScript("rm -r ca; tilelog init cluster.yaml")
	s.requireRefusal(applyCommand, "log-keys/2027h1.key.pem")
	s.runScript("diff -r expected ../hosts/n1/etc")
}

func TestShardLifecycle(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	s.requireRefusal("tilelog shard create 2027h1", "already exists")
	s.requireRefusal("tilelog shard freeze 2027h1 --confirm 2027h2", "cannot be undone")
	retirement := s.readBlocks("Retire a shard", "sh")
	s.requireRefusal(retirement[0], "is not frozen")

	report := s.runUnderLoad("2027h1", []string{"n1", "n2"}, func() { s.runSection("Freeze a shard") })
	require.Contains(t, report.FirstError, "shard_frozen")
	require.Zero(t, s.submitChains("2027h1", "n3").Receipts)
	getTreeHead := func(checkpoint string) []string { return strings.Split(checkpoint, "\n")[:3] }
	require.Equal(t, getTreeHead(s.readFile(filepath.Join(s.workstation, "2027h1.final-checkpoint"))), getTreeHead(s.readPath("n3", "/2027h1/checkpoint")))

	s.requireNoLoss("n1 n2 n3", func() {
		s.runSection("Move a shard")
		require.Regexp(t, `2027h2 +active +\d+ +0 +n3 `, s.runScript("tilelog status --wait 1m"))

		s.replaceLine("name: 2027h2", "${0}"+s.readBlocks("Add a shard", "yaml")[0]+"  - {name: 2020h1, freeze_at: 2020-07-08T00:00:00Z}\n")
		s.requireRefusal("tilelog init cluster.yaml; tilelog shard create 2028h1", "lacks the shard")
		s.runSection("Add a shard")
		require.Positive(t, s.submitChains("2028h1", "n2").Receipts)
		require.Regexp(t, `2020h1 +frozen`, s.runScript("tilelog shard create 2020h1; tilelog shard list"))

		s.replaceLine("name: 2027h1", s.readBlocks("Retire a shard", "yaml")[0])
		s.requireRefusal("cp -r nodes/n1 old-n1; tilelog init cluster.yaml", "run `tilelog shard retire` first")
		s.requireRefusal("cp -r . ../copy; tilelog init --confirm 2027h1 ../copy/cluster.yaml; TILELOG_OPERATOR=../copy/operator; "+retirement[0], "no tombstone")
		s.runScript(retirement[0] + "tilelog init cluster.yaml")
		s.requireRefusal(retirement[0], "still serves it")
		s.runScript(retirement[1])
	})
	require.Regexp(t, `2027h1 +retired`, s.runScript("tilelog status --wait 1m; tilelog shard list"))
	require.Contains(t, s.readPath("n1", "/operator-list.json"), "ct.example.com/2027h1/log.v3.json")
	finalHead := getTreeHead(s.readFile(filepath.Join(s.workstation, "2027h1.final-checkpoint")))
	for _, expected := range []string{`"status": "inactive"`, `"intended_use": "decommissioned"`, `"tree_size": ` + finalHead[1], finalHead[2]} {
		require.Contains(t, s.readPath("n1", "/2027h1/log.v3.json"), expected)
	}
	require.Empty(t, s.runScript(`id=$(ls ../hosts/n1/data/retired); find ../hosts -name retired -prune -o \( -name "2027h1*" -o -name "${id:0:16}*" \) -print`))
	s.controlNodes("stop", "n1")
	s.requireRefusal("tilelog serve --config old-n1/config.yaml", "retired and deleted")
}

func TestNodeIsAddedDrainedAndRemoved(t *testing.T) {
	s := newSite(t)
	s.deployCluster()
	// The text before the tables quotes earlier refusals, which can name any former node.
	readStatusTables := func(timeout string) string {
		_, tables, hasTables := strings.Cut(s.runScript("tilelog status --wait "+timeout+" 2>/dev/null"), "\nNODE ")
		require.True(t, hasTables)
		return tables
	}
	s.requireNoLoss("n2 n3", func() {
		s.requireRefusal("tilelog node drain n1", "add a node first")
		s.requireRefusal("tilelog node remove n1", "it is running")
		s.requireRefusal("tilelog node remove n9", "not a member")
		s.replaceLine("name: n3", "${0}"+s.readBlocks("Add a node", "yaml")[0])
		s.runSection("Add a node")
		s.runSection("Drain a node")
		s.controlNodes("stop", "n4")
		s.runScript("cp -a ../hosts/n4/data ../hosts/n4/old-data")
		s.controlNodes("start", "n4")
		s.runScript("tilelog node wait n4")
		s.replaceLine("name: n1", "")
		s.runSection("Remove a node")
		require.NotContains(t, readStatusTables("1m"), "n1")

		// A cold start loses the lock's record of the removal.
		s.controlNodes("kill", "n2 n3 n4")
		s.controlNodes("start", "n2 n3 n4")
		s.runScript("tilelog node wait n4")
		require.NotContains(t, readStatusTables("30s"), "n1")

		// A disk from before the removal lists n1, but the other disks have its tombstone.
		s.controlNodes("kill", "n2 n3 n4")
		s.runScript("rm -r ../hosts/n4/data; mv ../hosts/n4/old-data ../hosts/n4/data")
		s.controlNodes("start", "n2 n3 n4")
		s.runScript("tilelog node wait n4")
		restored, err := config.Load(s.join("hosts", "n4", "etc", "config.yaml"))
		require.NoError(t, err)
		s.waitUntil(func() error {
			status, err := admin.FetchStatus(t.Context(), "http://"+restored.Listen.Admin)
			if err == nil && len(status.Nodes) != 3 {
				err = fmt.Errorf("n4 lists %v, expected 3 nodes", status.Nodes)
			}
			return err
		})
		// `status` reads the table of any seed, including n4.
		require.NotContains(t, readStatusTables("30s"), "n1")
	})
}

package manual

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
	"navarretrust.example/tilelog/internal/testkit/load"
)

var startPattern = regexp.MustCompile(`node started.*`)

// listBoots returns each node's process ID and the log lines of its starts, which have the boot IDs.
// A node that is built with GOFLAGS=-race writes its findings to the same log.
func (s *site) listBoots(nodes ...string) (boots []string) {
	for _, node := range nodes {
		output := s.readFile(s.join("hosts", node, "log"))
		require.NotContains(s.t, output, "DATA RACE")
		starts := startPattern.FindAllString(output, -1)
		require.NotEmpty(s.t, starts)
		boots = append(append(boots, s.readFile(s.join("hosts", node, "pid"))), starts...)
	}
	return boots
}

// requireNoRestart is runUnderLoad for a procedure during which no node restarts, and each submission succeeds at its first attempt.
func (s *site) requireNoRestart(nodes []string, procedure func()) {
	s.runScript("tilelog status --wait 1m")
	boots := s.listBoots(nodes...)
	report := s.runUnderLoad("2027h2", nodes, procedure)
	s.t.Logf("%d refusals, %d transport errors, latency %+v", report.Refusals, report.TransportErrors, report.Latency)
	require.Equal(s.t, boots, s.listBoots(nodes...))
	requireNoFailure(s.t, report)
}

func requireNoFailure(t *testing.T, report *load.Report) {
	require.Positive(t, report.Receipts)
	require.Zero(t, report.FinalErrors+report.Refusals+report.TransportErrors, report.FirstError)
}

// listTakeovers includes the renewals.
func (s *site) listTakeovers(shard string) string {
	return s.runScript(fmt.Sprintf("grep 'took over shard=%s ' ../hosts/*/log", shard))
}

func (s *site) waitForLogLine(node, expected string) {
	s.t.Helper()
	s.waitUntil(func() error {
		if !strings.Contains(s.readFile(s.join("hosts", node, "log")), expected) {
			return fmt.Errorf("the log of node %s lacks %q", node, expected)
		}
		return nil
	})
}

// startRetirementReads reads the frozen shard 2027h1 until stop is called. A node may refuse, but not change its answer.
func (s *site) startRetirementReads(nodes []string) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var readers sync.WaitGroup
	s.t.Cleanup(readers.Wait)
	for _, node := range nodes {
		for _, path := range []string{"/2027h1/tile/0/000.p/1", "/2027h1/tile/data/000.p/1", "/2027h1/ct/v1/get-entries?start=0&end=0"} {
			expected := s.readPath(node, path)
			readers.Go(func() {
				for wait.Sleep(ctx, 20*time.Millisecond) {
					if body, err := s.fetchPath(node, path); err == nil && body != expected {
						s.t.Errorf("node %s answered %s with %q, expected %q", node, path, body, expected)
					}
				}
			})
		}
	}
	return func() {
		cancel()
		readers.Wait()
	}
}

func TestRolloverRestartsNoNode(t *testing.T) {
	s := newSerialSite(t)
	bucket := httptest.NewServer(new(s3.MemoryServer))
	t.Cleanup(bucket.Close)
	s.replaceLine("  none", fmt.Sprintf("  mirror: {endpoint: %q, region: us-east-1, bucket: mirror, credentials_file: s3-credentials}\n", bucket.URL))
	s.deployCluster()
	nodes := []string{"n1", "n2", "n3"}
	require.Positive(t, s.submitChains("2027h1", "n1").Receipts)
	s.requireNoRestart(nodes, func() {
		takeovers, startTime := s.listTakeovers("2027h2"), time.Now()
		s.replaceLine("name: 2027h2", "${0}"+s.readBlocks("Add a shard", "yaml")[0])
		require.Contains(t, s.runSection("Add a shard"), "To change the shards without a restart: n1, n2, n3")
		s.runSection("Freeze a shard")
		retirement := s.readBlocks("Retire a shard", "sh")
		s.runScript(retirement[0])
		s.replaceLine("name: 2027h1", s.readBlocks("Retire a shard", "yaml")[0])
		stopReads := s.startRetirementReads(nodes)
		s.runScript(retirement[1])
		stopReads()
		t.Logf("the rollover took %s", time.Since(startTime))
		for _, node := range nodes {
			requireNoFailure(t, s.submitChains("2028h1", node))
			require.Contains(t, s.readPath(node, "/2027h1/log.v3.json"), "decommissioned")
			require.NoDirExists(t, s.join("hosts", node, "data", "wal", "2027h1"))
			_, err := s.fetchPath(node, "/2027h1/checkpoint")
			require.ErrorContains(t, err, "404")
		}

		s.replaceLine("name: 2027h1", "")
		s.replaceLine("name: 2028h1", "  - {name: 2028h1, freeze_at: 2099-01-01}\n")
		s.runScript(applyCommand + "; tilelog status --wait 1m")
		require.NotContains(t, s.readPath("n1", "/operator-list.json"), "2027h1")
		s.waitUntil(func() error {
			if !strings.Contains(s.readPath("n2", "/2028h1/log.v3.json"), "2099-01-01") {
				return errors.New("the metadata of shard 2028h1 lacks its freeze time")
			}
			return nil
		})
		require.Regexp(t, `2028h1 .* synchronous`, s.runScript("tilelog status"))
		require.Equal(t, takeovers, s.listTakeovers("2027h2"))
	})

	// The added shard has its entries and its roots after a crash of all nodes.
	treeHead := strings.Split(s.readPath("n1", "/2028h1/checkpoint"), "\n")[:3]
	s.controlNodes("kill", "n1 n2 n3")
	s.controlNodes("start", "n1 n2 n3")
	s.runScript("tilelog status --wait 1m")
	require.Equal(t, treeHead, strings.Split(s.readPath("n2", "/2028h1/checkpoint"), "\n")[:3])
	require.Positive(t, s.submitChains("2028h1", "n3").Receipts)
}

// mountBundle replaces a host's files as Kubernetes does, by swapping one symbolic link. edit may change the new version first.
func (s *site) mountBundle(node, edit string) {
	s.runScript(fmt.Sprintf(`cd ../hosts/%[1]s/etc; version=$(mktemp -d ..version.XXXX); cp -r ../../../workstation/nodes/%[1]s/. $version
		(cd $version; %[2]s); ln -s $version ..next; mv -T ..next ..data
		for name in *; do [ -L $name ] || { rm -r $name; ln -s ..data/$name; }; done`, node, edit))
}

func TestOrchestratorReplacesFilesWithoutApply(t *testing.T) {
	s := newSerialSite(t)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4, zone: d, roles: [storage, read, submit]}\n")
	s.deployCluster()
	nodes := []string{"n1", "n2", "n3", "n4"}
	for _, node := range nodes {
		s.controlNodes("stop", node)
		s.mountBundle(node, "true")
		if node == "n3" { // A boot from a copied directory must be able to add a shard too.
			s.runScript("cd ../hosts/n3; cp -r data copy; rm -r data; mv copy data")
		}
		s.controlNodes("start", node)
		s.runScript("tilelog status --wait 1m")
	}
	s.requireNoRestart(nodes, func() {
		s.replaceLine("name: 2027h2", "${0}  - {name: 2028h1}\n")
		s.runScript("tilelog init cluster.yaml")
		for edit, expected := range map[string]string{
			"sed -i '/name: 2027h2/,$d' config.yaml":                         "version: is 0",
			"sed -i '/name: 2027h2/,/not_after_limit/d' config.yaml":         "no longer serves shard 2027h2",
			"rm log-keys/2028h1.key.pem":                                     "2028h1.key.pem: no such file",
			"echo 'bulk_read_bytes_per_second: 1000000000' >> config.yaml":   "more than its shards has changed",
			"sed -i 's|ct.example.com/2027h1|ct.example.com/x|' config.yaml": "another key, name or origin",
		} {
			s.mountBundle("n1", edit)
			s.waitForLogLine("n1", expected)
			require.Regexp(t, "(?s)configuration is not loaded on node n1.*"+expected, s.runScript("tilelog status || true"))
			require.NoDirExists(t, s.join("hosts", "n1", "data", "wal", "2028h1"))
		}
		for _, node := range nodes {
			s.mountBundle(node, "true")
			s.waitForLogLine(node, "configuration is reloaded")
		}
		s.runScript("tilelog shard create 2028h1; tilelog status --wait 1m")
		for _, node := range nodes {
			requireNoFailure(t, s.submitChains("2028h1", node))
		}
	})
}

// A node with an outdated file is not ready. Its current file suffices for a shard of which its disk has nothing.
func TestRunningNodeLoadsAShardThatIsAlreadyCreated(t *testing.T) {
	s := newSite(t)
	s.replaceLine("name: n3", "${0}  - {name: n4, address: 192.0.2.4, zone: d, roles: [storage, read, submit, lock]}\n")
	s.deployCluster()
	s.controlNodes("stop", "n4")
	s.replaceLine("name: 2027h2", "${0}  - {name: 2028h1}\n")
	s.runScript(applyCommand + " --skip n4; tilelog shard create 2028h1")
	require.Positive(t, s.submitChains("2028h1", "n1").Receipts)
	s.controlNodes("start", "n4")
	s.waitForProblem("lacks shard 2028h1")
	boots := s.listBoots("n4")
	require.Contains(t, s.runScript(applyCommand+"; tilelog status --wait 1m"), "To change the shards without a restart: n4")
	require.Positive(t, s.submitChains("2028h1", "n4").Receipts)

	// It can replace a member.
	s.runScript("tilelog node drain n2")
	require.Regexp(t, `2028h1 .*n4`, s.runScript("tilelog status || true"))
	require.Equal(t, boots, s.listBoots("n4"))
}

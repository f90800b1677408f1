package bundle

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
)

func buildPlan(t *testing.T, hosts ...string) Plan {
	t.Helper()
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	plan := Plan{RootsFile: filepath.Join(t.TempDir(), "roots.pem"), Shards: []config.Shard{
		{Name: "a", Origin: "log.example/a", NotAfterStart: start, NotAfterLimit: start.AddDate(1, 0, 0)},
		{Name: "b", Origin: "log.example/b", NotAfterStart: start.AddDate(1, 0, 0), NotAfterLimit: start.AddDate(2, 0, 0)},
	}}
	if err := os.WriteFile(plan.RootsFile, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for i, host := range hosts {
		plan.Nodes = append(plan.Nodes, config.Node{
			Name: topology.NodeName(fmt.Sprint("n", i+1)), Host: host, DataDirectory: "data",
			Listen: config.Listen{Public: ":1", Peer: "127.0.0.1:2", Lock: "127.0.0.1:3"},
		})
	}
	return plan
}

func loadBundle(t *testing.T, directory Directory, name topology.NodeName) (*config.Node, config.Keys) {
	t.Helper()
	node, err := config.Load(directory.ConfigFile(name))
	if err != nil {
		t.Fatal(err)
	}
	keys, err := node.LoadKeys()
	if err != nil {
		t.Fatal(err)
	}
	return node, keys
}

func TestLockRoleGoesToDistinctHosts(t *testing.T) {
	for hosts, expected := range map[string]string{
		"a": "n1", "a b": "n1", "a b c": "n1n2n3", "a b c d": "n1n2n3", "a a b b c c": "n1n3n5", "a b c d e f g": "n1n2n3n4n5",
	} {
		node := completeNodes(buildPlan(t, strings.Fields(hosts)...).Nodes)[0]
		var names strings.Builder
		for _, seed := range node.Seeds {
			names.WriteString(string(seed.Name))
		}
		if names.String() != expected || node.WriteSetSize != len(node.Seeds) {
			t.Errorf("hosts %q: seeds %s and write set size %d, expected %s", hosts, &names, node.WriteSetSize, expected)
		}
	}
}

func TestGenerate(t *testing.T) {
	directory, plan := Directory(t.TempDir()), buildPlan(t, "a", "b", "c", "d")
	plan.Nodes[3].Roles = []topology.Role{topology.RoleStorage}
	if err := directory.Generate(plan); err != nil {
		t.Fatal(err)
	}
	signing, keys := loadBundle(t, directory, "n1")
	for _, path := range []string{signing.Shards[0].PrivateKeyFile, signing.ClusterTLS.KeyFile, directory.OperatorFiles().KeyFile} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s is not a file with mode 0600: %v", path, err)
		}
	}

	keyless, _ := loadBundle(t, directory, "n4")
	if files, _ := filepath.Glob(directory.join("nodes/n4/log-keys/*")); len(files) != len(plan.Shards) {
		t.Errorf("the storage node received %v, expected public keys only", files)
	}
	credentials, err := peer.LoadCredentials(keyless.ClusterTLS)
	if err != nil || pki.HasRole(credentials.Certificate(), topology.RoleSequencer) {
		t.Errorf("the storage node's certificate is invalid or grants the sequencer role: %v", err)
	}

	if err := directory.Generate(plan); err != nil {
		t.Fatal(err)
	}
	if _, again := loadBundle(t, directory, "n2"); again.Logs[0].ID != keys.Logs[0].ID {
		t.Error("a second Generate replaced a log key")
	}

	signing.Shards[1].PrivateKeyFile = signing.Shards[0].PrivateKeyFile
	if _, err := signing.LoadKeys(); err == nil || !strings.Contains(err.Error(), "does not match") {
		t.Errorf("a mismatched key pair gave error %v", err)
	}
	signing.Shards[1].PublicKeyFile = signing.Shards[0].PublicKeyFile
	if _, err := signing.LoadKeys(); err == nil || !strings.Contains(err.Error(), "key of shard a") {
		t.Errorf("a shared key gave error %v", err)
	}
}

// A running node must not take the first part of its file for a file with fewer shards or settings.
func TestTruncatedNodeFileIsInvalid(t *testing.T) {
	directory := Directory(t.TempDir())
	if err := directory.Generate(buildPlan(t, "a", "b", "c")); err != nil {
		t.Fatal(err)
	}
	path := directory.ConfigFile("n1")
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for length := len(strings.TrimSpace(string(content))) - 1; length >= 0; length-- {
		if err := os.Truncate(path, int64(length)); err != nil {
			t.Fatal(err)
		}
		if _, err := config.Load(path); err == nil {
			t.Fatalf("the first %d of %d bytes are a valid file", length, len(content))
		}
	}
}

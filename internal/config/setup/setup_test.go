package setup

import (
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

const validFile = `version: 1
url: https://ct.example.com/logs/
roots_files: [tls/cluster-ca.pem]
public_tls: {certificate_file: tls/certificate.pem, key_file: tls/key.pem}
outside_evidence: none
nodes:
  - {name: n1, address: 192.0.2.1}
  - {name: n2, address: "2001:db8::2"}
  - {name: n3, address: n3.example.com}
  - {name: n4, address: 192.0.2.4, roles: [submit, sequencer]}
shards:
  - {name: 2027h1}
  - {name: 2027h2}
`

// enterDirectory changes to a new directory with the files that validFile names.
func enterDirectory(t testing.TB) {
	t.Chdir(t.TempDir())
	authority, err := pki.CreateAuthority("other-ca")
	require.NoError(t, err)
	_, err = authority.Issue("tls", "public")
	require.NoError(t, err)
}

// runInitialize applies pairs of replacements to validFile.
func runInitialize(t *testing.T, replacements ...string) error {
	require.NoError(t, os.WriteFile("cluster.yaml", []byte(strings.NewReplacer(replacements...).Replace(validFile)), 0o600))
	return Initialize(Options{ClusterFile: "cluster.yaml", Output: io.Discard})
}

func readFiles(t *testing.T, patterns ...string) map[string]string {
	contents := map[string]string{}
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = string(content)
		}
	}
	return contents
}

func TestMistakesNameLineAndField(t *testing.T) {
	enterDirectory(t)
	for _, test := range [][3]string{
		{"version: 1", "version: 2", "format version 2 is newer"},
		{"https://", "", "cluster.yaml:2: url:"},
		{"[tls/cluster-ca.pem]", "[absent.pem]", "cluster.yaml:3: roots_files[0]:"},
		{"[tls/cluster-ca.pem]", "[cluster.yaml]", "cluster.yaml:3: roots_files:"},
		{"[tls/cluster-ca.pem]", "[../roots.pem]", "within the directory"},
		{"tls/key.pem", "other-ca/key.pem", "cluster.yaml:4: public_tls:"},
		{"outside_evidence: none", "", "outside_evidence: is required"},
		{"outside_evidence: none", "outside_evidence: none\nrots: 1", `cluster.yaml:6: rots: unknown field "rots"`},
		{"none", "none\ntrusted_proxies:\n  - 192.0.2.9\n  - lb.example.com", "cluster.yaml:8: trusted_proxies[1]: must be an IP address"},
		{"none", "none\ntrusted_proxies: 192.0.2.9", "cluster.yaml:6: trusted_proxies: must be a list"},
		{"none", "none\nclient_limits: {exempt: ['192.0.2.8, 192.0.2.9']}", "cluster.yaml:6: client_limits.exempt[0]: must be an IP address"},
		{"none", "none\nblocked_keys_files:\n  - # old.pem", "blocked_keys_files[0]: is required"},
		{"[tls/cluster-ca.pem]", "[tls/cluster-ca.pem, '']", "cluster.yaml:3: roots_files[1]: is required"},
		{"none", "none\nexternal_lock: {endpoints: ['']}", "cluster.yaml:6: external_lock.endpoints[0]:"},
		{"none", "none\nexternal_lock: {endpoints: ['htp://a:1']}", "cluster.yaml:6: external_lock.endpoints[0]:"},
		{"none", "none\nexternal_lock: {endpoints: ['https://a:1, b:2']}", "cluster.yaml:6: external_lock.endpoints[0]:"},
		{"none", "none\nwrite_set_size: three", "cluster.yaml:6: write_set_size: must be an integer"},
		{"none", "none\nccadb_url: http://ccadb.example", "cluster.yaml:6: ccadb_url:"},
		{"none", "nothing", `cluster.yaml:5: outside_evidence: must be "none"`},
		{"none", "\n  mirror:\n    bucket: [logs]", "cluster.yaml:7: outside_evidence.mirror.bucket: must be a string"},
		{"2027h2", "2027h2, retired: yes", "cluster.yaml:13: shards[1].retired: must be true or false"},
		{"2027h2", "2027h2, imported: yes", "cluster.yaml:13: shards[1].imported: must be true or false"},
		{"2027h2", "2027h2, not_after_limit: 2028-02-30T00:00:00Z", "cluster.yaml:13: shards[1].not_after_limit: must be a time"},
		{"2027h2", "2027h2, not_after_limit: 2028-02-01T00:00:00Z", "cluster.yaml:13: shards[1].not_after_start: is required"},
		{"2027h2}", "2027h2", "cluster.yaml:13: "},
		{"outside_evidence: none", "write_set_size: 5", "3 hosts have the storage role, expected at least 5"},
		{"none", "{mirror: {endpoint: 'https://s3.example', region: r, bucket: ct}}", "cluster.yaml:5: outside_evidence.mirror.bucket:"},
		{"none", "{mirror: {endpoint: 'https://s3.example', region: r, bucket: logs, credentials_file: tls/key.pem}}", "has no [default] section"},
		{"none", "{witnesses: [{url: 'https://w.example', verifier_key: w.example+1a2b3c4d+BAAA}]}", "cluster.yaml:5: outside_evidence.witnesses[0].verifier_key:"},
		{"none", "{witnesses: [{url: 'https://w.example', verifier_key: w.example+1a2b3c4d+BAAA}]}", "outside_evidence: needs a mirror"},
		{"url: ", "url:\u00a0", "line 2 has a no-break space"},
		{"192.0.2.1", `"192.0.2.1:80"`, "cluster.yaml:7: nodes[0].address:"},
		{"name: n2", "name: n1", "cluster.yaml:8: nodes[1].name:"},
		{"name: n3", "name: ../n3", "cluster.yaml:9: nodes[2].name:"},
		{"192.0.2.4", "192.0.2.1", "cluster.yaml:10: nodes[3].address: node n1 has the same"},
		{"submit,", "sign,", "cluster.yaml:10: nodes[3].roles:"},
		{"2027h1", "first", "cluster.yaml:12: shards[0].not_after_start:"},
		{"2027h1", "2027h1, freze_at: 2027-07-01", `unknown field "freze_at"`},
		{"2027h1", "2027h1, freeze_at: 2027-13-01", "cluster.yaml:12: shards[0].freeze_at:"},
		{"2027h1", "2027h1, origin: 'https://x/y'", "cluster.yaml:12: shards[0].origin:"},
		{"2027h2", "2027h2, private_key_file: tls/key.pem", "cluster.yaml:13: shards[1].imported:"},
	} {
		require.ErrorContains(t, runInitialize(t, test[0], test[1]), test[2])
		require.ErrorContains(t, CheckFile("cluster.yaml", io.Discard), test[2])
		require.NoDirExists(t, "ca")
	}
}

func TestRepeatedRunKeepsKeysAndOrigins(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, runInitialize(t))
	patterns := []string{"ca/*", "log-keys/*", "nodes/*/*.*", "operator/*.*"}
	expected := readFiles(t, patterns...)
	require.Equal(t, "ct.example.com/logs/2027h1\n", expected["log-keys/2027h1.origin"])
	require.NoError(t, runInitialize(t, "version", "\ufeffversion", "\n", "\r\n"))
	require.ErrorContains(t, runInitialize(t, "/logs/", ""), "the origin cannot change")
	require.ErrorContains(t, runInitialize(t, "2027h1", "2027h1, private_key_file: tls/key.pem, imported: true"), "does not match")
	for _, directory := range []string{"ca", "log-keys"} {
		require.NoError(t, os.Rename(directory, "moved"))
		require.ErrorContains(t, runInitialize(t), "restore it from the backup")
		require.NoError(t, os.Rename("moved", directory))
	}
	require.Equal(t, expected, readFiles(t, patterns...))
}

func TestBundlesHoldOnlyTheSecretsOfTheirRoles(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, os.WriteFile("s3", []byte("\ufeff[default]\r\naws_access_key_id = a\r\naws_secret_access_key = b\r\n"), 0o644))
	mirror := "{mirror: {endpoint: 'https://s3.example', region: r, bucket: logs, credentials_file: s3}}"
	require.NoError(t, runInitialize(t, "submit, sequencer", "read", "none", mirror))
	require.NoFileExists(t, "nodes/n4/files/s3")
	require.NoError(t, runInitialize(t, "submit, sequencer", "storage", "none", mirror))
	require.Equal(t, []string{"nodes/n4/files/s3"}, slices.Collect(maps.Keys(readFiles(t, "nodes/n4/files/s3", "nodes/n4/files/tls/*"))))
	info, err := os.Stat("nodes/n1")
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o700), info.Mode().Perm())
	require.NoError(t, CheckFile("nodes/n1/config.yaml", io.Discard))
	require.NoError(t, runInitialize(t))
	require.Len(t, readFiles(t, "nodes/n4/log-keys/*.key.pem"), 2)
	require.NoError(t, os.Chmod("nodes/n1/log-keys/2027h2.key.pem", 0o644))
	require.Regexp(t, `config.yaml:\d\d: shards\[1\].private_key_file: .* has mode 0644`, CheckFile("nodes/n1/config.yaml", io.Discard))

	require.NoError(t, runInitialize(t, "submit, sequencer", "storage"))
	require.Empty(t, readFiles(t, "nodes/n4/log-keys/*.key.pem", "nodes/n4/files/tls/*", "operator/log-keys/*.key.pem"))
	for path := range readFiles(t, "nodes/*/config.yaml") {
		require.NoError(t, CheckFile(path, io.Discard))
	}
}

func TestSuppliedKeyIsUsedForOneShard(t *testing.T) {
	enterDirectory(t)
	require.ErrorContains(t, runInitialize(t, "2027h2", "2027h2, imported: true"), "set private_key_file")
	require.NoError(t, runInitialize(t, "2027h2", "2027h2, imported: true, private_key_file: other-ca/key.pem"))
	operator, _, err := config.LoadOperator("operator")
	require.NoError(t, err)
	require.Equal(t, []ct.ShardName{"2027h2"}, operator.ImportedShards)
	keys := readFiles(t, "other-ca/key.pem", "nodes/n1/log-keys/2027h2.key.pem")
	require.Equal(t, keys["other-ca/key.pem"], keys["nodes/n1/log-keys/2027h2.key.pem"])
	require.ErrorContains(t, runInitialize(t, "2027h2", "2027h2, imported: true}\n  - {name: 2028h1, imported: false, private_key_file: other-ca/key.pem"), "each shard needs its own")
}

func TestTrustedProxyMayBeAnAddress(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, runInitialize(t, "none", "none\ntrusted_proxies:\n  - 127.0.0.1 # comment\n  - '::1'\n  - 2001:db8::/32\n  - 10.0.0.0/8"))
	node, err := config.Load("nodes/n1/config.yaml")
	require.NoError(t, err)
	require.Equal(t, "[127.0.0.1/32 ::1/128 2001:db8::/32 10.0.0.0/8]", fmt.Sprint(node.TrustedProxies))
}

func TestPublicTLSIsComparedWithURL(t *testing.T) {
	enterDirectory(t)
	const files, acme = "certificate_file: tls/certificate.pem, key_file: tls/key.pem", "acme: {directory_url: 'https://acme.example', domain: "
	for _, test := range [][3]string{
		{"ct.example.com", pki.NodeDNSName("public") + ":8443", "^$"},
		{"ct.example.com", "other.example.com", "^cluster.yaml:4: public_tls.certificate_file: warning: .* other.example.com.*\n$"},
		{"https://ct.example.com", "http://" + pki.NodeDNSName("public"), "^cluster.yaml:2: url: warning: .*\n$"},
		{files, acme + "ct.example.com}", "^$"},
		{"2027h2", "2027h2, origin: log.example", "the certificate does not cover log.example;"},
		{files, acme + "other.example.com}", "^cluster.yaml:4: public_tls.acme.domain: warning: "},
	} {
		var output strings.Builder
		require.NoError(t, os.WriteFile("cluster.yaml", []byte(strings.ReplaceAll(validFile, test[0], test[1])+"metadata: {intended_use: test}"), 0o600))
		require.NoError(t, CheckFile("cluster.yaml", &output))
		require.Regexp(t, test[2], output.String())
	}
}

func FuzzLoadPlan(f *testing.F) {
	f.Add(strings.NewReplacer("tls/", "/tls/").Replace(validFile))
	f.Add("nodes: [~]\nshards: [~]")
	path := filepath.Join(f.TempDir(), "cluster.yaml")
	f.Fuzz(func(t *testing.T, content string) {
		if strings.Contains(content, "..") {
			t.Skip("the input could name a file outside the test's directory")
		}
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		plan, _ := LoadPlan(path, nil, io.Discard) // An invalid file has no nodes.
		for _, node := range plan.BuildConfigurations() {
			node.ApplyDefaults()
			require.Empty(t, node.Validate())
		}
	})
}

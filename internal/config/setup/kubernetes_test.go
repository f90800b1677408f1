package setup

import (
	"encoding/base64"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/goccy/go-yaml"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func initializePods(t *testing.T, replacements ...string) error {
	return runInitialize(t, append(replacements,
		"nodes:", "kubernetes: {namespace: '010', image: tilelog, volume_size: 1Gi, storage_class: 'a: #b'}\nnodes:",
		", address: 192.0.2.1", ", zone: 'true'", `, address: "2001:db8::2"`, "", ", address: n3.example.com", "",
		"address: 192.0.2.4, roles: [submit, sequencer]", "roles: [storage, read]")...)
}

// readManifests returns each object's text by kind and name.
func readManifests(t *testing.T) map[string]string {
	objects := map[string]string{}
	for text := range strings.SplitSeq(string(testutil.Must(os.ReadFile("kubernetes/manifests.yaml"))), "\n---\n") {
		var object struct {
			Kind     string
			Metadata struct{ Name, Namespace string }
		}
		require.NoError(t, yaml.Unmarshal([]byte(text), &object))
		require.Equal(t, "010", object.Metadata.Namespace)
		objects[object.Kind+"/"+object.Metadata.Name] = text
	}
	return objects
}

func TestEachPodGetsOnlyItsOwnKeys(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, initializePods(t))
	require.EqualValues(t, 0o600, testutil.Must(os.Stat("kubernetes/manifests.yaml")).Mode())
	objects := readManifests(t)
	for path, expected := range map[string][]string{
		"nodes/n1/key.pem": {"Secret/tilelog-n1"}, "nodes/n4/key.pem": {"Secret/tilelog-n4"}, "operator/key.pem": {"Secret/tilelog.operator"},
		"log-keys/2027h1.key.pem": {"Secret/tilelog-n1", "Secret/tilelog-n2", "Secret/tilelog-n3"}, "ca/key.pem": nil,
	} {
		var holders []string
		for name, text := range objects {
			if strings.Contains(text, base64.StdEncoding.EncodeToString(testutil.Must(os.ReadFile(path)))) {
				holders = append(holders, name)
			}
		}
		require.ElementsMatch(t, expected, holders, path)
	}
	require.Equal(t, 1, strings.Count(objects["StatefulSet/tilelog-n4"], "secret:"))
	require.Contains(t, objects["StatefulSet/tilelog-n4"], "secret: {name: tilelog-n4}")
	require.Contains(t, objects["StatefulSet/tilelog-n1"], `topology.kubernetes.io/zone: "true"`)
	require.Contains(t, objects["StatefulSet/tilelog-n2"], "topologySpreadConstraints")
	require.Contains(t, objects["StatefulSet/tilelog-n2"], `storageClassName: "a: #b"`)
	require.NotContains(t, string(testutil.Must(os.ReadFile("kubernetes/operator.json"))), config.UnusedKeysDirectory)
}

func TestPodTemplateChangesOnlyIfTheNodeNeedsARestart(t *testing.T) {
	enterDirectory(t)
	const name = "StatefulSet/tilelog-n1"
	require.NoError(t, initializePods(t, "  - {name: 2027h2}\n", ""))
	expected := readManifests(t)[name]
	require.NoError(t, initializePods(t))
	require.NoError(t, Initialize(Options{ClusterFile: "cluster.yaml", RotateCertificates: true, Output: io.Discard}))
	require.Equal(t, expected, readManifests(t)[name])
	require.NoError(t, Initialize(Options{ClusterFile: "cluster.yaml", RotateAuthority: bundle.PrepareRotation, Output: io.Discard}))
	require.NotEqual(t, expected, readManifests(t)[name])
}

func TestPodWithEncryptedKeysMountsItsIdentity(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, initializePods(t, "name: n2", "name: n2, age_recipient: "+testutil.Must(age.GenerateX25519Identity()).Recipient().String()))
	objects := readManifests(t)
	require.Contains(t, objects["StatefulSet/tilelog-n2"], config.IdentityVariable)
	require.Contains(t, objects["StatefulSet/tilelog-n2"], "name: tilelog-n2.age")
	require.NotContains(t, objects["Secret/tilelog-n2"], base64.StdEncoding.EncodeToString(testutil.Must(os.ReadFile("log-keys/2027h1.key.pem"))))
}

func TestKubernetesRefusesWhatAPodCannotHave(t *testing.T) {
	enterDirectory(t)
	roots := testutil.Must(os.ReadFile("tls/cluster-ca.pem"))
	require.NoError(t, os.WriteFile("large.pem", append(roots, strings.Repeat("\n", 1<<20)...), 0o600))
	for expected, replacement := range map[string][2]string{
		"a node has no address":           {"name: n2", "name: n2, base_port: 9000"},
		"nodes[1].zone":                   {"name: n2", "name: n2, zone: a b"},
		"expected at most 44":             {"name: n2", "name: " + strings.Repeat("n", 45)},
		"must be a relative path":         {"tls/cluster-ca.pem", testutil.Must(filepath.Abs("tls/cluster-ca.pem"))},
		"split it into several files":     {"tls/cluster-ca.pem", "large.pem"},
		`kubernetes.namespace: is "a; b"`: {"nodes:", "kubernetes: {namespace: a; b}\nnodes:"},
		`kubernetes.volume_size: is ""`:   {"nodes:", "kubernetes: {namespace: ct}\nnodes:"},
	} {
		require.ErrorContains(t, initializePods(t, replacement[:]...), expected)
	}
	require.NoDirExists(t, "ca")
	require.NoError(t, initializePods(t))
	err := UseBundles(Options{ClusterFile: "cluster.yaml", Output: io.Discard}, func(bundle.Plan, bundle.OperatorSnapshot) error { return nil })
	require.ErrorContains(t, err, "docs/kubernetes.md")
}

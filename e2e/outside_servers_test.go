package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/harness"
	"navarretrust.example/tilelog/internal/harness/ports"
	"navarretrust.example/tilelog/internal/harness/process"
)

const (
	witnessProgram = "github.com/transparency-dev/witness/cmd/omniwitness@v0.0.0-20261210140624-beb422d5c80e"
	s3Program      = "github.com/versity/versitygw/cmd/versitygw@v1.12.0"
)

// installProgram returns the executable of PACKAGE@VERSION. The first call on a
// machine compiles it, which takes minutes.
func installProgram(t *testing.T, program string) string {
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	packagePath, version, _ := strings.Cut(program, "@")
	executable := filepath.Join(cacheDirectory, "tilelog", "bin", version, path.Base(packagePath))
	if _, err := os.Stat(executable); err != nil {
		command := exec.CommandContext(t.Context(), "go", "install", program)
		command.Env = append(os.Environ(), "GOBIN="+filepath.Dir(executable))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return executable
}

func installServers(t *testing.T) {
	require.FileExists(t, installProgram(t, witnessProgram))
	require.FileExists(t, installProgram(t, s3Program))
}

// .ci/run runs this test by itself, beside other compilations.
func TestOutsideServersCompile(t *testing.T) { installServers(t) }

// startEvidenceCluster compiles the servers before the test becomes parallel, so that
// the compiler does not disturb timed tests.
func startEvidenceCluster(t *testing.T) fixture {
	installServers(t)
	return startIdleCluster(t, harness.Options{})
}

// startServer runs executable on a loopback address, which is the value of addressFlag.
func (cluster fixture) startServer(executable, addressFlag string, arguments ...string) (url string, server *process.Process) {
	t := cluster.t
	var allocator ports.Allocator
	t.Cleanup(allocator.Close)
	port, err := allocator.Reserve(1)
	require.NoError(t, err)
	group, err := process.NewGroup()
	require.NoError(t, err)
	t.Cleanup(group.Close)
	command := append([]string{executable, addressFlag, ports.FormatAddress(port)}, arguments...)
	server, err = group.Start(command, nil, filepath.Join(cluster.Directory, fmt.Sprintf("%s-%d.log", filepath.Base(command[0]), port)))
	require.NoError(t, err)
	url = "http://" + ports.FormatAddress(port)
	cluster.waitUntil(func() error {
		_, err := cluster.SendRequest(t.Context(), http.MethodGet, url, nil)
		return err
	})
	return url, server
}

func (cluster fixture) writeTemporaryFile(content string) string {
	file := filepath.Join(cluster.t.TempDir(), "file")
	require.NoError(cluster.t, os.WriteFile(file, []byte(content), 0o600))
	return file
}

func generateEd25519Key(name string) (privateKey, verifierKey string, err error) {
	if privateKey, verifierKey, err = note.GenerateKey(rand.Reader, name); err == nil {
		verifierKey, err = cosignature.VKeyToCosignatureV1(verifierKey)
	}
	return privateKey, verifierKey, err
}

// startWitness registers the first shard with a new witness.
func (cluster fixture) startWitness(name string, generateKey func(string) (string, string, error)) (config.Witness, *process.Process) {
	privateKey, verifierKey, err := generateKey(name)
	require.NoError(cluster.t, err)
	logKey, err := cluster.RunCommand(cluster.t.Context(), "verifier-keys", "--config", cluster.Nodes[0].GetConfigFile())
	require.NoError(cluster.t, err)
	origin, _, _ := strings.Cut(logKey, "+")
	url, server := cluster.startServer(installProgram(cluster.t, witnessProgram), "--listen", "--metrics_listen=", "--private_key_path", cluster.writeTemporaryFile(privateKey),
		"--additional_logs", cluster.writeTemporaryFile(fmt.Sprintf("Logs:\n- Origin: %s\n  PublicKey: %s", origin, logKey)))
	return config.Witness{URL: url, VerifierKey: verifierKey}, server
}

// startMirror creates a bucket that anyone can read, and returns the first shard's prefix in it.
func (cluster fixture) startMirror() (mirror config.Mirror, shardURL string, server *process.Process) {
	t := cluster.t
	mirror = config.Mirror{Region: "us-east-1", Bucket: "mirror", Prefix: "logs",
		CredentialsFile: cluster.writeTemporaryFile("[default]\naws_access_key_id = tilelog\naws_secret_access_key = secret\n")}
	mirror.Endpoint, server = cluster.startServer(installProgram(cluster.t, s3Program), "--port", "--quiet", "--access", "tilelog", "--secret", "secret", "posix", t.TempDir())
	client, err := minio.New(strings.TrimPrefix(mirror.Endpoint, "http://"), &minio.Options{Region: mirror.Region, Creds: credentials.NewStaticV4("tilelog", "secret", "")})
	require.NoError(t, err)
	require.NoError(t, client.MakeBucket(t.Context(), mirror.Bucket, minio.MakeBucketOptions{}))
	require.NoError(t, client.SetBucketPolicy(t.Context(), mirror.Bucket,
		`{"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::mirror/*"}]}`))
	return mirror, mirror.Endpoint + "/mirror/logs/" + cluster.Target.Logs[0].Name + "/", server
}

// configureEvidence takes effect at each node's next start.
func (cluster fixture) configureEvidence(sources config.OutsideEvidence) {
	for _, node := range cluster.Nodes {
		configuration, err := config.Load(node.GetConfigFile())
		require.NoError(cluster.t, err)
		configuration.OutsideEvidence = sources
		require.NoError(cluster.t, configuration.Save(node.GetConfigFile()))
	}
}

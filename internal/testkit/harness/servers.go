package harness

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"navarretrust.example/tilelog/internal/config"
)

// The servers that hold outside evidence.
const (
	Omniwitness ExternalProgram = "github.com/transparency-dev/witness/cmd/omniwitness@v0.0.0-20261210140624-beb422d5c80e"
	S3Gateway   ExternalProgram = "github.com/versity/versitygw/cmd/versitygw@v1.12.0"
)

// ExternalProgram identifies a main package of another module, as PACKAGE@VERSION.
type ExternalProgram string

// Install returns the program's executable in the user's cache directory. The
// first call on a machine compiles it, which takes minutes.
func (program ExternalProgram) Install(ctx context.Context) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	packagePath, version, _ := strings.Cut(string(program), "@")
	executable := filepath.Join(cacheDirectory, "tilelog", "bin", version, path.Base(packagePath))
	if _, err := os.Stat(executable); err == nil {
		return executable, nil
	}
	command := exec.CommandContext(ctx, "go", "install", string(program))
	command.Env = append(os.Environ(), "GOBIN="+filepath.Dir(executable))
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go install %s: %w: %s", program, err, output)
	}
	return executable, nil
}

// StartServer runs executable on a loopback address, which is the value of
// addressFlag, adds it to cluster.Servers, and waits until it answers HTTP requests.
func (cluster *Cluster) StartServer(ctx context.Context, executable, addressFlag string, arguments ...string) (*Node, error) {
	addresses, err := cluster.reserveAddresses(1)
	if err != nil {
		return nil, err
	}
	return cluster.startServerAt(ctx, addresses[0], append([]string{executable, addressFlag, addresses[0]}, arguments...))
}

func (cluster *Cluster) startServerAt(ctx context.Context, address string, command []string) (*Node, error) {
	name := fmt.Sprintf("%s-%d", filepath.Base(command[0]), len(cluster.Servers))
	server := cluster.addHost(&Node{Name: name, URL: "http://" + address, Command: command}, name)
	cluster.Servers = append(cluster.Servers, server)
	if err := server.Start(); err != nil {
		return nil, err
	}
	return server, waitForEach(ctx, []*Node{server}, func(*Node) error {
		_, err := cluster.SendRequest(ctx, http.MethodGet, server.URL, nil)
		return err
	})
}

// WitnessKeyGenerator returns a new key pair for the witness with the given name.
type WitnessKeyGenerator func(name string) (privateKey, verifierKey string, err error)

// GenerateEd25519Key is a WitnessKeyGenerator.
func GenerateEd25519Key(name string) (privateKey, verifierKey string, err error) {
	if privateKey, verifierKey, err = note.GenerateKey(rand.Reader, name); err == nil {
		verifierKey, err = cosignature.VKeyToCosignatureV1(verifierKey)
	}
	return privateKey, verifierKey, err
}

// StartWitness registers every shard with a new witness. logKeyFlags are for `tilelog verifier-keys`.
func (cluster *Cluster) StartWitness(ctx context.Context, name string, generateKey WitnessKeyGenerator, logKeyFlags ...string) (config.Witness, *Node, error) {
	executable, installErr := Omniwitness.Install(ctx)
	privateKey, verifierKey, keyErr := generateKey(name)
	logKeys, listErr := cluster.RunCommand(ctx, append([]string{"verifier-keys", "--config", cluster.Nodes[0].GetConfigFile()}, logKeyFlags...)...)
	logs := []byte("Logs:\n")
	for logKey := range strings.Lines(logKeys) {
		origin, _, _ := strings.Cut(logKey, "+")
		logs = fmt.Appendf(logs, "- Origin: %s\n  PublicKey: %s", origin, logKey)
	}
	keyFile, logsFile := filepath.Join(cluster.Directory, name+".key"), filepath.Join(cluster.Directory, name+".yaml")
	if err := errors.Join(installErr, keyErr, listErr, os.WriteFile(keyFile, []byte(privateKey), 0o600), os.WriteFile(logsFile, logs, 0o600)); err != nil {
		return config.Witness{}, nil, err
	}
	server, err := cluster.StartServer(ctx, executable, "--listen", "--metrics_listen=", "--private_key_path", keyFile, "--additional_logs", logsFile)
	if err != nil {
		return config.Witness{}, nil, err
	}
	return config.Witness{URL: server.URL, VerifierKey: verifierKey}, server, nil
}

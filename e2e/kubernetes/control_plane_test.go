// Package kubernetes runs the commands in docs/kubernetes.md against a real API server and its
// controllers. No kubelet runs: podRunner starts each pod's container as a process.
package kubernetes

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const (
	// binariesVariable is set in the test's own network namespace, to the directory of the compiled programs.
	binariesVariable = "TILELOG_KUBERNETES_TEST_BINARIES"
	serverURL        = "https://127.0.0.1:6443"
	etcdURL          = "http://127.0.0.1:2379"
)

// enterNamespace returns no binaries after it has run the test again in a new network namespace.
func enterNamespace(t *testing.T) harness.Binaries {
	if directory := os.Getenv(binariesVariable); directory != "" {
		return harness.Binaries{harness.Tilelog: filepath.Join(directory, "tilelog"), harness.Etcd: filepath.Join(directory, "etcd")}
	}
	for _, name := range []string{"kube-apiserver", "kube-controller-manager", "kubectl", "haproxy", "ip"} {
		_, err := exec.LookPath(name)
		if err != nil && os.Getenv("CI") != "true" {
			t.Skipf("%s is not installed", name)
		}
		require.NoError(t, err)
	}
	if err := process.Run(t.Context(), "", "unshare", "--net", "--mount", "sh", "-c", "ip tuntap add mode tun && setpriv --reuid 65532 true"); err != nil {
		t.Skipf("containers need root, namespaces and a TUN device: %v", err)
	}
	directory := t.TempDir()
	require.NoError(t, harness.Binaries{}.Build(t.Context(), directory, harness.Tilelog, harness.Etcd))
	require.NoError(t, os.Chmod(filepath.Join(directory, "tilelog"), 0o755))
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$", "-rotation-steps", *rotationSteps)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), binariesVariable+"="+directory), t.Output(), t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Run())
	return nil
}

// controlPlane is a client of the API server.
type controlPlane struct {
	client            *http.Client
	token, configFile string
}

func startControlPlane(t *testing.T, group *process.Group, directory, etcdBinary string) *controlPlane {
	certificateFile, tokenFile := filepath.Join(directory, "server.pem"), filepath.Join(directory, "tokens")
	c := &controlPlane{token: rand.Text(), configFile: filepath.Join(directory, "kubeconfig")}
	c.client = &http.Client{Timeout: harness.RecoveryTimeout, Transport: &http.Transport{TLSClientConfig: testutil.Must(harness.WriteLoopbackCertificate(certificateFile))}}
	require.NoError(t, os.WriteFile(tokenFile, []byte(c.token+",test,test,system:masters\n"), 0o600))
	require.NoError(t, os.WriteFile(c.configFile, fmt.Appendf(nil, `{current-context: test, contexts: [{name: test, context: {cluster: test, user: test}}],
clusters: [{name: test, cluster: {server: %q, certificate-authority: %q}}], users: [{name: test, user: {token: %q}}]}`, serverURL, certificateFile, c.token), 0o600))
	startProgram := func(command ...string) {
		testutil.Must(group.Start(command, nil, filepath.Join(directory, filepath.Base(command[0])+".log")))
	}
	startProgram(etcdBinary, "--data-dir", filepath.Join(directory, "etcd"), "--log-level", "error", "--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL)
	startProgram("kube-apiserver", "--etcd-servers", etcdURL, "--bind-address", "127.0.0.1", "--advertise-address", routerAddress, "--cert-dir", directory,
		"--tls-cert-file", certificateFile, "--tls-private-key-file", certificateFile, "--token-auth-file", tokenFile, "--service-cluster-ip-range", "10.254.0.0/24",
		"--service-account-issuer", "test", "--service-account-key-file", certificateFile, "--service-account-signing-key-file", certificateFile)
	require.NoError(t, harness.WaitUntil(t.Context(), func() error { return c.sendRequest(t.Context(), http.MethodGet, "/readyz", "", nil) }))
	startProgram("kube-controller-manager", "--kubeconfig", c.configFile, "--secure-port", "0", "--leader-elect=false",
		"--controllers", "statefulset,deployment,replicaset,disruption,serviceaccount,pvc-protection")
	return c
}

// sendRequest decodes the response into result, unless that is nil. A body is a merge patch.
func (c *controlPlane) sendRequest(ctx context.Context, method, path, body string, result any) error {
	request := testutil.Must(http.NewRequestWithContext(ctx, method, serverURL+path, bytes.NewBufferString(body)))
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/merge-patch+json")
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, content)
	} else if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(content, result)
}

func (c *controlPlane) getObject(ctx context.Context, path string, result any) error {
	return c.sendRequest(ctx, http.MethodGet, "/api/v1/namespaces/ct/"+path, "", result)
}

func (c *controlPlane) setPodStatus(ctx context.Context, p *pod, phase, readiness string) error {
	patch := fmt.Sprintf(`{"metadata": {"uid": %q}, "status": {"phase": %q, "conditions": [{"type": "Ready", "status": %q}]}}`, p.Metadata.UID, phase, readiness)
	return c.sendRequest(ctx, http.MethodPatch, "/api/v1/namespaces/ct/pods/"+p.Metadata.Name+"/status", patch, nil)
}

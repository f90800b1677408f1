package kubernetes

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/network/sites"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/targetfile"
	"navarretrust.example/tilelog/internal/testkit/testca"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const (
	// routerAddress is that of the test's own namespace in package sites.
	routerAddress  = "10.255.0.1"
	submissionRate = 100
	scriptTimeout  = 3 * time.Minute
)

var (
	nodeNames     = []string{"n1", "n2", "n3", "n4", "n5", "n6"}
	rotationSteps = flag.String("rotation-steps", "prepare", "`steps` of a CA rotation, each of which restarts every pod; prepare,switch,finish is a whole one")
)

// deployment is a workstation and a Kubernetes cluster.
type deployment struct {
	*podRunner
	workstation string
	clientTLS   *tls.Config
}

func readFile(path string) string { return string(testutil.Must(os.ReadFile(path))) }

// readBlocks returns the code blocks in language from the guide's section with heading.
func readBlocks(heading, language string) (blocks []string) {
	_, section, _ := strings.Cut(readFile("../../docs/kubernetes.md"), "## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

func newDeployment(t *testing.T, binaries harness.Binaries) *deployment {
	syscall.Umask(0o022)
	directory, group := t.TempDir(), testutil.Must(process.NewGroup())
	runner := &podRunner{t: t, group: group, hosts: map[string]*sites.Host{}, directory: directory, binary: binaries[harness.Tilelog], hostsFile: filepath.Join(directory, "hosts")}
	var tasks sync.WaitGroup
	t.Cleanup(func() {
		tasks.Wait()
		group.Close()
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(directory, "*.log"))) {
			if content := readFile(path); t.Failed() {
				t.Logf("==> %s\n%s", path, content[max(0, len(content)-3000):])
			}
		}
	})
	network, hostsText := testutil.Must(sites.New(t.Context(), group, 0)), ""
	for _, name := range append([]string{"operator", "balancer"}, nodeNames...) {
		runner.hosts[name] = testutil.Must(network.AddHost(t.Context(), sites.Nearby))
		hostsText += fmt.Sprintf("%s tilelog-%s.ct.svc\n", runner.hosts[name].Address, name)
	}
	require.NoError(t, os.WriteFile(runner.hostsFile, []byte(hostsText), 0o600))
	runner.api = startControlPlane(t, group, directory, binaries[harness.Etcd])
	for name := range runner.hosts {
		tasks.Go(func() { runner.serveHost(t.Context(), name) })
	}
	bucket := &http.Server{Handler: s3.NewProxy(new(s3.MemoryServer), s3.Conditions{})}
	listener := testutil.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", routerAddress+":9000"))
	go bucket.Serve(listener) //nolint:errcheck // It ends with the process.

	d := &deployment{podRunner: runner, workstation: filepath.Join(directory, "workstation")}
	require.NoError(t, testca.Create(d.join("test-ca")))
	require.NoError(t, harness.WriteS3Credentials(d.join("s3-credentials")))
	d.clientTLS = testutil.Must(harness.WriteLoopbackCertificate(d.join("public.pem"), "ct.example.com"))
	d.clientTLS.ServerName = "ct.example.com"
	certificate, key, _ := strings.Cut(readFile(d.join("public.pem")), "-----BEGIN PRIVATE")
	for name, content := range map[string]string{
		"roots.pem": readFile(d.join("test-ca", testca.RootsFile)), "cluster.yaml": readBlocks("Start the pods", "yaml")[0],
		"tls/chain.pem": certificate, "tls/key.pem": "-----BEGIN PRIVATE" + key,
	} {
		require.NoError(t, durable.WritePrivateFile(d.join(name), []byte(content)))
	}
	d.editClusterFile("https://s3.example.com", "http://"+listener.Addr().String())
	return d
}

func (d *deployment) join(elements ...string) string {
	return filepath.Join(d.workstation, filepath.Join(elements...))
}

func (d *deployment) editClusterFile(text, replacement string) {
	content := readFile(d.join("cluster.yaml"))
	require.Contains(d.t, content, text)
	require.NoError(d.t, os.WriteFile(d.join("cluster.yaml"), []byte(strings.Replace(content, text, replacement, 1)), 0o600))
}

func (d *deployment) tryScript(script string) (string, error) {
	ctx, cancel := context.WithTimeout(d.t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", readFile("testdata/kubectl.sh")+readBlocks("Start the pods", "sh")[0]+script)
	command.Dir, command.WaitDelay = d.workstation, time.Second
	command.Env = append(os.Environ(), "KUBECONFIG="+d.api.configFile, "HOME="+d.directory, "PATH="+filepath.Dir(d.binary)+":"+os.Getenv("PATH"))
	d.group.Attach(command)
	startTime := time.Now()
	output, err := command.CombinedOutput()
	d.t.Logf("%s\n-- %v after %s:\n%s", strings.TrimSpace(script), err, time.Since(startTime).Round(time.Millisecond), output)
	return string(output), err
}

func (d *deployment) runScript(script string) string {
	output, err := d.tryScript(script)
	require.NoError(d.t, err)
	return output
}

// requireRestarts expects that script starts exactly the containers of names, in order.
func (d *deployment) requireRestarts(names []string, script string) string {
	expected := append(d.listStarts(), names...)
	output := d.runScript(script)
	require.Equal(d.t, expected, d.listStarts())
	return output
}

// requireNoFailure expects a receipt for the first attempt of each submission that the balancer gets while procedure runs.
func (d *deployment) requireNoFailure(shard string, procedure func()) {
	start, _ := config.ParseHalfYear(shard)
	prefix := fmt.Sprintf("https://%s/%s/", net.JoinHostPort(d.hosts["balancer"].Address, "8443"), shard)
	options := harness.NewLoadOptions(submissionRate)
	options.TLS, options.RecordFile, options.DrainTimeout = d.clientTLS, filepath.Join(d.t.TempDir(), "record"), harness.RecoveryTimeout
	options.Target = load.Target{CADirectory: d.join("test-ca"), Logs: []history.Log{{
		Name: shard, Origin: "ct.example.com/" + shard, PublicKey: testutil.Must(targetfile.ReadPublicKey(d.join("log-keys", shard+".pub.pem"))),
		NotAfterStart: start, NotAfterLimit: start.AddDate(0, 6, 0),
		Endpoints: []history.Endpoint{{Name: "balancer", SubmissionPrefix: prefix, MonitoringPrefix: prefix}},
	}}}
	ctx, stop := context.WithCancel(d.t.Context())
	defer stop()
	var report *load.Report
	done := make(chan error, 1)
	go func() {
		var err error
		report, err = load.Run(ctx, options)
		done <- err
	}()
	time.Sleep(time.Second)
	procedure()
	stop()
	require.NoError(d.t, <-done)
	d.t.Logf("%d submissions, latency %+v, longest write gap %.3f s", report.Submissions, report.Latency, report.LongestWriteGap.Seconds)
	result, err := history.Verify(d.t.Context(), history.VerifyOptions{RecordFiles: []string{options.RecordFile}, TLS: options.TLS})
	require.NoError(d.t, err)
	require.NoError(d.t, result.Err())
	require.Positive(d.t, report.Receipts)
	require.Equal(d.t, report.Submissions, report.Receipts)
	require.Zero(d.t, report.Refusals+report.TransportErrors, report.FirstError)
}

// requireEvictionRefusal stops n6, which holds no vote.
func (d *deployment) requireEvictionRefusal() {
	d.runScript(`kubectl -n ct scale statefulset tilelog-n6 --replicas 0
kubectl -n ct wait pdb/tilelog.nodes --for 'jsonpath={.status.disruptionsAllowed}=0'`)
	output, err := d.tryScript(`kubectl create --raw /api/v1/namespaces/ct/pods/tilelog-n1-0/eviction -f - <<< '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "tilelog-n1-0"}}'`)
	require.Error(d.t, err)
	require.Contains(d.t, output, "disruption budget")
	d.requireRestarts([]string{"n6"}, "kubectl -n ct scale statefulset tilelog-n6 --replicas 1; sh kubernetes/restart.sh")
}

func TestGuideOperatesALogWithoutAFailedSubmission(t *testing.T) {
	binaries := enterNamespace(t)
	if binaries == nil {
		return
	}
	d := newDeployment(t, binaries)
	d.editClusterFile("shards:", "  - {name: n6, roles: [read]}\nshards:")
	// The API server then refuses a pod with unsafe settings, and warns of such a template.
	const createNamespace = "kubectl create namespace ct\n"
	output := d.runScript(strings.Replace(readBlocks("Start the pods", "sh")[1], createNamespace,
		createNamespace+"kubectl label namespace ct pod-security.kubernetes.io/enforce=restricted pod-security.kubernetes.io/warn=restricted\n", 1))
	require.NotContains(t, output, "Warning:")

	applyChange := readBlocks("Change the pods", "sh")[0]
	d.requireNoFailure("2027h2", func() {
		d.editClusterFile("  - {name: 2027h2}\n", "  - {name: 2027h2}\n  - {name: 2028h1}\n")
		d.requireRestarts(nil, strings.Replace(applyChange, "operate status", "until operate shard create 2028h1 --confirm 2028h1; do sleep 1; done; operate status", 1))

		d.editClusterFile("s3-credentials}", "s3-credentials, mode: asynchronous}")
		for step := range strings.SplitSeq(*rotationSteps, ",") {
			output = d.requireRestarts(nodeNames, strings.Replace(applyChange, "init", "init --rotate-ca "+step, 1))
		}
		require.Equal(t, 3, strings.Count(output, " asynchronous"))

		d.requireRestarts([]string{"n2"}, readBlocks("Replace a lost volume", "sh")[0])
		require.Len(t, testutil.Must(filepath.Glob(filepath.Join(d.directory, "*", "lost+found"))), len(nodeNames)+1, "n2 has a new volume")
		d.requireEvictionRefusal()
	})
	d.requireNoFailure("2028h1", func() {})
}

// Package manual runs the commands in docs/deployment.md and docs/runbook.md as
// they are printed, against real processes on loopback.
package manual

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/targetfile"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

const (
	scriptTimeout  = 2 * time.Minute
	backgroundRate = 40
)

var (
	// binaries is read-only once the tests run.
	binaries       = harness.Binaries{}
	addressPattern = regexp.MustCompile(`name: (\w+), address: ([\d.]+)`)
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "tilelog-manual-")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(directory)
	if err := binaries.Build(context.Background(), directory, harness.Tilelog, harness.Etcd); err != nil {
		log.Panic(err)
	}
	m.Run()
}

// site is a workstation and its hosts.
type site struct {
	t *testing.T
	// directory contains the workstation's directory, the hosts' and the test CA.
	directory, workstation string
	// clusterFile has the manual's addresses, which basePorts maps to loopback ports.
	clusterFile string
	basePorts   map[string]int
	// publicAddresses is by node name.
	publicAddresses map[string]string
	// hostField, if set, is the Host field of fetchPath's requests.
	hostField   string
	environment []string
	clientTLS   *tls.Config
	group       *process.Group
	ports       ports.Allocator
}

// newSite marks the test as parallel, and writes the files that the deployment starts from.
func newSite(t *testing.T) *site {
	t.Parallel()
	return newSerialSite(t)
}

// newSerialSite is for tests that permit no refusal, which the other tests' use of the processors could cause.
func newSerialSite(t *testing.T) *site {
	group, err := process.NewGroup()
	require.NoError(t, err)
	s := &site{t: t, directory: t.ArtifactDir(), group: group, basePorts: map[string]int{}, publicAddresses: map[string]string{}}
	t.Cleanup(s.close)
	s.workstation = s.join("workstation")
	substitutes, err := filepath.Abs("testdata/bin")
	require.NoError(t, err)
	s.environment = append(os.Environ(), "HOSTS="+s.join("hosts"), "XDG_STATE_HOME="+s.join("state"),
		"PATH="+substitutes+":"+filepath.Dir(binaries[harness.Tilelog])+":"+os.Getenv("PATH"))
	require.NoError(t, testca.Create(s.join("test-ca")))
	s.writeFile("roots.pem", s.readFile(s.join("test-ca", testca.RootsFile)))
	s.issuePublicCertificate("public-ca")
	s.setClusterFile(s.readBlocks("Describe the cluster", "yaml")[0])
	s.writeFile("s3-credentials", "[default]\naws_access_key_id = test\naws_secret_access_key = test\n")
	s.runScript("tilelog config check cluster.yaml")
	// Most procedures start from three nodes.
	for _, text := range []string{"write_set_size:", "name: n4", "name: n5"} {
		s.replaceLine(text, "")
	}
	clear(s.publicAddresses)
	// Nodes must not contact the example's endpoint.
	s.replaceLine("mirror:", "  none\n")
	return s
}

func (s *site) close() {
	s.group.Close()
	s.ports.Close()
	paths, _ := filepath.Glob(s.join("hosts", "*", "log"))
	for _, path := range paths {
		if content := s.readFile(path); s.t.Failed() {
			s.t.Logf("==> %s\n%s", path, content[max(0, len(content)-4000):])
		}
	}
}

func (s *site) join(elements ...string) string {
	return filepath.Join(s.directory, filepath.Join(elements...))
}

func (s *site) readFile(path string) string {
	content, err := os.ReadFile(path)
	require.NoError(s.t, err)
	return string(content)
}

func (s *site) writeFile(name, content string) {
	require.NoError(s.t, durable.WritePrivateFile(filepath.Join(s.workstation, name), []byte(content)))
}

func (s *site) reservePorts(count int) int {
	port, err := s.ports.Reserve(count)
	require.NoError(s.t, err)
	return port
}

// issuePublicCertificate fills tls/ from a new CA, which later clients trust alone.
func (s *site) issuePublicCertificate(authorityName string) {
	authority, err := pki.CreateAuthority(s.join(authorityName))
	require.NoError(s.t, err)
	files, err := authority.Issue(s.join(authorityName, "issued"), "public")
	require.NoError(s.t, err)
	s.writeFile("tls/chain.pem", s.readFile(files.CertificateFile))
	s.writeFile("tls/key.pem", s.readFile(files.KeyFile))
	credentials, err := peer.LoadCredentials(files)
	require.NoError(s.t, err)
	s.clientTLS = credentials.ClientTLSConfig(pki.NodeDNSName("public"))
}

// readBlocks returns the code blocks in language from the manual's section with heading.
func (s *site) readBlocks(heading, language string) (blocks []string) {
	_, section, _ := strings.Cut(s.readFile("../../docs/deployment.md")+s.readFile("../../docs/runbook.md"), "## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	require.NotEmpty(s.t, blocks, "section %q has no %s block", heading, language)
	return blocks
}

func (s *site) setClusterFile(content string) {
	s.clusterFile = content
	s.writeFile("cluster.yaml", addressPattern.ReplaceAllStringFunc(content, func(text string) string {
		match := addressPattern.FindStringSubmatch(text)
		name, address := match[1], match[2]
		if s.basePorts[address] == 0 {
			s.basePorts[address] = s.reservePorts(4)
		}
		s.publicAddresses[name] = ports.FormatAddress(s.basePorts[address])
		return fmt.Sprintf("name: %s, address: 127.0.0.1, host: %s, base_port: %d, data_directory: %q", name, address, s.basePorts[address], s.join("hosts", name, "data"))
	}))
}

// replaceLine replaces the cluster file's line that contains text. $0 is that line.
func (s *site) replaceLine(text, replacement string) {
	require.Contains(s.t, s.clusterFile, text)
	s.setClusterFile(regexp.MustCompile(".*"+regexp.QuoteMeta(text)+".*\n").ReplaceAllString(s.clusterFile, replacement))
}

func (s *site) tryScript(script string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), scriptTimeout)
	defer cancel()
	variables := s.readBlocks("Set up the shell", "sh")[0] + "NODES="
	for _, match := range addressPattern.FindAllStringSubmatch(s.clusterFile, -1) {
		variables += match[1] + `\ `
	}
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", s.readFile("testdata/prompts.sh")+variables+"\n"+script)
	command.Dir, command.Env, command.WaitDelay = s.workstation, s.environment, 5*time.Second
	s.group.Attach(command)
	startTime := time.Now()
	output, err := command.CombinedOutput()
	s.t.Logf("%s\n-- %v after %s:\n%s", strings.TrimSpace(script), err, time.Since(startTime).Round(time.Millisecond), output)
	return string(output), err
}

func (s *site) runScript(script string) string {
	s.t.Helper()
	output, err := s.tryScript(script)
	require.NoError(s.t, err)
	return output
}

// runSection runs every shell block under heading.
func (s *site) runSection(heading string) string {
	s.t.Helper()
	return s.runScript(strings.Join(s.readBlocks(heading, "sh"), ""))
}

func (s *site) requireRefusal(script, expected string) {
	s.t.Helper()
	output, err := s.tryScript(script)
	require.Error(s.t, err)
	require.Contains(s.t, output, expected)
}

func (s *site) waitUntil(check func() error) {
	s.t.Helper()
	require.NoError(s.t, harness.WaitUntil(s.t.Context(), check))
}

// waitForProblem waits until `tilelog status` fails and its output contains expected.
func (s *site) waitForProblem(expected string) {
	s.t.Helper()
	s.waitUntil(func() error {
		if output, err := s.tryScript("sleep 0.3; tilelog status"); err == nil || !strings.Contains(output, expected) {
			return fmt.Errorf("status does not report %q", expected)
		}
		return nil
	})
}

func (s *site) deployCluster() {
	s.runSection("Describe the cluster")
	s.runSection("Start the log")
}

// controlNodes runs a systemctl action on each of the space-separated names.
func (s *site) controlNodes(action, names string) {
	s.runScript(fmt.Sprintf("for node in %s; do ssh $node systemctl %s; done", names, action))
}

func (s *site) fetchPath(node, path string) (string, error) {
	client := http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{TLSClientConfig: s.clientTLS.Clone(), DisableKeepAlives: true}}
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, "https://"+s.publicAddresses[node]+path, nil)
	require.NoError(s.t, err)
	request.Host = s.hostField
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("GET %s: %s: %s", path, response.Status, body)
	}
	return string(body), err
}

// readPath returns the node's first successful answer.
func (s *site) readPath(node, path string) (body string) {
	s.t.Helper()
	s.waitUntil(func() (err error) {
		body, err = s.fetchPath(node, path)
		return err
	})
	return body
}

func (s *site) newLoadOptions(shard string, nodes ...string) load.Options {
	publicKey, err := targetfile.ReadPublicKey(filepath.Join(s.workstation, "log-keys", shard+".pub.pem"))
	require.NoError(s.t, err)
	start, _ := config.ParseHalfYear(shard)
	target := history.Log{Name: shard, Origin: "ct.example.com/" + shard, PublicKey: publicKey, NotAfterStart: start, NotAfterLimit: start.AddDate(0, 6, 0)}
	for _, node := range nodes {
		prefix := fmt.Sprintf("https://%s/%s/", s.publicAddresses[node], shard)
		target.Endpoints = append(target.Endpoints, history.Endpoint{Name: node, SubmissionPrefix: prefix, MonitoringPrefix: prefix})
	}
	options := harness.NewLoadOptions(backgroundRate)
	options.Target, options.TLS = load.Target{Logs: []history.Log{target}, CADirectory: s.join("test-ca")}, s.clientTLS
	return options
}

// submitChains submits new certificates for half a second.
func (s *site) submitChains(shard, node string) *load.Report {
	options := s.newLoadOptions(shard, node)
	options.Duration, options.DrainTimeout = 500*time.Millisecond, harness.RecoveryTimeout
	report, err := load.Run(s.t.Context(), options)
	require.NoError(s.t, err)
	return report
}

// runUnderLoad records traffic to the nodes while procedure runs, and then checks
// the record against the final tree.
func (s *site) runUnderLoad(shard string, nodes []string, procedure func()) *load.Report {
	options := s.newLoadOptions(shard, nodes...)
	options.RecordFile, options.DrainTimeout = filepath.Join(s.t.TempDir(), "record"), harness.RecoveryTimeout
	ctx, stop := context.WithCancel(s.t.Context())
	defer stop()
	var report *load.Report
	done := make(chan error, 1)
	readTreeSize := func() string { return strings.Split(s.readPath(nodes[0], "/"+shard+"/checkpoint"), "\n")[1] }
	initialSize := readTreeSize()
	go func() {
		var err error
		report, err = load.Run(ctx, options)
		done <- err
	}()
	s.waitUntil(func() error {
		if readTreeSize() == initialSize {
			return fmt.Errorf("the tree size is still %s", initialSize)
		}
		return nil
	})
	procedure()
	time.Sleep(2 * options.PollInterval) // The record must include the procedure's outcome.
	stop()
	require.NoError(s.t, <-done)
	result, err := history.Verify(s.t.Context(), history.VerifyOptions{RecordFiles: []string{options.RecordFile}, TLS: options.TLS})
	require.NoError(s.t, err)
	s.requireOnlyFreezeErrors(options.RecordFile)
	delete(result.Violations, history.RuleFinalError) // A freeze causes them, so callers check report.FinalErrors.
	require.NoError(s.t, result.Err())
	require.Zero(s.t, report.Unanswered)
	s.t.Logf("%d receipts, %d final errors, longest write gap %.3f s", report.Receipts, report.FinalErrors, report.LongestWriteGap.Seconds)
	return report
}

// requireOnlyFreezeErrors expects every submission's final error to be 403 shard_frozen.
func (s *site) requireOnlyFreezeErrors(recordFile string) {
	reader, err := history.OpenRecord(recordFile, new(history.Header))
	require.NoError(s.t, err)
	defer reader.Close()
	require.NoError(s.t, reader.ForEach(func(event *history.Event) error {
		isFrozen := event.Status == http.StatusForbidden && strings.Contains(event.Detail, "shard_frozen")
		if event.Kind == history.KindSubmission && event.IsFinalError() && !isFrozen {
			return fmt.Errorf("a submission has status %d, expected 403 shard_frozen: %q", event.Status, event.Detail)
		}
		return nil
	}))
}

// requireNoLoss is runUnderLoad for a procedure during which every submission must get a receipt.
func (s *site) requireNoLoss(nodes string, procedure func()) {
	require.Zero(s.t, s.runUnderLoad("2027h2", strings.Fields(nodes), procedure).FinalErrors)
}

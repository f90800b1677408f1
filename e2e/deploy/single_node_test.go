package deploy

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/operator/admin"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

const singleNodeName = "n1"

// fixtureShard must not change: the fixtures hold its checkpoints.
var fixtureShard = config.Shard{
	Name: "fixture", Origin: "fixture.example/fixture",
	NotAfterStart: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), NotAfterLimit: time.Date(2120, 1, 1, 0, 0, 0, 0, time.UTC),
}

// singleNode is a cluster of one node, so no peer can repair what it fails to read.
type singleNode struct {
	t         *testing.T
	directory string
	bundles   bundle.Directory
	listen    config.Listen
	command   []string
	process   *process.Process
}

// newSingleNode generates a configuration around the roots.pem, and any data/ and
// config/log-keys/, in directory.
func newSingleNode(t *testing.T, directory string) *singleNode {
	var allocator ports.Allocator
	t.Cleanup(allocator.Close)
	port, err := allocator.Reserve(4)
	require.NoError(t, err)
	node := &singleNode{t: t, directory: directory, bundles: bundle.Directory(filepath.Join(directory, "config")), listen: config.Listen{
		Public: ports.FormatAddress(port), Admin: ports.FormatAddress(port + 1), Peer: ports.FormatAddress(port + 2), Lock: ports.FormatAddress(port + 3),
	}}
	require.NoError(t, node.bundles.Generate(bundle.Plan{
		Nodes:  []config.Node{{Name: singleNodeName, Host: singleNodeName, DataDirectory: "../../../data", Listen: node.listen}},
		Shards: []config.Shard{fixtureShard}, RootsFile: filepath.Join(directory, "roots.pem"),
	}))
	node.command = []string{binaries[harness.Tilelog], "serve", "--config", node.bundles.ConfigFile(singleNodeName)}
	return node
}

func (node *singleNode) startProcess() {
	group, err := process.NewGroup()
	require.NoError(node.t, err)
	node.t.Cleanup(func() {
		group.Close()
		if node.t.Failed() {
			node.t.Log(node.readLog())
		}
	})
	node.process, err = group.Start(node.command, nil, filepath.Join(node.directory, "node.log"))
	require.NoError(node.t, err)
}

func (node *singleNode) readLog() string { return readText(node.t, node.directory, "node.log") }

func (node *singleNode) waitUntilReady() {
	require.NoError(node.t, harness.WaitUntil(node.t.Context(), func() error {
		status, err := admin.FetchStatus(node.t.Context(), "http://"+node.listen.Admin)
		if problems := status.Problems(); len(problems) > 0 {
			return fmt.Errorf("the node has problems: %v", problems)
		}
		return err
	}))
}

func (node *singleNode) runOperatorCommand(arguments ...string) string {
	return runProgram(node.t, "", append(append([]string{node.command[0]}, arguments...), "--operator", node.bundles.OperatorDirectory())...)
}

func (node *singleNode) fetchPath(path string, body []byte) []byte {
	return node.fetchURL(fmt.Sprintf("http://%s/%s/%s", node.listen.Public, fixtureShard.Name, path), body)
}

// fetchURL posts body, or sends a GET request if it is nil, until the status is 200.
func (node *singleNode) fetchURL(url string, body []byte) (content []byte) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	require.NoError(node.t, harness.WaitUntil(node.t.Context(), func() error {
		request, err := http.NewRequestWithContext(node.t.Context(), method, url, bytes.NewReader(body))
		require.NoError(node.t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		content, err = io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s has status %d, expected 200: %s", url, response.StatusCode, content)
		}
		return err
	}))
	return content
}

func (node *singleNode) readTreeHead() string {
	treeHead, _, _ := bytes.Cut(node.fetchPath("checkpoint", nil), []byte("\n\n"))
	return string(treeHead)
}

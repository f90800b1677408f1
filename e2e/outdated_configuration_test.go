package e2e

import (
	"encoding/base64"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRootIsRemovedWhileANodeIsDown(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	root := chaintest.IssueCA(nil, "removed root")
	installRoots := func(nodes nodeList, isAccepted bool) {
		for _, node := range nodes {
			configuration := testutil.Must(config.Load(node.GetConfigFile()))
			content := strings.TrimSuffix(string(testutil.Must(os.ReadFile(configuration.RootsFiles[0]))), chaintest.EncodePEM(root))
			if isAccepted {
				content += chaintest.EncodePEM(root)
			}
			require.NoError(t, os.WriteFile(configuration.RootsFiles[0], []byte(content), 0o600))
			configuration.Revision++
			require.NoError(t, configuration.Save(node.GetConfigFile()))
		}
		for _, node := range nodes {
			cluster.waitUntil(func() error {
				body, err := cluster.FetchBody(t.Context(), node.GetShardURL("ct/v1/get-roots"))
				if err == nil && strings.Contains(string(body), base64.StdEncoding.EncodeToString(root.DER)) != isAccepted {
					return fmt.Errorf("%s lists the root: %t, expected %t", node, !isAccepted, isAccepted)
				}
				return err
			})
		}
	}
	installRoots(cluster.Nodes, true)
	// The restart ensures that this node has published its files.
	cluster.restartNodes(cluster.Nodes[0])
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.killNodes(cluster.Nodes[0])
	installRoots(cluster.Nodes[1:], false)
}

func TestShardThatOneNodeLacksIsNotReportedAsUnknown(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{ShardCount: 2})
	node := cluster.Nodes[0]
	configuration := testutil.Must(config.Load(node.GetConfigFile()))
	name := string(configuration.Shards[0].Name)
	configuration.Shards = configuration.Shards[1:]
	require.NoError(t, configuration.Save(node.GetConfigFile()))
	cluster.restartNodes(node)
	for _, path := range []string{"checkpoint", "ct/v1/add-chain"} {
		url := node.GetShardURL(path)
		for url, expected := range map[string]string{url: "configuration lacks shard", strings.Replace(url, name, "1999h1", 1): "unknown_shard"} {
			cluster.waitUntil(func() error {
				_, err := cluster.FetchBody(t.Context(), url)
				if strings.Contains(fmt.Sprint(err), expected) {
					return nil
				}
				require.NotContains(t, fmt.Sprint(err), "unknown_shard")
				return fmt.Errorf("expected %q: %w", expected, err)
			})
		}
	}
}

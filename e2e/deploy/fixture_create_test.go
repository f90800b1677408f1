package deploy

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/operator/dev"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

var newFixtureName = flag.String("create-fixture", "", "make TestCreateFixture write testdata/`NAME`.tar.xz")

// fixtureManifest is manifest.json in a fixture.
type fixtureManifest struct {
	// Exchanges must give the same responses in every later release.
	Exchanges []exchange `json:"exchanges"`
	// TreeHead is the checkpoint without its signatures.
	TreeHead string `json:"tree_head"`
	// NewRequest submits a chain that is not in the log. It is nil if the shard is frozen.
	NewRequest []byte `json:"new_request"`
}

type exchange struct {
	Path         string `json:"path"`
	Request      []byte `json:"request,omitempty"`
	ResponseHash string `json:"response_sha256"`
}

func formatHash(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// TestCreateFixture logs certificates both in a sealed segment and in the tail.
func TestCreateFixture(t *testing.T) {
	if *newFixtureName == "" {
		t.Skip("-create-fixture is not set")
	}
	archive := filepath.Join("testdata", *newFixtureName+".tar.xz")
	require.NoFileExists(t, archive, "a fixture is never replaced")
	directory := t.TempDir()
	require.NoError(t, testca.Create(directory))
	authority, err := testca.Open(directory)
	require.NoError(t, err)
	issuer := authority.Issuers[testca.IssuerIndex(testca.P256, 0)]
	issueRequest := func(isPrecertificate bool) []byte {
		options := testca.LeafOptions{NotBefore: time.Now(), NotAfter: time.Now().AddDate(0, 1, 0), Precertificate: isPrecertificate}
		_, _ = rand.Read(options.Seed[:])
		leaf, err := issuer.IssueLeaf(options)
		require.NoError(t, err)
		return harness.EncodeChain(append([][]byte{leaf.DER}, issuer.Chain...))
	}

	node := newSingleNode(t, directory)
	node.startProcess()
	require.NoError(t, dev.CreateShards(t.Context(), node.bundles, singleNodeName))
	manifest := fixtureManifest{NewRequest: issueRequest(false)}
	recordExchange := func(path string, request []byte) {
		manifest.Exchanges = append(manifest.Exchanges, exchange{path, request, formatHash(node.fetchPath(path, request))})
	}
	recordSubmissions := func() {
		recordExchange(harness.AddChainPath, issueRequest(false))
		recordExchange("ct/v1/add-pre-chain", issueRequest(true))
	}
	recordSubmissions()
	node.fillSegment()
	recordSubmissions()
	for _, path := range []string{"tile/data/000", "tile/data/256.p/4", "tile/0/255", "tile/1/000", "tile/2/000.p/1", "issuer/" + formatHash(issuer.Chain[0])} {
		recordExchange(path, nil)
	}
	manifest.TreeHead = node.readTreeHead()
	node.runOperatorCommand("status", "--wait", "30s")
	require.NoError(t, node.process.Stop(t.Context(), os.Interrupt))

	content, err := json.MarshalIndent(manifest, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "manifest.json"), content, 0o600))
	runProgram(t, "", "tar", "--create", "--use-compress-program=xz -9", "--sparse", "--hole-detection=raw", "--numeric-owner", "--file", archive, "--directory", directory,
		"manifest.json", "roots.pem", "config/log-keys", "config/nodes/n1/config.yaml", "data")
}

// fillSegment adds ct.SegmentSize entries, and waits until the first segment has
// left the WAL. The entries bypass validation, so that two bytes suffice for each.
func (node *singleNode) fillSegment() {
	t := node.t
	configuration, err := config.Load(node.bundles.ConfigFile(singleNodeName))
	require.NoError(t, err)
	credentials, err := peer.LoadCredentials(configuration.ClusterTLS)
	require.NoError(t, err)
	pool := peer.NewPool(credentials)
	defer pool.Close()
	pool.SetAddress(singleNodeName, node.listen.Peer)
	connection, err := operator.Connect(t.Context(), node.bundles.OperatorDirectory())
	require.NoError(t, err)
	defer connection.Close()

	submissions := make([]sequencer.Submission, ct.SegmentSize)
	for index := range submissions {
		entry := ct.Entry{Certificate: binary.BigEndian.AppendUint16(nil, uint16(index))}
		submissions[index].Leaf, err = entry.Encode()
		require.NoError(t, err)
	}
	client := sequencer.NewClient(sequencer.ClientOptions{
		Pool: pool, Nodes: configuration.SeedNodes, Shards: configuration.ShardNames(), WriteSets: connection.WriteSets,
	})
	_, err = client.Submit(t.Context(), fixtureShard.Name, submissions)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := connection.WriteSets.ReadKeys(t.Context(), fixtureShard.Name, 0, 1)
		return errors.Is(err, writeset.ErrSealed)
	}, 2*time.Minute, 100*time.Millisecond)
}

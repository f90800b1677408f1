package deploy

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/commit/marker"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

const firstFixture = "testdata/format-1.tar.xz"

func extractFixture(t *testing.T, archive string) *singleNode {
	directory := t.TempDir()
	runProgram(t, "", "tar", "--extract", "--no-same-owner", "--file", archive, "--directory", directory)
	// The extracted directory is a copy, from which a node alone would never resume.
	require.NoError(t, marker.Refresh(filepath.Join(directory, "data")))
	_, err := config.Load(filepath.Join(directory, "config/nodes/n1/config.yaml"))
	require.NoError(t, err)
	// The bundle is generated again, because certificates expire and ports may be in use.
	_, err = pki.CreateAuthority(filepath.Join(directory, "config/ca"))
	require.NoError(t, err)
	return newSingleNode(t, directory)
}

func TestEveryFixtureOpens(t *testing.T) {
	archives, _ := filepath.Glob("testdata/*.tar.xz")
	require.Contains(t, archives, firstFixture)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			node := extractFixture(t, archive)
			var manifest fixtureManifest
			require.NoError(t, json.Unmarshal([]byte(readText(t, node.directory, "manifest.json")), &manifest))
			node.startProcess()
			node.waitUntilReady()
			require.NotEmpty(t, manifest.Exchanges)
			for _, expected := range manifest.Exchanges {
				require.Equal(t, expected.ResponseHash, formatHash(node.fetchPath(expected.Path, expected.Request)), expected.Path)
			}
			require.Equal(t, manifest.TreeHead, node.readTreeHead())
			node.runOperatorCommand("fsck", string(fixtureShard.Name))
			if manifest.NewRequest == nil {
				require.Contains(t, string(node.fetchPath("log.v3.json", nil)), "final_tree_head")
			} else {
				node.fetchPath(harness.AddChainPath, manifest.NewRequest)
				require.NotEqual(t, manifest.TreeHead, node.readTreeHead())
			}
			require.NotRegexp(t, `(?i)ignoring|damaged|corrupt|discard`, node.readLog())
			metrics := node.fetchURL("http://"+node.listen.Admin+"/metrics", nil)
			require.Contains(t, string(metrics), "\ntilelog_dedup_built_keys_total 0\n", "the index must be read, not rebuilt")
		})
	}
}

func TestFilesOfOperatorsAndMonitorsOpen(t *testing.T) {
	const archive = "testdata/format-1-frozen.tar.xz"
	node := extractFixture(t, archive)
	runProgram(t, node.directory, node.command[0], "config", "check", "cluster.yaml")
	node.startProcess()
	node.waitUntilReady()
	runProgram(t, node.directory, node.command[0], "monitor", "--once", "--url", "http://"+node.listen.Public, "--state-directory", "monitor")
	require.Len(t, hashFiles(t, filepath.Join(node.directory, "monitor")), 1, "the monitor must use the stored file")

	// extractFixture has generated the operator directory again.
	runProgram(t, "", "tar", "--extract", "--no-same-owner", "--file", archive, "--directory", node.directory, "config/operator")
	_, logs, err := config.LoadOperator(node.bundles.OperatorDirectory())
	require.NoError(t, err)
	require.Equal(t, fixtureShard.Origin, logs[0].Origin)
}

// hashFiles returns the hash of root, or of each file below it.
func hashFiles(t *testing.T, root string) map[string]string {
	hashes := map[string]string{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			hashes[path] = formatHash([]byte(readText(t, path)))
		}
		return err
	}))
	return hashes
}

// versionEdit gives the file or directory at path a later version, and returns its new path.
type versionEdit func(t *testing.T, path string) string

func editContent(edit func([]byte) []byte) versionEdit {
	return func(t *testing.T, path string) string {
		require.NoError(t, os.WriteFile(path, edit([]byte(readText(t, path))), 0o600))
		return path
	}
}

func TestNewerFormatIsRefusedAndUntouched(t *testing.T) {
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	editText := editContent(func(content []byte) []byte {
		return regexp.MustCompile(`(version"?: ?)1`).ReplaceAll(content, []byte("${1}2"))
	})
	for _, test := range []struct {
		name, pathPattern, expectedMessage string
		edit                               versionEdit
		keepsRunning                       bool
	}{
		{name: "configuration", pathPattern: "config/nodes/n1/config.yaml", expectedMessage: "configuration format version 2", edit: editText},
		{name: "membership", pathPattern: "data/nodes.json", expectedMessage: "nodes.json has version 2", edit: editText},
		{name: "roots", pathPattern: "data/roots.json", expectedMessage: "root state format version 2", edit: editText},
		{name: "directory", pathPattern: "data", expectedMessage: "data has format version 4", edit: func(t *testing.T, path string) string {
			require.NoError(t, os.WriteFile(filepath.Join(path, "format-4"), nil, 0o600))
			return path
		}},
		{name: "index", pathPattern: "data/dedup/v1-*", expectedMessage: "has format version 2", edit: func(t *testing.T, path string) string {
			newPath := strings.Replace(path, "dedup/v1-", "dedup/v2-", 1)
			require.NoError(t, os.Rename(path, newPath))
			return newPath
		}},
		{name: "WAL", pathPattern: "data/wal/*/*.wal", expectedMessage: "WAL format version 4", edit: editContent(func(content []byte) []byte {
			content[23] = 4
			binary.BigEndian.PutUint32(content, crc32.Checksum(content[4:24], castagnoli))
			return content
		})},
		{name: "segment", pathPattern: "data/segments/*/*.seg*", expectedMessage: "unsupported segment format version", keepsRunning: true,
			edit: editContent(func(content []byte) []byte {
				content[11] = 3
				binary.BigEndian.PutUint32(content[12:], crc32.Checksum(content[:12], castagnoli))
				return content
			})},
	} {
		t.Run(test.name, func(t *testing.T) {
			node := extractFixture(t, firstFixture)
			paths, _ := filepath.Glob(filepath.Join(node.directory, test.pathPattern))
			require.NotEmpty(t, paths)
			path := test.edit(t, paths[len(paths)-1])
			expectedHashes := hashFiles(t, path)
			ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
			defer cancel()
			if test.keepsRunning {
				node.startProcess()
				require.Eventually(t, func() bool { return strings.Contains(node.readLog(), test.expectedMessage) }, harness.RecoveryTimeout, 50*time.Millisecond)
				require.NoError(t, node.process.Stop(t.Context(), os.Interrupt))
			} else {
				output, err := exec.CommandContext(ctx, node.command[0], node.command[1:]...).CombinedOutput()
				require.EqualError(t, err, "exit status 1", "%s", output)
				require.Contains(t, string(output), test.expectedMessage)
			}
			require.Equal(t, expectedHashes, hashFiles(t, path))
		})
	}
}

package fence

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

func acceptTree(context.Context, FinalTree) error { return nil }

func TestSunlightFenceCoversStagedEntries(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("sqlite3 is not installed")
	}
	generateLog, _ := synthetictest.NewGenerator(t)
	published, committed := generateLog(250), generateLog(260)
	log, database := committed.Signer.Log, filepath.Join(t.TempDir(), "it's a.db")
	runSQL := func(format string, arguments ...any) string {
		output, err := exec.CommandContext(t.Context(), "sqlite3", database, fmt.Sprintf(format, arguments...)).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return strings.TrimSpace(string(output))
	}
	var bundle bytes.Buffer
	archive := tar.NewWriter(&bundle)
	for _, path := range []string{"tile/data/000", "tile/data/001.p/4", "tile/0/000", "tile/0/001.p/4", "tile/1/000.p/1"} {
		content, err := committed.ReadObject(t.Context(), path)
		require.NoError(t, err)
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: path, Size: int64(len(content))}))
		_, err = archive.Write(content)
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	source := func(ctx context.Context, path string) ([]byte, error) {
		if path == fmt.Sprintf("staging/260-%x", committed.Checkpoint.Root[:]) {
			return segment.CompressTile(bundle.Bytes()), nil
		}
		return published.ReadObject(ctx, path)
	}

	_, err := NewSunlightFence(database)(t.Context(), log, source, acceptTree)
	require.ErrorIs(t, err, os.ErrNotExist)
	runSQL("CREATE TABLE checkpoints (logID BLOB PRIMARY KEY, body BLOB NOT NULL) STRICT; INSERT INTO checkpoints VALUES (x'01', x'02')")
	_, err = NewSunlightFence(database)(t.Context(), log, source, acceptTree)
	require.ErrorContains(t, err, "no record")
	runSQL("INSERT INTO checkpoints VALUES (x'%x', x'%x')", log.ID, generateLog(249).Checkpoint.Note)
	_, err = NewSunlightFence(database)(t.Context(), log, source, acceptTree)
	require.ErrorContains(t, err, "older than the published checkpoint")

	runSQL("REPLACE INTO checkpoints VALUES (x'%x', x'%x')", log.ID, committed.Checkpoint.Note)
	for range 2 {
		final, err := NewSunlightFence(database)(t.Context(), log, source, acceptTree)
		require.NoError(t, err)
		require.Equal(t, committed.Checkpoint.TreeHead, final.TreeHead)
		tree, err := staticlog.OpenTree(t.Context(), final.Source, final.TreeHead, nil)
		require.NoError(t, err)
		_, leaves, err := tree.ReadEntries(t.Context(), 1)
		require.NoError(t, err)
		require.Len(t, leaves, 4)
		require.Equal(t, fmt.Sprintf("02\n%X%X", Marker, committed.Checkpoint.Note), runSQL("SELECT hex(body) FROM checkpoints ORDER BY length(logID)"))
	}
}

func TestTesseraCTFenceKeepsTreeState(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	generateOtherLog, _ := synthetictest.NewGenerator(t)
	published, committed, other, directory := generateLog(5), generateLog(9), generateOtherLog(5), t.TempDir()
	require.NoError(t, published.WriteDirectory(t.Context(), directory))
	state, err := json.Marshal(map[string]any{"size": committed.Size, "root": committed.Checkpoint.Root[:]})
	require.NoError(t, err)
	stateFile := filepath.Join(directory, ".state/treeState")
	require.NoError(t, os.Mkdir(filepath.Dir(stateFile), 0o700))
	for _, path := range []string{stateFile, stateFile + ".lock", filepath.Join(directory, ".state/publish.lock")} {
		require.NoError(t, os.WriteFile(path, state, 0o600))
	}
	requireState := func(expected string) {
		content, err := os.ReadFile(stateFile)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}

	_, err = NewTesseraCTFence(directory)(t.Context(), other.Signer.Log, other.ReadObject, acceptTree)
	require.ErrorContains(t, err, "the key or the origin differs")
	requireState(string(state))
	for range 2 {
		final, err := NewTesseraCTFence(directory)(t.Context(), published.Signer.Log, published.ReadObject, acceptTree)
		require.NoError(t, err)
		require.Equal(t, committed.Checkpoint.Root, final.Root)
		requireState(Marker + string(state))
	}
}

func TestKeyFence(t *testing.T) {
	generateLog, keyFile := synthetictest.NewGenerator(t)
	_, otherKeyFile := synthetictest.NewGenerator(t)
	log := generateLog(5)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	applyFence := func(keyFile string, checkpoint []byte) (FinalTree, error) {
		key := Key{File: keyFile, Address: listener.Addr().String(), FinalCheckpointFile: filepath.Join(t.TempDir(), "checkpoint")}
		require.NoError(t, os.WriteFile(key.FinalCheckpointFile, checkpoint, 0o600))
		return key.Apply(t.Context(), log.Signer.Log, log.ReadObject, acceptTree)
	}
	_, err = applyFence(keyFile, log.Checkpoint.Note)
	require.ErrorContains(t, err, "still listens")
	require.FileExists(t, keyFile)
	// The fence's connection keeps the port in use, so that no concurrent test is assigned it.
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, listener.Close())
	_, err = applyFence(otherKeyFile, log.Checkpoint.Note)
	require.ErrorContains(t, err, "is not the key")
	_, err = applyFence(keyFile+".misspelled", log.Checkpoint.Note)
	require.ErrorIs(t, err, os.ErrNotExist)
	_, err = applyFence(keyFile, generateLog(4).Checkpoint.Note)
	require.ErrorContains(t, err, "older than the published checkpoint")

	final, err := applyFence(keyFile, []byte("\ufeff"+strings.ReplaceAll(string(log.Checkpoint.Note), "\n", "\r\n")))
	require.NoError(t, err)
	require.Equal(t, log.Checkpoint.TreeHead, final.TreeHead)
	require.NoFileExists(t, keyFile)
	require.FileExists(t, keyFile+KeySuffix)
}

func TestObservationFenceRefusesRunningSource(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log := generateLog(5)
	synctest.Test(t, func(t *testing.T) {
		head := log.Checkpoint.TreeHead
		_, err := NewObservationFence(0)(t.Context(), log.Signer.Log, func(context.Context, string) ([]byte, error) {
			head.Timestamp++
			checkpoint, err := log.Signer.SignCheckpoint(head)
			return checkpoint.Note, err
		}, acceptTree)
		require.ErrorContains(t, err, "still publishes")
	})
}

func TestObservationFenceWaitsForMinCheckpointAge(t *testing.T) {
	generateLog, _ := synthetictest.NewGenerator(t)
	log := generateLog(5)
	for name, test := range map[string]struct {
		age, republishInterval, expectedDuration time.Duration
		isAccepted                               bool
	}{
		"running idle source":     {0, 30 * time.Second, 30 * time.Second, false},
		"recently stopped source": {time.Minute, time.Hour, time.Minute, true},
		"old checkpoint":          {time.Hour, time.Hour, observationDuration, true},
		"future timestamp":        {-time.Hour, time.Hour, DefaultMinCheckpointAge, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			head, start := log.Checkpoint.TreeHead, time.Now()
			_, err := NewObservationFence(DefaultMinCheckpointAge)(t.Context(), log.Signer.Log, func(context.Context, string) ([]byte, error) {
				head.Timestamp = ct.NewTimestamp(start.Add(time.Since(start).Truncate(test.republishInterval) - test.age))
				checkpoint, err := log.Signer.SignCheckpoint(head)
				return checkpoint.Note, err
			}, acceptTree)
			require.Equal(t, test.isAccepted, err == nil, "%s: %v", name, err)
			require.Equal(t, test.expectedDuration, time.Since(start), name)
		})
	}
}

package harness

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// RunOperatorCommand is RunCommand with the cluster's operator directory, for at most RecoveryTimeout.
func (cluster *Cluster) RunOperatorCommand(ctx context.Context, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, RecoveryTimeout)
	defer cancel()
	return cluster.runAsOperator(ctx, arguments...)
}

func (cluster *Cluster) runAsOperator(ctx context.Context, arguments ...string) (string, error) {
	return cluster.RunCommand(ctx, append(arguments, "--operator", cluster.GetBundles().OperatorDirectory())...)
}

// certificateInterval is the distance between the real certificates of a synthetic log.
const certificateInterval = 512

// ImportSyntheticLogs creates each shard of a cluster with Options.SkipCreation by importing segmentCount sealed segments.
func (cluster *Cluster) ImportSyntheticLogs(ctx context.Context, segmentCount int) error {
	return cluster.ImportSyntheticEntries(ctx, ct.TreeSize(segmentCount*ct.SegmentSize))
}

// ImportSyntheticEntries is ImportSyntheticLogs for any tree size.
func (cluster *Cluster) ImportSyntheticEntries(ctx context.Context, treeSize ct.TreeSize) error {
	node, err := config.Load(cluster.Nodes[0].GetConfigFile())
	if err != nil {
		return err
	}
	keys, err := node.LoadKeys()
	if err != nil {
		return err
	}
	sources := filepath.Join(cluster.Directory, "sources")
	defer os.RemoveAll(sources)
	for index, log := range cluster.Target.Logs {
		source, err := synthetic.New(ctx, synthetic.Options{
			Signer: keys.Signers[index], Size: treeSize, CheckpointTimestamp: ct.NewTimestamp(time.Now()),
			CertificateInterval: certificateInterval, CA: cluster.authority, NotAfter: log.NotAfterLimit.Add(-time.Hour),
		})
		if err != nil {
			return err
		}
		directory := filepath.Join(sources, log.Name)
		if err := writeTesseraCTDirectory(ctx, source, directory); err != nil {
			return err
		}
		if _, err := cluster.runAsOperator(ctx, "import", "cutover", log.Name, directory, "--tesseract-directory", directory,
			"--final-checkpoint", filepath.Join(directory, ct.CheckpointPath)); err != nil {
			return err
		}
	}
	return WaitUntilReady(ctx, cluster.Nodes...)
}

// ResubmitImportedEntry submits a certificate of ImportSyntheticLogs to node, and verifies that the receipt is the original one.
func (cluster *Cluster) ResubmitImportedEntry(ctx context.Context, node *Node, index ct.LeafIndex) error {
	configuration, err := config.Load(node.GetConfigFile())
	if err != nil {
		return err
	}
	keys, err := configuration.LoadKeys()
	if err != nil {
		return err
	}
	options := synthetic.Options{
		Signer: keys.Signers[0], CertificateInterval: certificateInterval, CA: cluster.authority, NotAfter: cluster.Target.Logs[0].NotAfterLimit.Add(-time.Hour),
	}
	_, err = options.Resubmit(ctx, http.DefaultClient, node.GetShardURL(""), index)
	return err
}

func writeTesseraCTDirectory(ctx context.Context, source *synthetic.Log, directory string) error {
	state, err := json.Marshal(struct {
		Size ct.TreeSize `json:"size"`
		Root []byte      `json:"root"`
	}{source.Size, source.Checkpoint.Root[:]})
	err = errors.Join(err, source.WriteDirectory(ctx, directory), os.Mkdir(filepath.Join(directory, ".state"), 0o700))
	for name, content := range map[string][]byte{"treeState": state, "treeState.lock": nil, "publish.lock": nil} {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, ".state", name), content, 0o600))
	}
	return err
}

// VerifyStorage runs fsck on each shard, which checks every copy of the segments, the tail and the index.
func (cluster *Cluster) VerifyStorage(ctx context.Context) error {
	for _, log := range cluster.Target.Logs {
		if _, err := cluster.runAsOperator(ctx, "fsck", log.Name); err != nil {
			return err
		}
	}
	return nil
}

// WaitUntilSynchronous waits until every shard's commits wait for the mirror, and the bucket has all of their entries.
func (cluster *Cluster) WaitUntilSynchronous(ctx context.Context) error {
	err := WaitForStatus(ctx, cluster.Nodes[:1], "synchronous shards", func(status Status) bool {
		return len(status.Shards) > 0 && !slices.ContainsFunc(status.Shards, func(shard ShardStatus) bool { return shard.MirrorMode != "synchronous" })
	})
	if err != nil {
		return err
	}
	return WaitUntil(ctx, func() error {
		output, err := cluster.RunOperatorCommand(ctx, "recover", "--dry-run")
		if strings.Contains(output, "the bucket is incomplete") {
			return errors.New(output)
		}
		return err
	})
}

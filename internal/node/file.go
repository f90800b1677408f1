package node

import (
	"bytes"
	"fmt"
	"os"
	"slices"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// loadedFile is one immutable version of the node's file, with its keys. Versions differ only in shards, seeds and revision.
type loadedFile struct {
	*config.Node
	config.Keys
	content       []byte
	restartDigest config.RestartDigest
	// reloadState has no former shards.
	reloadState config.ReloadState
}

// loadFile fails if the file is replaced meanwhile, because its digests would describe another one.
func loadFile(path string) (file *loadedFile, err error) {
	file = new(loadedFile)
	if file.content, err = os.ReadFile(path); err != nil {
		return nil, err
	}
	// If the other files change meanwhile, an earlier digest can only cause another restart.
	if file.restartDigest, err = config.ComputeRestartDigest(path); err != nil {
		return nil, err
	}
	if file.reloadState.BootDigest, err = config.ComputeBootDigest(path); err != nil {
		return nil, err
	}
	if file.Node, err = config.Load(path); err != nil {
		return nil, err
	}
	if file.Keys, err = file.LoadKeys(); err != nil {
		return nil, err
	}
	if !file.isInstalledAt(path) {
		return nil, fmt.Errorf("%s was replaced while it was read", path)
	}
	file.reloadState.Revision = file.Revision
	for _, log := range file.Logs {
		file.reloadState.Shards = append(file.reloadState.Shards, config.NewShardIdentity(log))
	}
	return file, nil
}

// isInstalledAt compares content, which also covers a replaced symbolic link.
func (f *loadedFile) isInstalledAt(path string) bool {
	content, err := os.ReadFile(path)
	return err == nil && bytes.Equal(content, f.content)
}

// listLogsMissingFrom returns the logs of f that other lacks.
func (f *loadedFile) listLogsMissingFrom(other *loadedFile) []*ct.Log {
	return slices.DeleteFunc(slices.Clone(f.Logs), func(log *ct.Log) bool {
		return slices.ContainsFunc(other.Logs, func(otherLog *ct.Log) bool { return otherLog.ID == log.ID })
	})
}

// findSigner returns nil on a node without log keys.
func (f *loadedFile) findSigner(name ct.ShardName) *ct.Signer {
	if index := slices.IndexFunc(f.Signers, func(signer *ct.Signer) bool { return signer.Name == name }); index >= 0 {
		return f.Signers[index]
	}
	return nil
}

// getFile returns the version that the node runs. Every component has its shards, or has had them.
func (n *node) getFile() *loadedFile { return n.file.Load() }

package bundle

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// listOperatorDirectories returns paths relative to d, with the unnamed operator's first.
func listOperatorDirectories(operators []topology.NodeName) []string {
	directories := []string{"operator"}
	for _, name := range operators {
		directories = append(directories, filepath.Join("operators", string(name)))
	}
	return directories
}

// isNewKey reports whether no earlier run has completed the shard's key files.
func (d Directory) isNewKey(shard ct.ShardName) bool {
	return !slices.ContainsFunc(d.ListKeyFiles(shard), func(path string) bool { return path != privateKeyPath(shard) })
}

func (d Directory) markKeyUnused(id ct.LogID, operators []topology.NodeName, isKeyNew bool) (err error) {
	for _, directory := range listOperatorDirectories(operators) {
		err = errors.Join(err, config.WriteKeyMarker(d.join(directory, config.FormatUnusedKeyPath(id)), isKeyNew))
	}
	return err
}

// MergeUnusedKeys deletes each marker of config.FormatUnusedKeyPath that one of the operator
// directories lacks, and copies the others to the directories of new operators.
func (d Directory) MergeUnusedKeys(operators []topology.NodeName) (err error) {
	directories := listOperatorDirectories(operators)
	for _, source := range directories {
		paths, _ := fs.Glob(os.DirFS(d.join(source)), config.UnusedKeysDirectory+"/*") // The pattern is valid.
		for _, path := range paths {
			isUsed := slices.ContainsFunc(directories, func(directory string) bool {
				isNew := directory != directories[0] && d.isMissing(filepath.Join(directory, config.OperatorFile))
				return !isNew && d.isMissing(filepath.Join(directory, path))
			})
			for _, directory := range directories {
				if isUsed {
					err = errors.Join(err, config.RemoveKeyMarker(d.join(directory, path)))
				} else if d.isMissing(filepath.Join(directory, path)) {
					err = errors.Join(err, config.WriteKeyMarker(d.join(directory, path), config.IsOriginalKeyMarker(d.join(source, path))))
				}
			}
		}
	}
	return err
}

// HasOnlyUnusedKeys reports whether the operator directory shows that none of its shards was ever created.
func (d Directory) HasOnlyUnusedKeys() bool {
	_, logs, err := config.LoadOperator(d.OperatorDirectory())
	return err == nil && !slices.ContainsFunc(logs, func(log *ct.Log) bool { return !config.HasKeyMarker(d.OperatorDirectory(), log.ID) })
}

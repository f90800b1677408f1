package bundle

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/config"
)

// OperatorSnapshot has, by path, the files with which the operator directories and the load balancer describe the cluster.
// It omits their certificates, which follow the CA.
type OperatorSnapshot map[string][]byte

// ReadOperatorSnapshot returns the files that Generate may replace or delete.
func (d Directory) ReadOperatorSnapshot() (OperatorSnapshot, error) {
	directories := []string{d.OperatorDirectory()}
	entries, _ := os.ReadDir(d.join("operators")) // It is optional.
	for _, entry := range entries {
		if entry.IsDir() {
			directories = append(directories, d.join("operators", entry.Name()))
		}
	}
	snapshot := OperatorSnapshot{}
	if content, err := os.ReadFile(d.BalancerFile()); err == nil { // It is optional.
		snapshot[d.BalancerFile()] = content
	}
	for _, directory := range directories {
		err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
			isDescription := path == config.OperatorFile || strings.HasPrefix(path, "log-keys/") || strings.HasPrefix(path, copiedFilesPrefix)
			if err == nil && isDescription && !entry.IsDir() {
				path = filepath.Join(directory, path)
				snapshot[path], err = os.ReadFile(path)
			}
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return snapshot, nil
}

// Restore writes the files back.
func (s OperatorSnapshot) Restore() (err error) {
	for path, content := range s {
		writeFile := durable.WritePrivateFile
		if filepath.Base(path) == config.OperatorFile {
			writeFile = durable.WriteFile
		}
		err = errors.Join(err, writeFile(path, content))
	}
	return err
}

package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/format/ct"
)

// UnusedKeysDirectory is in an operator directory. It has an empty marker file for each log key from its
// first `tilelog init` until a command sees its shard. It is not in the key backup, which predates the creation.
const UnusedKeysDirectory = "unused-keys"

// FormatUnusedKeyPath returns the path of a key's marker, relative to an operator directory.
func FormatUnusedKeyPath(id ct.LogID) string { return fmt.Sprintf("%s/%x", UnusedKeysDirectory, id[:]) }

// IsKeyUnused reports whether operatorDirectory has the key's marker.
func IsKeyUnused(operatorDirectory string, id ct.LogID) bool {
	_, err := os.Stat(filepath.Join(operatorDirectory, FormatUnusedKeyPath(id)))
	return err == nil
}

// MarkKeyUsed durably deletes the key's marker from operatorDirectory, if it exists.
func MarkKeyUsed(operatorDirectory string, id ct.LogID) error {
	path := filepath.Join(operatorDirectory, FormatUnusedKeyPath(id))
	// On a read-only file system, the removal of a missing file fails with another error.
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

package config

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/commit/marker"
	"navarretrust.example/tilelog/internal/format/ct"
)

// UnusedKeysDirectory is in an operator directory. It has a marker file for each log key from its first
// `tilelog init` until a command sees its shard. It is not in the key backup, which predates the creation.
// The marker holds its own file identity, or is empty if the key may have signed before that run.
const UnusedKeysDirectory = "unused-keys"

// FormatUnusedKeyPath returns the path of a key's marker, relative to an operator directory.
func FormatUnusedKeyPath(id ct.LogID) string { return fmt.Sprintf("%s/%x", UnusedKeysDirectory, id[:]) }

// HasKeyMarker reports whether operatorDirectory has the key's marker, which may be a copy from before the shard's creation.
func HasKeyMarker(operatorDirectory string, id ct.LogID) bool {
	_, err := os.Stat(filepath.Join(operatorDirectory, FormatUnusedKeyPath(id)))
	return err == nil
}

// IsKeyUnused reports whether operatorDirectory has the original marker of a key that was new.
func IsKeyUnused(operatorDirectory string, id ct.LogID) bool {
	return IsOriginalKeyMarker(filepath.Join(operatorDirectory, FormatUnusedKeyPath(id)))
}

// IsOriginalKeyMarker reports whether the file at path holds its own identity.
func IsOriginalKeyMarker(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	content, readErr := io.ReadAll(file)
	identity, err := marker.FormatIdentity(file)
	return readErr == nil && err == nil && string(content) == identity
}

// WriteKeyMarker creates a marker at path. It stays empty unless isKeyNew, and the file system identifies its files.
func WriteKeyMarker(path string, isKeyNew bool) error {
	if err := durable.WriteFile(path, nil); err != nil || !isKeyNew {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	identity, _ := marker.FormatIdentity(file) // It is empty after an error.
	_, err = file.WriteString(identity)
	return errors.Join(err, file.Sync(), file.Close())
}

// MarkKeyUsed durably deletes the key's marker from operatorDirectory, if it exists.
func MarkKeyUsed(operatorDirectory string, id ct.LogID) error {
	path := filepath.Join(operatorDirectory, FormatUnusedKeyPath(id))
	// On a read-only file system, the removal of a missing file fails with another error.
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return RemoveKeyMarker(path)
}

// RemoveKeyMarker durably deletes the marker at path. It first empties it, because a backup may be a hard link to it.
func RemoveKeyMarker(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if removalErr := os.RemoveAll(path); removalErr != nil {
		return errors.Join(err, removalErr)
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

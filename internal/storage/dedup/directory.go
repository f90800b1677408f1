package dedup

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"navarretrust.example/tilelog/internal/format/ct"
)

// A store's directory is named v<formatVersion>-<log ID>. With the version in
// the name, damaged content cannot pass for a newer format.
const (
	formatVersion   = 1
	discardedSuffix = ".discarded"
)

func getStorePath(directory string, logID ct.LogID) string {
	return filepath.Join(directory, fmt.Sprintf("v%d-%s", formatVersion, hex.EncodeToString(logID[:])))
}

// prepareDirectory creates directory, refuses newer formats, and finishes interrupted deletions.
func prepareDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path, version := filepath.Join(directory, entry.Name()), 0
		if _, err := fmt.Sscanf(entry.Name(), "v%d-", &version); err == nil && version > formatVersion {
			return fmt.Errorf("deduplication store %s has format version %d; this release reads version %d", path, version, formatVersion)
		}
		if strings.HasSuffix(path, discardedSuffix) {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteStore renames the directory first, so that a crash leaves no partial store.
func deleteStore(path string) error {
	if err := os.Rename(path, path+discardedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(path + discardedSuffix)
}

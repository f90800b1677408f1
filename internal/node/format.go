package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"navarretrust.example/tilelog/internal/base/durable"
)

// directoryFormatVersion covers what has no version of its own that could be told
// from damage: the directory's layout, the copy marker, tombstones and etcd's
// files. A release that changes any of them first creates the empty file
// format-N. A directory without such a file has version 1.
const directoryFormatVersion = 3

// checkDirectoryFormat refuses a later release's directory, and makes earlier
// releases refuse this one.
func checkDirectoryFormat(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		var version int
		if _, err := fmt.Sscanf(entry.Name(), "format-%d", &version); err == nil && version > directoryFormatVersion {
			return fmt.Errorf("data directory %s has format version %d, but this release reads up to version %d", directory, version, directoryFormatVersion)
		}
	}
	name := fmt.Sprintf("format-%d", directoryFormatVersion)
	if err != nil || slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == name }) {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, name), nil)
}

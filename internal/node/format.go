package node

import (
	"fmt"
	"os"
)

// directoryFormatVersion covers what has no version of its own that could be told
// from damage: the directory's layout, the copy marker, tombstones and etcd's
// files. A release that changes any of them first creates the empty file
// format-N. A directory without such a file has version 1.
const directoryFormatVersion = 1

func checkDirectoryFormat(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		var version int
		if _, err := fmt.Sscanf(entry.Name(), "format-%d", &version); err == nil && version > directoryFormatVersion {
			return fmt.Errorf("data directory %s has format version %d, but this release reads version %d", directory, version, directoryFormatVersion)
		}
	}
	return err
}

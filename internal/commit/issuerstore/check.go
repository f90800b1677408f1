package issuerstore

import (
	"path/filepath"

	"navarretrust.example/tilelog/internal/base/vfs"
)

// CheckFileExists detects a deleted or replaced issuer file, which stays readable until a restart.
func (s *Store) CheckFileExists() error {
	_, err := vfs.StatSameFile(s.fs, filepath.Join(s.directory, dataFileName), s.dataInfo)
	return err
}

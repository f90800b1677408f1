package issuerstore

import "path/filepath"

// CheckFileExists detects a deleted issuer file, which stays readable until a restart.
func (s *Store) CheckFileExists() error {
	_, err := s.fs.Stat(filepath.Join(s.directory, dataFileName))
	return err
}

package storage

// Unverified is empty once this boot has read and verified every copy that it found on the disk,
// and every segment that the node lost has f+1 verified copies.
func (s *Store) Unverified() []string {
	if s.recovery == nil {
		return nil
	}
	return s.recovery.Unverified()
}

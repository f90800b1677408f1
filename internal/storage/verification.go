package storage

// Unverified is empty once this boot has read and verified every copy that it found on the disk.
// A damaged copy is in Waiting before it leaves this list.
func (s *Store) Unverified() []string {
	if s.disk == nil {
		return nil
	}
	return s.recovery.Unverified()
}

package storage

import "navarretrust.example/tilelog/internal/storage/archive"

// Unverified is empty once this boot has read and verified every copy that it found on the disk,
// every segment that the node lost has f+1 verified copies, and the node has the data tiles that it must keep.
func (s *Store) Unverified() []string {
	if s.recovery == nil {
		return nil
	}
	// The archived copies are read last, because the verification finds them.
	return append(s.recovery.Unverified(), s.archive.Unverified()...)
}

// GetArchiveStatus describes the node's copies whose data tiles are only in the bucket.
func (s *Store) GetArchiveStatus() archive.Status {
	if s.archive == nil {
		return archive.Status{}
	}
	return s.archive.GetStatus()
}

// CountMirroredLosses returns the number of segments that the node has lost, and that only the bucket may have.
func (s *Store) CountMirroredLosses() uint64 {
	if s.recovery == nil {
		return 0
	}
	return s.recovery.CountMirroredLosses()
}

package topology

// GetMinHostCount returns the number of hosts that must have role, both in a cluster file and after a drain.
func GetMinHostCount(role Role, writeSetSize int) int {
	if role == RoleStorage || role == RoleLock {
		return writeSetSize
	}
	return min(writeSetSize, 2)
}

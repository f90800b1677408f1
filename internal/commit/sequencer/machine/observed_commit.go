package machine

import (
	"fmt"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// checkObservedCommit refuses a tail that lacks entries which observer has seen committed. Its memory
// outlasts a rollback of the members and the lock. A pinned shard may be a rebuilt one, and signs nothing.
func checkObservedCommit(reports protocol.Reports, adopted protocol.Head, observer topology.NodeName, committedSize ct.TreeSize) error {
	if adopted.Size >= committedSize || adopted.IsPinned() {
		return nil
	}
	return newRollbackError(reports, adopted, fmt.Sprintf("node %s has seen a commit of size %d that is ahead of every tail", observer, committedSize))
}

# A node without a working disk never learned of new or moved peers

**Found by** an independent tester of storage. With a full disk, a node refused checkpoints after the write set had moved to new hosts. With a failed disk, it knew only the seeds, and refused most tiles.

**Cause.** Such a node must not register, so it ran no part of the membership task.

**Fix.** Both read-only paths follow the table without registering.

**Elsewhere.** An independent tester of the core found that such a node could not call the lock at all, because those calls wait for the first table. The same change ends that.

**Test.** `TestNodeWithFullDiskFindsMovedPeer` failed before, for a running and for a restarted node.

# A node without a working disk never learned of new or moved peers

**Found by** an independent tester of storage. With a full disk, a node refused checkpoints after the write set had moved to new hosts. With a failed disk, it knew only the seeds, and refused most tiles.

**Cause.** Such a node must not register, so it ran no part of the membership task.

**Fix.** Both read-only paths follow the table without registering.

**Test.** `TestNodeWithFullDiskFindsMovedPeer`, for a running and a restarted node.

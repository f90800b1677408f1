# An interrupted `node remove` could not be repeated

- **Found by:** A review of the operator's commands.
- **Symptom:** By reading: after an interruption that followed the tombstone, the command refused the name, and the node's catalog records stayed in the lock.
- **Cause:** It deleted those records last.
- **Fix:** The tombstone is last. Without the records, a repetition counts every segment that lacks copies as the node's, and a node that starts writes them again.
- **Elsewhere:** The node that handles the call already withdrew the roots before it wrote the tombstone.
- **Cost:** None.
- **Test:** `TestRemovalEndsWithTheTombstone`.
- **A flaky form of the test** watched the lock throughout the command. In one CI run the watch ended early, and without an error, which etcd's client drops if nobody reads it within 250 ms.
  Why it ended is unknown; the stopped node may have served it. The test now reads the catalog at the tombstone's revision.

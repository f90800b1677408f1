# An empty node beside an empty lock used its own roots after 7 s

- **Found by:** A review of [the fix for a starting node's roots](bug-stale-roots-at-start.md).
- **Symptom:** By reading, and in the unit test: while the other submit nodes were silent, the node judged chains by its own files, which may lack a blocked key.
- **Cause:** The wait for another node's record ended after seven polls.
- **Fix:** It ends only when such a record exists, or no other submit node is a member. The wait for the first CCADB report keeps its limit.
- **First attempt:** It also waited for records that it could never authenticate. Another independent tester replaced every shard after a fork, and `apply` waited forever for the first node. The limit of seven polls now remains if the lock has such a record; `TestNodeWithoutACommonKeyDoesNotWaitForItsPeers` failed before.
- **Cost and limits:** If the only running submit node is empty and the lock is too, submissions get 503 until another starts or `node remove` drops the others. That includes a new cluster in which one of two submit nodes is dead. A node with a restored, older state does not wait.
- **Test:** `TestEmptyLockDoesNotSynchronizeAnEmptyNode`.

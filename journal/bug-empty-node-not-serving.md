# A node with an empty directory was not `serving` until it had copied every segment

- **Found by** an independent tester of storage. With 100 small segments, the node was `recovering` for 21 s. The time grew with the log.
- **Cause.** Every lost segment was a reason to wait, although two other hosts held it.
- **Fix.** A loss always prevents `ready`, and prevents `serving` only while fewer than f+1 hosts report the entries. The node compares
  each holder's header with the published root once, and then reads the holders' inventories every 2 s (plus 20 ms per node). It returns to
  `recovering` when a holder stops answering or loses its copy. It is now `serving` after 1.1 s in the tester's script.
- **Rejected.** Counting copies in the catalog: a record outlasts an emptied disk, so a rolling change of data directories could have
  emptied the last copy. Counting inventories alone: they include files of another tree until a scrubber reaches them.
- **Wrong guess.** The first test filled the node's disk to stall its recovery. Two verified copies elsewhere end a recovery, so the test now stalls `Verify`.
- **Elsewhere.** The deduplication index already stops waiting once f+1 other replicas are current.
- **Cost.** One root read and one `Stat` per likely holder for each lost segment, before `serving`. Not measured beyond 100 segments.
- **Test.** `TestEmptyNodeServesOnlyWhileEnoughHostsHoldItsSegments`.

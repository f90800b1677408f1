# `checkpoint.witnessed` moved back

**Found by** an independent tester of the clients.

**How it showed.** A client read three healthy nodes in turn, and 13 of 266 reads had a smaller tree than an earlier one. On one node, the size fell from 74 to 61 when a slow witness returned.

**Cause.** Each node cached the note for 250 ms. The sequencer also preferred a checkpoint with more cosignatures to a newer one that it had already served.

**Fix.** Each response comes from a read that began after the request. While the checkpoint with the most cosignatures is older than the last one served, the sequencer repeats the latter.

An independent tester of that fix saw it move back when a shard returned to its former sequencer within a second. By reading, that node answered between its fence and the end of its takeover, which
clears its cosignatures. Only a serving sequencer now returns a note (`TestOnlyAServingSequencerReturnsCosignatures`).

**Alternatives.** Dropping every checkpoint before the last one served would never show a slow witness to a client that polls, because the fast witness would stay ahead.

**Cost.** A node has up to one such read in flight per shard, instead of four a second. A returning witness appears one of its round trips or more later.

**Tests.** `TestUncachedDocumentIsBuiltAfterEachRequestArrives` and `TestLateCosignatureDoesNotMoveTheNoteBack`. `TestCollectorPrefersMoreCosignaturesForALimitedTime` had required the step back; two of its steps changed places.

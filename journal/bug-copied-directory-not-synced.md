# A power cut destroyed a restored member's WAL

- **Found by:** [The worst day at full size](worst-day-at-full-size.md), with a real power loss 44 s after one member had started on a copy of its directory.
- **Symptom:** That member logged `replacing a damaged WAL ... invalid frame in the issuer file at offset 0`. The others and the bucket held everything, so no receipt was lost.
- **Cause:** `cp` and `rsync` do not sync. The node syncs what it writes, but took the files that it found for durable. It had become `ready`, so it no longer counted as a stale disk.
  After a restore of every disk, a power cut within the kernel's writeback delay could have damaged all members at once.
- **Fix:** A node whose marker shows a copy calls `syncfs` before it opens anything else.
- **Not chosen:** `syncfs` at every start waits for other programs' writes, and a node's own crash leaves nothing that it later counts without a sync. An fsync of each file takes a time that grows with the tree.
  A copy that the marker [cannot detect](../docs/safety.md#cases-that-are-not-safe) is still not synced.
- **Test:** `TestOpenSyncsOnlyACopy` checks the call. No test on one machine drops unsynced writes of another program.

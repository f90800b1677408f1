# The check of the promises after the redesign of the write path

**Problem.** Since f6fdc95, entries travel as compressed blocks, hashes and signatures use vector code, submissions are batched, a segment has one
verifier, and tiles have relays. Each change could break a promise. The author of this check wrote none of that code.

**Result.** There was no fork, lost receipt, second index, changed tile or final error in 5.7 million verified receipts.
**I11 does not hold for very large entries,** and did not in f6fdc95. One check of sealing had lost its test. The last run was at 8ca0daf.

## Promises

| Promise ([Safety](../docs/safety.md#promises)) | What could break it now | Evidence |
|---|---|---|
| P1, P2: receipts stay in one tree | Indexes and timestamps in block headers; removal of duplicates from a block; a renewal that answers its predecessor's requests | All runs |
| P3, I4: full tiles never change, and nothing uncommitted is readable | Relays; pooled buffers | Recorded tile reads; `fsck` |
| P4: a receipt or a retryable refusal; writes resume within 1.5 s | The pipeline; larger windows at a takeover | Write gaps below |
| P5: an identical receipt | The window and the index's lag scale with the rate; two implementations of the signature | Runs 8 and 9. New entries are signed in batches and duplicates singly, so each duplicate compares them. |
| No invalid chain is logged | Batched verification | 2% invalid submissions in runs 1, 3, 4 and 10 |
| I6, I7: stale and damaged disks | Format 3; snapshots that are increments after a trim; one verifier; transient copies | Runs 3 to 7 and 10 |
| I8: bounded memory | Bodies of 512 KiB | At most 803 MiB in any node; run 7 was not measured |
| I11: background work outruns the log | | [Missed](#catch-up-with-large-entries) |
| An upgrade works one node at a time | Blocks beside plain entries | Runs 1 and 4 |

## Runs

Nodes and clients shared four cores of a busy machine, and seven in runs 9 to 11. Steal was not recorded. No latency here is a measurement of the product.
Runs 5 and 6 have eight shards, a mirror, one file system per node, and a checker that shares no code with the project. Their power cuts discard unsynced writes.
The others have one shard, and used `verify-history` and `fsck`, which found no problem.

| | Commit | Nodes | Load | Faults | Receipts | Longest write gap |
|---|---|---|---|---|---|---|
| 1 | 85b6103 | 3, from f6fdc95 | 6,000/s offered, 5,000/s served | In the mixed state: kills, pauses, restores, emptied disks, moves, a cold start during sealing | 1,542,438 | 3.9 s |
| 2 | ac1961c | 3 | 622 precertificates of 386 KB, 136 issuers of 380 KB, then 8,300/s | A kill, an emptied disk, a cold start with an empty disk during sealing | 212,612 | 1.4 s |
| 3 | ac1961c | 5 | 6,400/s | Those of run 10, and two kills at once | 688,552 | 1.8 s, in a cold start |
| 4 | dc5ba8c | 5, from f6fdc95, `GODEBUG=cpu.avx512f=off` | 4,700/s, and 10/s of 180 KB | As run 1 | 591,233 | 1.9 s, in a cold start |
| 5 | dc5ba8c | 3 | 1,500 to 3,000/s | Power cuts during sealing, a volume's rollback, a partition, a stalled disk, corruption, a clone, 30 s of overlapping faults | 230,641 | 0.53 s within f failures |
| 6 | 74e3297 | 5, write set of 3 | The same | Power cuts during sealing, a replaced member, a drain, a rollback, pauses | 212,396 | 0.54 s within f failures |
| 7 | 99045dc | 3 | 3,500/s | `tilelog-harness faults`, 16 rounds, mostly of the disk | 463,253 | 0.39 s |
| 8 | 99045dc | 3 | 45,000/s from `commitbench`, and 1,500/s over HTTP with 60% duplicates | 7 pauses and 3 kills of the sequencer | 78,354, in a tree of 2.4 million | 0.51 s |
| 9 | c149cc2 | 5 | The same | The same | 77,364, in a tree of 2.4 million | 0.52 s |
| 10 | 8ca0daf | 3 | 15,400/s | Kills and pauses of the sequencer and a member, restores, emptied disks, three cold starts | 1,373,087 | 1.6 s |
| 11 | 8ca0daf | 3 | 8,000/s | A member pauses for 6 s, twice | 249,456 | 0.10 s |

`verify-history` reported `P4/write-gap` in four runs:

- Run 1 offered more than the cores could serve. The client took a third of them, its p99 send lag was 29 s, and 26,283 submissions stayed unanswered.
  Its 16 gaps above 1.5 s were not attributed; the first was before any upgrade. Runs 2 to 4 and 10 therefore used closed loops.
- In runs 3 and 4, every such gap followed a kill of all nodes, which the 1.5 s do not cover.
- In run 10, gaps recurred every 2.1 s while a member was paused, presumably because all connections of the closed loop waited at that node for their timeout.
  Run 11 repeats the fault with an open loop, and has no such gap.

In run 5, 6 of 2,766 health checks took over 750 ms; the two that the checker printed were during the overlapping faults.

The first data tile of run 2 has 198 MB. Six concurrent readers got identical bytes in 2.1 to 3.4 s, before and after sealing. Its segment has 532 MB,
and had three copies 16 s after the cold start.

## Catch-up with large entries

`tilelog load --connections 48 --large-leaf-share 1 --leaf-padding 386000 --precertificate-share 1` logs 160 MB/s. A node that was down for 1 s then did not
recover while the load ran: after a minute it had 3.6 of 6.9 GB. It finished after the load had stopped. With 180 KB of padding, f6fdc95 had 0.9 of 2.1 GB
after 14 s, and 74e3297 had 1.0 of 1.7 GB. A copy has one chunk of 2 MiB in flight, live appends are larger and pipelined, and admission ignores a member that falls further behind.
With ordinary entries, a member skips each sealed segment, and returned in every run. This is a [known issue](../docs/known-issues.md).

## Review

These suspicions were wrong:

- A snapshot after a copied base could be an increment on an uncommitted tail. The copy resets the unchanged size, so the snapshot is whole.
  No test showed that; `TestCopiedBaseReplacesAnUncommittedTailAfterARestart` now does.
- A key could fall between the watermark and the window. The sequencer compares them for each entry, so the scaled limits affect only liveness.
- A trim could rely on copies that have vanished in the 3 s since their confirmation. A holder that loses one is not `ready` until f+1 hosts have verified theirs, so it counts among the f.
- A receiver could skip the verification for another file. It compares the hash of the header, which has every block's checksum, and it still checks the root.
- A relay could serve uncommitted entries. It serves only what a member returns, and a member returns only committed entries.
- The two merge workers could replace overlapping runs. `installRun` discards a run that no longer aligns.
- A batch could be signed with another shard's key. Jobs are grouped by signer, and the signature is verified with that signer's key.

## Changed tests

Four test functions of f6fdc95 no longer exist. Three have successors that assert the same. The mutation patches all apply, and remove the same invariants.

| Test | Verdict |
|---|---|
| `TestRollingUpgradeAndRevert` | It has lost the revert, which format 3 rules out, and starts from f6fdc95 only. It no longer excuses any refusal. Fixtures cover the older formats. |
| `chain_damage_test.go` | **Weaker.** The comparison moved from the sealer into `Replica.VerifyEntries`, which the fixture replaces, so no test ran it. `TestVerifyEntriesRefusesAnyChangedByte` now does. |
| The storage fixture's `faultyKV` | Slightly weaker: calls to the lock no longer time out. |
| `TestLossIsFoundInLargeClusterAfterCatalogIsEmptied`, `TestCopyAndWALOnOneHostCountOnce` | The same assertions, with one order of starts instead of any |
| `TestSequencerWithCorruptBatchStartsNewEpoch` | It now damages a block's first byte instead of an entry's. The random faults damage any byte. |
| `TestWritesResumeInTimeBetweenDistantSitesWithBusyLinks` | The bound of 2.5 s covers ten cases instead of one. The expected failure needs only one of them to miss 1.5 s. |
| `TestLookupBypassesDeadAndSilentReplicas`, `TestCorruptWALIsNotSealed`, the tests that search the WAL for an entry | As strict |

Six further mutations were tried. Tests caught a receiver that never verifies, one that accepts any header hash, a sequencer that ignores the watermark, and a renewal that never answers
its predecessor's requests. They missed the one in `Replica.VerifyEntries`. **They still miss a renewal that answers although it adopted another tail;** that condition is right by review only.

The simulation submits one entry per block, and its windows have a fixed size. Partial blocks and windows in seconds meet faults only in runs like these.

## Not covered

Rates above 46,500/s, separate machines, zones, TLS, HAProxy, witnesses, an external lock, imports, clocks, more than five nodes, and runs of over five minutes.
Processors without ADX, and other architectures. Bodies above 256 KiB in a cluster of two releases. The generated assembly was exercised but not read.

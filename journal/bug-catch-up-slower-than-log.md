# A member did not catch up while the log grew faster than a copy

**Found by** a run of three nodes and the client on 4 cores, with 200 precertificates/s of 770 KB. After a restart, the member held 3.6 of 6.9 GB at 45 s, and the gap grew.
It caught up once the load stopped. Nothing was lost, but the shard tolerated no further failure meanwhile. That breaks invariant I11. f6fdc95 was not run this way; its copy is the same, with fewer entries per chunk.

**Cause.** A copy stores one chunk of 2 MiB per fsync, relayed by the sequencer. Live appends are up to 4 MiB, three at a time. Nothing slows commits for a member that loses ground.
Ordinary entries fit over 5,000 in a chunk, and a copy skips sealed segments, so a member [returns at 110,000/s](compressed-blocks.md#limits-as-rate--time). With large entries, a segment takes minutes to fill.

**Not chosen.** Limiting commits to a share of the copy's rate would let one slow member throttle the shard, against I10. A floor under that limit would cost receipts at high ordinary rates.

**Fix.** The member [pulls](pulled-catch-up.md) several chunks per fsync from a peer.

**Test.** `TestMemberCatchesUpAtTheHighestRateThatIsAdmitted` passes with an unchanged workload. The run with entries of 770 KB was not repeated.

# Members pull what they lack

**Problem.** The sequencer relayed a copy in chunks of 2 MiB, with two round trips and an fsync for each, through its mutex and its link. That was [slower than the log](bug-catch-up-slower-than-log.md) with slow disks or large entries.

**Design.** The sequencer names a source and a range. The member reads chunks from the source, and treats each as an append of the sequencer's epoch, so the protocol and the Spin models are unchanged.
The next read overlaps a chunk's verification and fsync. A pull ends after 500 ms or 12 MiB, and the sequencer then names the next range.

| Choice | Reason |
|---|---|
| A pull waits for the journal at its start, and not before its answer | That bounds the journal's queue. With the wait at the end, a disk of under 4 MB/s would time out every pull and repeat it forever. |
| The sequencer selects the source | It knows who holds the range and who is silent. A member would need its own polls. |
| A pull of one chunk carries the head | A takeover then needs no further fsync, as before. It needs one more round trip than a relay from the sequencer's own member. |
| A relay of one chunk at a time remains, in 15 lines | A member of f6fdc95 cannot pull, and a takeover during an upgrade may need it. |

| Mechanisms before | After |
|---|---|
| Copies at half rate while commits are slow; 1 to 4 shards at once by each chunk's duration; reading ahead if far behind | The [scheduler](scheduler.md), and 4 shards at once |
| A renewal waits up to 3 s while commits are slow | Removed |
| The pipeline's depth follows the distance | [Always 8](slow-steps.md) |
| The round interval follows the commit's latency | It follows the slowest step |
| 128 MiB retained for lagging members | 2 s, up to 64 MiB |
| Nothing | [A limit while sealing lags](sealing-back-pressure.md) |

## Measurements

All nodes, the client and the network's delay shared three cores, with their data in memory. "Relay" is 645fc7f.

| Run | Relay | Pull |
|---|---|---|
| The simulation at its highest rate, with equally slow disks | Not while the load lasts | Within 5 s |
| `commitbench`, 3 nodes on loopback, 24,000/s, a pause of 6 s: s until it has caught up; p99 in ms; not verified | 1.28, 1.02; 33, 42 (a third run gave no result) | 1.27, 1.27, 1.27; 34, 52, 36 |
| 5 nodes 30 ms apart, an emptied member, 2,000/s: s until it counts; p99 | | 2; 231 |
| The same with 300 entries/s of 60 KB, or 18 MB/s | 4; 277 | 3; 218 |
| The same with 36 MB/s, which saturated the cores | Not within 16 s; 918 | **Not within 16 s, and 1.2 s lost** |
| 2,000/s, one member's disk at 100 operations/s: p99 before and during | | 140, 185 |

On loopback there is no gain. 24,000/s between distant sites was not measured. In the last but one row, the pull probably took the processor time that commits needed. The scheduler counts a chunk's entries,
so it hardly paces large ones; counting bytes would instead let such a log outgrow its floor.

## What went wrong

- **A faster copy exposed a slow renewal.** A member that had just caught up joined the fences' quorum while it lacked the last batch, and the members outside the quorum still needed their fence. Appends then stopped for 210 ms
  at 50 ms per call. Those members are now bound during the second round, which gives 159 ms.
- **That fence could overtake the member's first one,** whose report then held the takeover's own bindings, and a repeated round took them for a reused counter. It cost only a further takeover.

## Not built

**Members that pass on new entries.** A member outside the majority could always pull, which would save one of three copies on the sequencer's link at 90,000/s. But a commit would then wait for the slower of two fixed members,
or for a pull, instead of the second of three, on hosts of which one is usually starved. Only separate machines with limited links can show whether that wins, so it remains open.

## Concurrent reads

On [five machines at 24,000/s](worst-day-on-machines.md), a pull with one read at a time copied about 15,000 entries/s, although the scheduler never delayed it and the member used 2% of its CPU time for it.
Each chunk of 3,000 entries took 200 ms: the source reads and compresses it, it crosses 30 ms, and both ends wait behind requests. A returned member therefore needed 30 s, 53 s or over 60 s, and
probably finished only when the source's base jumped ahead. The machine with loopback had not shown that.

A pull now has up to six reads in flight, for ranges that the last full chunk suggests. A chunk that ends early discards the later ones. The number halves when a read takes over 500 ms, so a slow link
still has one at a time. Two members that returned together then served after 5 and 8 s.

A review found two faults in the estimate of a chunk's entries. It survived a page of issuers or of the base, so each such page was read six times: 121 reads for 20 pages. And after large entries it stayed small,
so short pulls were divided and never carried the head. A chunk without entries, and a pull that would have fit in one chunk, now reset it.

# A sequencer whose appends were lost was never replaced

**Found by** an independent tester of the commit path. The sequencer's switch port dropped only full-size frames. Writes stopped for 45 s beside two intact nodes.

**Cause.** Heartbeats are small and have their own link, so they kept arriving. Only a stalled lock withheld them, and a batch that is not durable never reaches the lock.

**Fix.** Once a follower's write is 500 ms overdue, the polls to it carry 10 KiB of padding until one succeeds. They then fail as the appends do.

- Withholding heartbeats whenever a batch is overdue was rejected: a stall of all disks would depose each sequencer in turn. A padded poll passes a stalled disk.
- Padding only while a write is pending would oscillate, because a failed poll cancels the pending write.
- Zeros would not do, because links compress. Older members ignore the field.

**Elsewhere.** `hasBrokenLink` and the write set's selection also use polls, and so now see this fault. A link that loses a share of all packets still passes.

**Cost.** At most 100 KiB/s to each member whose write is overdue.

**Tests.** `TestSequencerWhoseLargePacketsAreLostIsReplaced` failed before. `TestStallOfAllDisksChangesNoRole` guards against a takeover storm. The tester's case had a write gap of 1.3 s.

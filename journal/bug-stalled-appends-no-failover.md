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

## Two remaining causes

[Repeating the script](finds-after-the-mirror.md) showed that one run proves little. Of 14 runs, five had gaps of 5.9 to 6.9 s, one 3.7 s and one 38 s. Of four on f6fdc95, two had 6.3 and 12.1 s.

| Cause | Fix | Before; after |
|---|---|---|
| The successor adopted a tail that only the faulty node held. Its reads were lost, but that node answered polls, so the takeover waited for its timeout. | The polls to the source of an overdue copy are padded too. The source then counts as silent, and a new epoch adopts the majority's tail. | 10.6 s; 2.0 s, in `TestTakeoverAbandonsATailWhoseLargePacketsAreLost` |
| The faulty node led the lock. Raft's heartbeats have their own connection, so it passed the probes while its appends were lost. | A voter that leaves an append unanswered for 7 ticks counts as silent, like one that sends nothing. | No commit in 60 s; 0.8 to 1.3 s, with three members whose leader drops its appends |

The 38 s run reported `waiting for the lock`, which fits the second cause, but its logs were not kept. A follower with a stalled disk answers no heartbeats either, so the new rule adds no election for that.
The experiment with real members replaces etcd's transport while it runs, which is a data race, so the committed test is `TestMemberThatAnswersOnlyHeartbeatsIsSilent`.

With both fixes, 15 runs of the script had gaps of 0.9 to 2.1 s. The five over 1.5 s fit the first cause, which still needs two takeovers.

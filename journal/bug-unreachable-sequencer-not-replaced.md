# A sequencer that accepted no connections was replaced late, or never

**Found by** an independent tester of membership, with a dedicated sequencer and with two sequencer nodes: 503 for as long as a firewall rule lasted.
An independent tester of histories measured 1.4 to 2.3 s with the default roles.

**Cause.** Such a sequencer still sends heartbeats, so only the standbys' suspicions replace it. There were three faults:

1. Standbys polled only members, and so never suspected another sequencer.
2. The required majority included the suspect, and standbys that are down.
3. The silence counted from the end of the first failed poll to the end of the last, so it needed two timeouts of 1 s.

**Fix.** Standbys query a sequencer outside the write set at every tick. Silence counts in ticks from the first unanswered call. The majority is of the
nodes that can run the shard, and of two nodes the standby suffices.

Two nodes with a broken link would then depose each other every second. A standby therefore leaves 20 s to an owner that it has not reached during its whole epoch.
The first design doubled that time without limit, for every cluster size. It was dropped on paper: a node that had been unreachable for an hour, and then won a failover, would have kept the shard for an hour.

The smaller majority at first counted anyone's suspicion. `TestSecondLockOfCloneDoesNotFenceSequencer` then failed once: a node that returned from a partition made a standby replace a sequencer
that it reached itself. That majority now needs the standby's own suspicion; `TestSuspicionOfReturningNodeReplacesNoSequencer` failed before.

**Elsewhere.** A failed standby outside the write set counted as available for a handover until it was down. Its failed status query now excludes it.

**Cost.** Ten queries a second from each standby to a dedicated sequencer. Two sequencer nodes with a broken link alternate every 20 s.

**Tests.** `TestSequencerThatAcceptsNoConnectionsIsReplacedWithAnyRoles` and `TestStoppingSequencerSkipsFailedStandbyOutsideWriteSet` failed before.
`TestTwoSequencersWithBrokenLinkRarelyReplaceEachOther` bounds the alternation.

# A lock leader that heard nobody passed the probes

**Found by** an independent tester of histories. With the sequencer's outbound connections blocked, failover took 2.0 to 2.5 s instead of 1.5 s.
[The inbound half](bug-unreachable-sequencer-not-replaced.md) has another cause.

**Cause.** The node also led the lock, and answered the voters' probes as the leader. The takeover then waited for Raft's own check of the quorum.

**Fix.** A leader that has had no message from a majority for 7 ticks says so, and the probe counts that as a failure. A shorter limit would gain nothing, because
the standby starts after 700 ms, and would cause elections during short stalls of the followers' disks.

**Elsewhere.** The external lock had [a similar fault](bug-external-lock-isolated-member.md).

**Test.** `TestLeaderThatHearsNoMajorityFailsProbes` failed before. It adds ticks by hand, because the real window before Raft steps down is too short for a busy machine.
The tester's case now takes 0.95 and 1.14 s outbound, and 0.51 and 0.88 s inbound.

**Still open.** In a later run of that case, one outbound failover took 1.68 s. Of 14 more at load averages of 100 to 200, three took 1.82 to 1.94 s; the first one's takeover lasted 1.09 s.
The sequencer still answers polls, so once the lock answers again, the standby leaves it 400 ms to resume. In the simulation, the gap is thus the lock's outage plus 420 ms, and exceeds 1.5 s if the election ends after 1.1 s.
That this wait caused the measured gaps is inferred from their length. Without it, each election of the lock could replace a working sequencer, so it was left.
`TestWritesResumeInTimeAfterTheSequencersOutboundConnectionsAreBlocked` is the expected failure. It assumes an outage of 1.25 s, with which a sequencer that is cut off both ways is replaced in time.

**Fixed** later. A sequencer that no majority of the members answers says so in its status, and the standby then does not wait for it. The test passes.

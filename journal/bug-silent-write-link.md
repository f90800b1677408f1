# Silent write links stopped commits for 10 s without a takeover

**Found by** a search for the cause of stops of 7 to 19 s on contended hosts ([two of them](peer-monitor.md), [two more](slow-steps.md)), whose logs were not kept.

**Cause.** A sequencer has two connections to each member. If only those for entries fall silent, heartbeats and [padded polls](bug-stalled-appends-no-failover.md) still pass, so the sequencer cannot tell the fault from
stalled disks, for which a takeover is useless. The write link is replaced after 10 s of silence. The simulation has no such replacement, and wrote nothing for the 10 s that it ran; the end of the stop is from reading `peer/link.go`.

**Fix.** Once a follower's write is 500 ms overdue, the sequencer probes the write link with a poll that has no shards. Members of earlier releases answer it too, without an fsync.
Each ordinary poll that succeeds while a probe is pending counts as 100 ms of silence, so a pause of either node counts as none. At 400 ms for enough members to block every majority, the sequencer hands over.
The timeout grows by the monitor's allowance, by the link's last round trip, and by 1 s per MiB of unpublished batches, which may precede the probe.

| Option | Result in the simulation |
|---|---|
| None | No receipt in 10 s |
| Probe, and hand over after 400 ms | A gap of 0.98 s. But a delay of 700 ms on every write link caused a handover, and a gap of 6.7 s. |
| **Also add the last round trip** | 0.98 s, and no handover at 700 ms |
| Replace the link after 2 s, like the control link | Not built: it misses 1.5 s, and sends the pending batches again in every stall of a disk. |
| Send the padded polls on the write link | Not built: heartbeats would wait behind entries. |

On three real nodes under a light load, a proxy discarded the bytes of the existing write links to two members. The longest write gaps of four runs were 0.93 to 1.04 s.
A stall of all disks for 6 s caused no handover for this reason, in the one run whose logs were read whole. The rule for [slow nodes](slow-node-detection.md) caused two.

**What remains.**

- If every node's write links suddenly get a delay of 1.2 s while the control links stay fast, one needless handover follows, with a gap of 5.9 s. The successor has seen that round trip, and stays.
- The allowance for pending bytes lengthens the stop under load. Eight batches at 24,000/s are about 1.3 MiB, so the calculated gap is then 2.3 s. A lower allowance would depose sequencers on slow links.
- A disk that blocks a member's handler, and not only its fsync, delays the probe too. If that happens to a majority, it costs one handover.

**Tests.** `TestWritesResumeInTimeAfterOnlyTheWriteLinksFallSilent` failed before. The other tests of `write_link_test.go` guard against needless handovers.

## The stops on contended hosts remain unexplained

Nothing shows that this fault caused them, and one had normal appends. They did not recur in `tilelog-harness failover` at 300/s, with the nodes, the client and 24 busy loops on two cores:

| Nodes | Faults | Seconds | Longest write gap |
|---|---|---|---|
| 3 | 16 | 186 | 3.8 s, which fails the harness's limit of 3 s; its logs were deleted unread |
| 5 | 14 | 210 | 1.9 s |

The host withheld 0.1% of the second run; the first has no figure.

# Open: silent write links stop commits for 10 s without a takeover

**Found by** a search for the cause of stops of 7 to 19 s on contended hosts ([two of them](peer-monitor.md), [two more](slow-steps.md)), whose logs were not kept.

**Cause.** A sequencer has two connections to each member. If only those for entries fall silent, heartbeats and [padded polls](bug-stalled-appends-no-failover.md) still pass, so the sequencer cannot tell the fault from
stalled disks, for which a takeover is useless. The write link is replaced after 10 s of silence. The simulation has no such replacement, and wrote nothing for the 10 s that it ran; the end of the stop is from reading `peer/link.go`.

**A fix needs** a sign of life on the write link that does not wait for the disk. It was not tried. Replacing the link after 2 s, like the control link, would also send the pending batches again in every stall of a disk.

**Test.** `TestWritesResumeInTimeAfterOnlyTheWriteLinksFallSilent` is an expected failure. With every request lost, writes resume within 1.5 s.

## The stops on contended hosts remain unexplained

Nothing shows that this fault caused them, and one had normal appends. They did not recur in `tilelog-harness failover` at 300/s, with the nodes, the client and 24 busy loops on two cores:

| Nodes | Faults | Seconds | Longest write gap |
|---|---|---|---|
| 3 | 16 | 186 | 3.8 s, which fails the harness's limit of 3 s; its logs were deleted unread |
| 5 | 14 | 210 | 1.9 s |

The host withheld 0.1% of the second run; the first has no figure.

# The soak's criterion for file descriptors

**Problem.** File descriptors must stay flat in a 60-minute soak at peak load. The [soak of 7625dee](final-check.md#the-failure) failed criterion 9:
n4, which never restarted, went from 264 descriptors in minutes 18–22 to 307 in minutes 56–60, against a limit of +10%. **That verdict stands.**
This is an independent review of a replacement that was proposed for later runs.

**Decision.** The proposal is **rejected**, because it passes a defective build that the old criterion fails. The limit of +10% on all descriptors stays.
The old criterion is wrong in one respect: it compares two windows even if the machines' speed differs. The [accepted wording](#accepted-wording) controls for that, and adds the proposal's leak checks.

## The experiment behind the proposal

The proposal's author ran 7625dee on five 4-core machines, with the soak's load and no faults; the review did not repeat it. Medians of n4 in 40 s windows, one per minute:

| Window | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Condition | | +5 ms on every server's packets | | As in 2 | | Two busy loops on n1 | |
| Receipt p50, ms | 49.5 | 124.3 | 39.0 | 114.7 | 38.2 | 51.5 | 39.0 |
| ESTABLISHED connections on the public port | 88.5 | 124.5 | 69 | 111.5 | 62.5 | 78 | 63 |
| Other sockets | 68 | 66 | 66 | 66 | 66 | 66 | 66 |
| Files | 46.5 | 60 | 75 | 89.5 | 94.5 | 103 | 108 |

Every node had 66 to 69 other sockets in every window. The cluster was new, and its index opens up to 64 files. About 20 s after the load, the nodes had 5 to 8 public connections.

So the environment alone adds 40 to 60 descriptors, reversibly, where the criterion allows 26. The busy loops added only 15, and did not reproduce the soak's 43.

The proposal, with the same windows:

- Descriptors other than ESTABLISHED public connections grow by at most 10%.
- The node holds no more ESTABLISHED public connections than the client machine's kernel holds to it (medians, tolerance 5), and at most 10 at 30 s after the load generators exit.

## Does the soak show a defect?

It demonstrates none, and does not exclude a small latency drift. **Steal** is the percentage of a machine's CPU time that `/proc/stat` reports as stolen, summed over the five servers.

| Commit | Minutes | Steal | Receipt p50, ms | Sockets of n4 | Cores used by all nodes |
|---|---|---|---|---|---|
| 7625dee | 1–5 | 23 | 58 | 153 | 6.80 |
| | 18–22 | 8 | 49 | 156 | 6.87 |
| | 56–60 | 28 | 77 | 198 | 6.89 |
| 6a2d41e | 1–5 | 10 | 51 | 142 | 6.97 |
| | 18–22 | 18 | 66 | 172 | 7.18 |
| | 56–60 | 12 | 58 | 172 | 6.81 |

- **No leak explains the failure.** n4 had 101 sockets 13 s after the load. The other nodes, which had restarted in minutes 44 to 52, had 93 to 95, so n4's age accounts for at most 8.
  The count was still decreasing (182, 117, 101) when the next load began. On 6a2d41e it went 105, 89, 75. HAProxy closes idle connections in steps: locally, 82 connections became 1 in 28 s.
- **The node does not hold connections needlessly.** An HTTP/1.1 client needs one for each request in flight, and pools the idle ones. The node's idle timeout of 120 s lets the client close first, so that no POST is lost.
- **The CPU cost does not grow** with the log or after faults. The p50 was 41 to 42 ms in minutes 32, 37 and 41, and 48 ms in minute 52.
- **Steal explains half or more of the additional 28 ms, but not provably all.** Within each window of 7625dee, the p50 of a 10 s interval rises by 0.7 to 1.2 ms per point of steal (correlation 0.53 to 0.83).
  The fits of the first two windows predict 63 to 65 ms for the last, not 77. On 6a2d41e, the last window was 7 ms slower than the first at similar steal.
  Which machine lost the time, the sequencers' placement and a drift in the product are all possible causes. The criterion must therefore stay sensitive to drift.

## Is the proposal as strict?

Temporary builds of 7625dee each had one defect. Each ran once for 150 s as `tilelog dev`, with three nodes and one shard, on a shared machine. Half of the load went through the shipped HAProxy configuration.
The figures are medians of n1, in seconds 30–60 (at 120 submissions/s) or 70–100 (at 400), and then 120–150.

| Defect | Rate | All descriptors | Other than public ESTABLISHED | Public ESTABLISHED | The clients' count | 30 s after the load | Old | Proposal |
|---|---|---|---|---|---|---|---|---|
| None | 120 | 59, 54.5 | 49, 42 | 10, 12 | 10, 12.5 | 0 | Pass | Pass |
| Leaks a file every 5 s | 120 | 69.5, 82.5 | 58, 70 | 11, 12 | 11, 12 | 0 | Fail | Fail |
| Leaks a peer socket every 5 s | 120 | 68, 80 | 59, 69.5 | 10, 10 | 10, 10 | 1 | Fail | Fail |
| Omits a public connection's `Close` every 5 s | 120 | 69, 78.5 | 58, 68.5 | 10.5, 10 | 10.5, 10 | 0 | Fail | Fail |
| Submission latency grows by 2.9 ms per second | 120 | 69, 75.5 | 50, 43 | 19, 33 | 19, 33 | 1 | Pass | Pass |
| None | 400 | 58, 57 | 44, 44 | 13, 13 | 13, 13 | 1 | Pass | Pass |
| The same latency growth | 400 | 101, 120 | 44, 44 | 57, 77 | 57, 77 | 1 | **Fail** | **Pass** |

The first attempt at the latency defect reached only +9%: about 7 descriptors from the startup close after 60 s, and inflated the baseline. The last two rows use a later baseline and a higher rate.

In the last row the product makes its descriptors grow steadily, and the proposal passes. Both kernels count the same connections, so their comparison detects only half-open ones, and bounds nothing else.

## Options

| Option | Assessment |
|---|---|
| Keep the old criterion | Valid, but other tenants can fail it. A leak of 26 descriptors passes, and more if the baseline was slow. |
| The proposal | Stricter for leaks (about 17 descriptors), but misses growth that the product's latency causes. Rejected. |
| Divide the connections by the latency | Misses the same defect. Rejected. |
| Correct for steal by regression | The slopes of the six windows range from 0.1 to 1.5 ms per point. Rejected. |
| Make the node close idle connections sooner | Does not reduce the requests in flight, and races with clients' POSTs. Rejected. |
| Keep the limit, add the leak checks, and select the final window by steal alone | **Accepted.** |

## Accepted wording

This replaces only the descriptor part of criterion 9, in runs that start after this entry. On each node that never restarted, all of 9a to 9c must hold.
A window needs at least 20 samples, and a missing measurement is a failure.

> **9a.** The median count of descriptors other than ESTABLISHED connections on the public port is, in minutes 56–60 and in any replacement window, at most 1.10 times that of minutes 18–22.
> Sockets in CLOSE_WAIT, and sockets that the kernel's TCP tables do not list, are counted.
>
> **9b.** In the first sample taken 30 to 40 s after both load generators have exited, with HAProxy running and before any further load or fault,
> the node has at most 10 ESTABLISHED public connections, and its other descriptors are within the limit of 9a.
>
> **9c.** The median count of all descriptors in the final window is at most 1.10 times that of minutes 18–22. The final window is minutes 56–60, with one exception, whose use is declared before the run.
> If steal in minutes 56–60 exceeds that of minutes 18–22 by more than 5 points, the same load continues without interruption, and the fault of minute 52 is repeated in minutes 60 and 68, on a node that has restarted before.
> The first of minutes 64–68 and 72–76 whose steal is within 5 points of that of minutes 18–22, in either direction, then replaces the final window, whatever the descriptor counts are, and the load may end.
> If neither qualifies, or the load did not continue, minutes 56–60 decide. Steal, the receipt p50 and the descriptors are reported for every window.
> The other criteria keep their windows, and those that cover the whole record cover the additional minutes too.

**Why this is as strict.** The quantity, the limit and the baseline of 9c are the old ones. A replacement window has an older process, a larger log, more faults and the same interval since the last fault,
so a defect that depends on any of those is at least as large there. Only one window is scored, and neither latency nor descriptors select it. Five points of steal correspond to about 5 ms, or 7 descriptors.
If the product raises steal by using more CPU, no window qualifies and the old verdict applies. Every build above that fails the old criterion fails 9c.

**Not tested.** No run has used a replacement window. Steal does not measure a slow network or disk, so those can still fail 9c; such a failure stands.

# A member's return, the longest gap, and refusals in an outage

## Problem

[The check of e5fcb4a](promise-check-e5fcb4a.md) lost 1.31 issuance seconds when two of five nodes returned: all eight shards began a new epoch, and each stopped
for 0.6 to 1.05 s. Its longest gap was 1.40 s against a limit of 1.5 s. While a cold start waited for a lost member, refusals took up to 3.8 s.

## The return

The three survivors already published only every 100 to 200 ms, with a p50 of 270 to 480 ms. A renewal drained the pipeline and then made six consecutive
calls: claim, two fences, append, swap and publish. At about 110 ms each, that is the gap. The logs have no time per step, so this is inferred.

| Guess | Finding |
|---|---|
| The fences wait for the members that have just started | No. The first trusted majority ends each round. |
| The window of keys is read again | No. It was already inherited. |
| The lock's membership change stalls the swap | Not isolated. The gaps began as each sequencer saw the return, 0.25 s apart, which one stall would not explain. |
| The tail copies compete with the commits | Possible, through a bug. A holder whose poll took 200 ms counted as failed. The majority then "needed" the returned members, which lifted every limit on the copies. The simulation reproduces it. |
| The renewals caused the whole loss | **No.** HAProxy lost 60% of the submissions of the second that ended 0.6 s before the first renewal, and refusals began a second before that. Direct clients lost 9%. |

The probable start of that overload: about 1,800 direct submissions were blocked on the silent nodes, and retried together when those answered again.
HAProxy repeats a request after 600 ms, which multiplies such a burst. The renewals then came at the worst moment.

| Option | Verdict |
|---|---|
| Bind the new boot within the epoch | Not built. It changes I6 and the bindings, which the model and the released versions rely on. |
| Fence once | Not built. The model forks without the second fence. |
| Change the epoch of the running term | Not built. A retained batch of the old epoch could recover the new boot with too short a tail. |
| Renew one shard at a time | Not built. Each shard would stop for just as long. |
| **Claim the epoch in a commit, and fence beside the last commits** | Kept. The next term is the ordinary takeover from the fences on, and no message changes. |
| **Wait up to 3 s while commits exceed 300 ms** | Kept. The returned nodes take submissions meanwhile. The cost is 3 s more without their copies. |
| **Wait 300 ms while another member is down** | Kept. Two starts 100 ms apart made every shard renew twice. |
| **Keep a long copy limited under slow polls, and halve its rate** | Kept, the halving only for 10 s. A slower copy retains more batches, and might never end. |

| Simulation | Before | After |
|---|---|---|
| Longest interval between appends in ten renewals, at 50 ms per call (50 ms without a renewal) | 363 ms or more | 177 ms |
| A copy starts before the first commit, at 210 ms per call | Yes | No |
| SIGTERM during a renewal | No handover | A handover within 100 ms |

**Real processes on one machine decided nothing.** Five nodes had one core each, with 8 shards and 1,500 submissions/s, and two were down for 15 s. Builds and tests shared
those cores. "After" is 767c502 without its last commit. The first four runs alternated. Every history passed, with no limit on the gap.

| Run | Load average | Longest gap of three returns, s | Until ready, s | Median and worst gap of ten paused sequencers at 1,000/s |
|---|---|---|---|---|
| Before | 23 to 27 | 0.29, 0.72, 1.86 | 3, 3, 15 | 0.67, 0.99 |
| After | 23 to 29 | 0.29, 0.44, 0.35 | 4, 8, 7 | 1.32, 3.37 |
| Before | 25 to 35 | 0.85, 0.43, 0.14 | 11, 3, 5 | 0.64, 0.78 |
| After | 34 to 40 | 0.37, 0.14, 0.92 | 5, 4, over 40 | 0.64, 0.85 |
| After | 93 | 0.33, 0.44, 7.75 | 5, 6, 40 | |
| After | 139 | 6.68, 14.63, 6.43 | 40, over 40, 21 | |

An earlier pair of pauses at 2,000/s went the other way: a median of 1.87 s before and 0.83 s after. The logs of the 3.37 s and of the first return of over 40 s were not kept, so contention is only their probable cause.
In the last two runs, the lock's own requests timed out.

## The longest gap

The sequencer lost power at 22.93 s, and the lock's leader, which had claimed the shard, at 23.93 s. The other shards resumed at 24.44 s, so the election took 0.5 s.
The second takeover took 0.31 s, and its first receipt came at 24.89 s.

**The real gap was probably 1.96 s.** The record has gaps of 0.53 and 1.40 s, 29 ms apart, and nothing shows that the first successor ever served; its log was lost with its power.
Three other failovers have a gap that ends after 0.56 to 0.58 s, directly followed by one of 0.37 to 0.45 s. That fits HAProxy's retry, answered by the index
from the failed sequencer's last batch: its timestamp is the newest, so that check counted it as the end of a gap. A single failover of the busiest shard thus took up to 1.0 s.

Detection takes 0.4 to 0.5 s. The rest is consecutive calls, of about 35 ms each on those machines. The simulation counts them from the detection to the first receipt:

| Version | Equal tails | One member lacks a batch |
|---|---|---|
| Before | 11 | 13 |
| All three changes | 7 | 8 |
| Without claiming from the record that the standby has just read | 8 | 9 |
| Without loading the keys, and appending submissions, during the first commit | 10 | 11 |
| Without the head in the last chunk of a copy | 7 | 9 |

The first change does not help if the lock's leader fails too, because the earlier read is then pending. A second failure during a takeover still adds two detections,
and can exceed 1.5 s on busy nodes. A shorter detection was not tried again: it [replaces nodes that are only starved](write-gap.md#measurements).

## What went wrong

A model's review of the change found two bugs that 12,000 random seeds had passed. Each now has a test.

- **One certificate could get two indexes.** The early read of the keys may return those of a later epoch's tail. That term cannot commit, which seemed enough. But merging two similar functions
  let a restarted takeover inherit its keys. Only a term that has published now passes them on.
- **A renewal that halted on an operator's checkpoint did not store it,** because its claim is an ordinary commit. A standby then signed. The halt now stores it.

**The change also disabled a test, which a5e859e was released with.** `TestPromiseLostDuringFenceDoesNotCount` passed with the second fence removed: the third member now received a later checkpoint,
so the rollback check halted the takeover instead. `check-mutations.sh` hid that, because it accepts any failure, and `TestHaltedShardSignsNothing` also fails under that mutation.
The schedule now withholds the checkpoint and asserts that the member lacks it, and it fails under the mutation again. The script still does not require the named test to fail.

## Refusals in an outage

A submit node's probes of the sequencer are shared by all requests. Once they have failed for 1.5 s, a request waits for one more probe, at most 250 ms, and is refused before its signatures are verified.
Refusing without that probe would also refuse the first request after the recovery. Checkpoint reads were not held: they failed in 11 and 52 ms.

With four of five nodes started and 200 submissions/s for 15 s, one node had 1,493 goroutines before and 603 after. It sent 2,683 refusals before and 5,813 after:
**clients retry twice as often,** which is why the verification is skipped. Each version ran once.

Since 765f532 only the sequencer's client keeps the outage's state, so each submission takes its mutex. In six pairs of saturation runs on 4 cores, a receipt cost 307 to 372 µs, against 282 to 397 before.
Whichever version ran second was slower, in three pairs each way.

## The overlap, measured again after the shared rounds

The alternative publishes all batches, and then takes over from itself. In the simulation at 50 ms per call, the longest interval between appends is 160 ms with the overlap and 323 ms without.
On loopback at 3,000/s, no write gap in eight returns exceeded 50 ms with either. The overlap pays between distant sites, so it stays.

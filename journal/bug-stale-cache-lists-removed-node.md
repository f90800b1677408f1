# A node with an old disk lists a removed node for 5 s after a cold start

**Found by** CI, in which `TestNodeIsAddedDrainedAndRemoved` failed once. CI's output was cut before the assertion. On an overloaded machine, 5 of 43 runs failed at an assertion that fits its duration. One more left 8 submissions unanswered, at a load average near 200.

**How it showed.** After a power cut, one node returned with a disk from before `node remove`. It was `ready`, and `status` listed the removed node as `down,draining` in some calls, but not in others.

**Cause.** The emptied lock gets the tombstone from the other nodes' caches only after two periods of 2.5 s, so that a node that has joined again is written first. Until then the stale node keeps
its cached row, and `status` takes the table of the first seed that answers. The test waited for the stale node's table, but only after it had checked `status`.

**Open.** Three fixes were considered, and none was built:

- Writing tombstones at once lets a stale one hide a node that has joined again, which is worse.
- An operator command cannot drop a row that another seed lacks: a seed with an empty disk lacks every node that is down, and the guards count those.
- Delaying `ready` by 10 s after every cold start with an absent node costs more than the listing does, and does not correct `status` before then.

**Tests.** `TestSyncedNodeWithAStaleCacheOmitsARemovedNode` is an expected failure. The end-to-end test is weaker than before, as an independent reviewer found: it checks `status` only after the stale node has read the removal.
The expected failure asserts the earlier moment, for the membership table. The former searches only the tables of `status`, because the text above them quotes earlier refusals.

**A lasting variant (open).** In the [last repetition of the promise check](promise-check-third-release.md), a node was removed, every disk was emptied and rebuilt from the bucket, and one node was then restored from before the removal.
No tombstone was left, so `status` reported the removed node as down for the remaining 90 s. Nothing else was affected. The stale node cannot tell that row from one of a member that has been down since the loss.
`TestCacheFromBeforeARemovalAndTheLossOfAllDisksOmitsTheRemovedNode` is its expected failure.

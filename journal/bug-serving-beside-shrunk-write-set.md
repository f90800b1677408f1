# A node without a shard became `serving` once that write set had shrunk

**Found by** an independent tester of the core. After 10 s the node was no member any more, so it did not count as failed, and one dead host then stopped the shard.

**Cause.** The check asked only for membership. A node that has the shard already waits while the write set is too small.

**Fix.** A storage node that lacks the shard does too.

**Test.** `TestComparisonNamesMissingShardsAndAnswers` had required the bug, with a write set of two. Its new assertion failed before.

**A missed test.** `TestReadyAfterRestoreOfAnOlderConfiguration` also required the bug: it waited for such a node to become `serving`. Only the package's
own tests were run after the fix, so CI found that. The test now waits until the write set has shrunk, and requires that the node stays `recovering`, and that `node wait` fails with and without `--serving`.

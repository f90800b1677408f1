# Open: three silent hosts block `shard create` in a cluster of any size

**Found by** the runs with [large clusters](large-clusters.md#silent-hosts-and-shard-create). Existing shards are not affected.

**Cause.** A write set of five can be on any hosts. After a lock rollback, three silent ones may be all that knows the shard, and creating it again would fork it.

**A fix needs** a record of creations that survives a lock rollback and has a quorum of its own. That was not tried. Until then, start the hosts, or run `tilelog node remove`.

**Rejected.** Trusting the operator directory's [marker of an unused key](bug-shard-created-twice.md). Another copy of that directory can keep its marker after the creation, so
one file would then decide against three silent hosts and a lock that was rolled back, which the fault model permits.

**Test.** `TestShardIsCreatedWhileThreeOfTwentyHostsAreDown` is an expected failure. With two hosts down, creation succeeds.

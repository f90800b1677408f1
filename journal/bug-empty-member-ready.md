# An emptied member was ready for a shard that exists

**Found by** an independent tester of membership. The lock was restored to before the shard, one member had an old file, and another was empty. `node
wait` succeeded for the empty one, and the next restore lost ten receipts.

**Cause.** A node answered a query for a shard that its file lacked with an empty report, although its disk held the shard.

**Fix.** A node opens every shard directory at start, and refuses such a query if it finds a head or a promise. `ProveAbsence` is the only proof that
a shard is not created: the disks of all but f storage hosts must deny it.

**Rejected or wrong.** The journal's list of shards does not suffice, because the second boot with the old file no longer has the shard in it. Refusing every
such query would block the first node of a rolling `apply`.

**Elsewhere.** A checkpoint read concluded that a shard was not created even if no storage node answered; it now needs f+1 hosts. A creation
counted a node without the shard as a denial; it now counts as silent. The search for lost segments and the check of their roots also trusted that
read; they are repeated before `ready`, once the shard is known to exist or proved absent.

**Cost and limits.** `shard create` is refused while more than f storage hosts are silent or lack the shard.

**Test.** `TestEmptyMemberIsNotReadyBesideOldConfiguration`, `TestQueryOfUnconfiguredShardIsEmptyOnlyIfTheDiskLacksIt`,
`TestSilenceDoesNotShowThatShardIsNotCreated`, `TestCreateRefusesWhileFilesOfOverFHostsLackTheShard`,
`TestLossesAreAssessedAgainOnceShardIsKnownToExist`.

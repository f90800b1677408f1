# A restarted node's submissions failed until the renewal

**Found by** an independent tester of connectors, as one cause of 503 during a rolling restart: "the local member answered REFUSAL_BOOT_ID to a publication".

**Cause.** The sequencer left the last step of a publication to the caller's member, which it matched by name. After a restart, that member is another boot.

**Fix.** It delegates only to a boot that answers its polls. Every other call to a follower names the boot, and is repeated by the sequencer itself.

A submit node also offers its member only while that follows, which covers a restart between two polls, and an upgrade beside an older sequencer.

**Tests.** `TestRestartedMemberGetsReceiptsBeforeRenewal` and `TestRestartedNodeDoesNotOfferToPublish` failed before.
Once `TestRollingUpgradeAndRevert` used the real f1036ee, its revert met this bug between two nodes of that release. It accepts this one refusal, and only during the revert.

# A write set of five did not use its spare while two members were dead

**Found by** an independent tester of the core. On six hosts, two members failed within 10 s. The spare was still idle 40 s later, and the restart of a third member then stopped the shard until `recover`.

**Cause.** The planned set replaces one failed member and keeps the other. A change started only when every planned member had caught up, including the dead one.

**Fix.** A change that adds working members waits only for its new members. It reaches no new state of the protocol, since the member could as well have failed just after the change began.
Exempting every old member was rejected: lowering `write_set_size` just after a failure would then give up the last tolerated fault.

**Elsewhere.** The same condition kept a write set from growing to five beside a failed member.

**Tests.** `TestSpareReplacesOneOfTwoFailedMembers` and `TestWriteSetGrowsBesideFailedMember` failed before. In the tester's case, the spare now joins, and receipts continue after the restart.

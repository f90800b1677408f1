# A power cut with one stale disk lost a drain

**Found by** an independent tester of the core. The drained node returned empty, and was in service again. If another node returned stale instead, only that node forgot the drain.

**Cause.** A cold start empties the table. The node's registration was then a single change, which [the merge of decisions](bug-lock-restore-reverts-membership.md) trusted, and nobody wrote a stopped node's record.

**Fix.** A known drain is also merged into a node's first record in an emptied lock, and into its later ones until the record is rewritten. The lock nodes write the record of a drained node that does not register in time.

**Elsewhere.** Removals already had both rules, through their tombstones.

**Cost and limits.** Each lock node scans its table every 2.5 s. Until the next scan, the empty node itself does not know of its drain.

**Test.** `TestDrainOutlastsColdStartWithEmptyDisk` covers both cases.

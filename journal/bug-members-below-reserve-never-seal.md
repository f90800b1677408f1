# Nothing was sealed while the write set's disks were below the reserve

- **Found by** an independent tester of storage. Three empty storage nodes were added, and no copy existed after 60 s.
- **Cause.** A member builds the first copy on its own disk, which refused it below the reserve.
- **Fix.** A segment without an intact copy may be built within the reserve, down to 256 MiB of free space. The sealer does so only for a shard's
  oldest pending segment, so copies do not accumulate while no host accepts them, and only after four failures, so a member with space goes first.
- **Failed attempt.** The builder at first counted as one of the three holders, which left the copy in its reserve. It now chooses three other hosts.
- **Elsewhere.** Rebuilding a segment from damaged copies had the same fault, and follows the same rule.
- **Cost.** Such a member's reserve holds the copy until repair removes or moves it. The first segment waits about 6 s.
- **Tests.** `TestMembersBelowTheReserveSealOntoOtherHosts`, `TestHoldersBelowTheReserveRebuildADamagedSegment`.

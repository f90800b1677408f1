# Status advised `recover` although only an absent disk could resume the log

- **Found by** an independent tester of the status page, in a browser.
- **Symptom.** With n1 killed and n2 restarted on an empty directory, `status` blamed a power cut and advised `tilelog recover`, which refuses.
  An operator could conclude that n1's disk is dispensable.
- **Cause.** The diagnosis knew which members answer, but not which of them are intact.
- **Fix.** A node reports `is_stale` for a replica that is empty or suspect. The diagnosis applies the cold start's rule, that the intact members
  must intersect every majority. Otherwise it names the stale nodes, asks for the absent node's original directory, and says to erase no disk.
- **Limits.** A node of the previous release does not send the field. A block-level rollback is visible only to `recover`, which compares the members.
- **Elsewhere.** The manual's text for `TilelogRecoveryNeeded` gave the same advice, and is corrected. A standby's log line still names `recover`.
- **Cost.** None.
- **Tests.** `TestRecoverIsAdvisedOnlyWithEnoughIntactMembers`; `TestStatusNamesEmptyMemberAndRequiredDisk` repeats the tester's steps.

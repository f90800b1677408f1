# A starting node judged chains by outdated roots

**Found by.** An independent tester of the public API. The case of an empty lock was known from reading.

**How it showed.** Directly after a start with old files or an empty disk, valid chains got 400 and blocked ones got receipts.

**Cause.** The first exchange with the lock gated readiness, but not submissions. An empty lock also counted as a complete answer.

**Fix.** Until the store is synchronized, a submission waits for half of its time, and then gets a duplicate's receipt or 503. `get-roots`
and `/health` get 503. A node that knows no other node's record although it has submit peers, or no CCADB root before its first fetch ends,
waits up to seven polls for them. Seeds retry twenty times per poll meanwhile.

**Rejected and failed attempts.** Waiting without a limit would stop a new cluster in which one of two submit nodes is dead.

**Cost and limits.** A node that has not reached the lock since its start logs nothing. A running node that is cut off from the lock keeps
its last roots. The limit of seven polls for another node's record [was later removed](bug-empty-node-trusts-own-roots.md).

**Test.** `TestUnsynchronizedRootsDecideNothing`, `TestEmptyLockDoesNotSynchronizeAnEmptyNode`.

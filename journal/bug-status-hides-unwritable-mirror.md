# `status` gave no cause while the mirror refused only writes

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After a power cut with a full bucket, 10 of 10 outputs said only "No sequencer commits".
- **Cause:** Each attempt stores a head on the members before its claim fails. The standbys took that for a working sequencer, and cleared their error.
- **Fix:** After a failed claim, a node keeps its error until the lock has a head of the latest epoch.
- **Rejected:** Ignoring only the node's own epoch would still let the other standbys' attempts clear it.
- **Cost:** After such a failure, a standby reads the lock twice a second until that commit, and can be ready up to 0.5 s later.
- **Test:** `TestFailingClaimStaysInTheStatusUntilACommit`, with refused and with unanswered claims.

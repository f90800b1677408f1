# Status showed a node with a full disk as down, without the cause

- **Found by** a review of the reported issues.
- **Symptom.** `tilelog status` and the other nodes' pages said only that the node does not answer, although it ran and served reads.
- **Cause.** The node closes its peer port, so that its peers treat it as failed. `status` reaches nodes only through that port.
- **Fix.** Once its peers have marked it down, the node adds what it waits for to its membership record. Its next registration clears that, and f1036ee ignores the field.
- **Rejected.** A peer port that stays open for operators would change how the peers detect the failure.
- **Elsewhere.** A node whose directory was replaced while it ran, and one that starts with a failing disk, report their cause likewise.
- **Cost and limits.** The cause appears after about 10 s, and needs the lock. A node that starts with a full disk reports it only if it has the `read` role.
- **Test.** `TestStatusNamesFullDiskOfAnotherNode`.

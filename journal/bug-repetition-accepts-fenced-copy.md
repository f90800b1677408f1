# A repeated cutover accepted a copy that another command had fenced

Found by a developer, by reading the [fix of the refused repetition](bug-repeated-cutover-refused.md), and then reproduced.

**Symptom.** A cutover's fence failed, the source was copied, and the copy was fenced separately. A cutover from that copy succeeded, while the original could still sign.

**Cause.** The proof had two parts that nothing connected: a record in the lock that some source had been running, and a marker that some command had written.

**Fix.** The fence of a source that was seen running writes a second marker line, with the cluster's CA key ID. Only that line admits a repetition. The lock's record is gone.
A successful cutover removes the line, because the source is then a stale copy.

**Rejected.** A random value in both the lock and the marker would not [survive a cold start](bug-cold-start-loses-cutover-record.md).

**Related code, cost and limits.** It covers Sunlight and TesseraCT, at one more write to the source. An earlier release cannot repeat an unfinished cutover.
If the cluster completes a failed cutover by itself and the command is never repeated, the line stays. After the loss of all disks, only the outside evidence then refuses that source.

**Test.** `TestCutoverIsRepeatableAfterFailureDirectlyAfterFence`, `TestOnlyUnfinishedCutoverToTheSameClusterAdmitsFencedSource`.

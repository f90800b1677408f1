# A standby takes over right after `shard create`

**Symptom.** In [two of five starts](hundred-thousand.md#five-machines) on five idle machines, a standby took over within a second, for "missing heartbeats". The log that was examined also has
a renewal for "member joined or restarted" in the same second, so that standby had considered a member unreachable.

**Cause.** Before a shard exists, each standby polls the write set that it would select. A failed poll, as of a node that starts a moment later, removes that node from the selection. Only a sequencer polled
such nodes again, so the failure was never cleared, and the node's silence kept growing. When that node created the shard, every standby at once reported it as silent for seconds. Those suspicions
can reach a majority before the first new poll of the node succeeds, and the members keep them for 300 ms.

**Fix.** A standby also polls the nodes that are up according to the table, but have failed its polls.

| Simulation of five nodes with different tick phases | Starts with a takeover, before | After |
|---|---|---|
| No poll fails | 0 of 150 | |
| The creator starts 300 ms after the others | 4 of 40 | 0 of 200 |
| The same, 30 ms apart | 5 of 40 | 0 of 200 |

The six reproductions that were examined had the same renewal. The machines' logs do not show failed polls, and the fix did not run on them. `TestCreationOnANodeThatStartedLastCausesNoTakeover` fails without it.

**Wrong guesses.** A report from before the first fence cannot cause it, because it gives no takeover quorum. A slow lock does not fit a takeover of 26 ms.

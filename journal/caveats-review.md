# Review of the caveats

**Problem.** A warning in a manual can stand in for a missing fix. This independent, model-made review went through the
warnings, limits and off-by-default options of commit 11bcfff: the README, the manual, the command help and the journal's
limits. One that hides a wrong result, a fork, data loss or a leak under defaults counts as a fault.

## Faults, fixed

| Caveat | What it hid | Fix | Test |
|---|---|---|---|
| "The halt is held in memory" | A restart resumed signing a proven fork | The lock record holds it | `TestForkFoundWhileServingHaltsEveryNode` |
| A witness conflict only alerts | Signed proof at the witness's monitoring prefix was never read | A refusal makes the node fetch and verify it | `TestWitnessHaltsOnlyWithTheLogsSignature` |
| `recover --checkpoint` "can only cause a refusal" | The refusal lived in one process, so the shard resumed after a restart | The lock record holds the head that a tail must cover | `TestSuppliedProofOfARollbackOutlastsRestarts` |
| "Stop every node now" | The command had proof of a fork, and the shard kept signing | It halts the shard | `TestSuppliedProofOfAForkHalts` |
| `--checkpoint` is "repeatable" | Only the newest was compared, so a conflicting pair passed | All are compared | the same |
| "A volume that was rolled back looks intact" | `recover` dropped entries that had receipts | Heads record each member's fsyncs | `TestRecoverRefusesASurvivorThatWasRolledBackAtBlockLevel` |
| `monitor --state-directory` is off | `monitor --once` compared with nothing, and passed after a fork | On by default | `TestMonitorComparesWithItsEarlierRunsByDefault` |
| `fsck` named three segments at 10^9 entries | Without the catalog's answer it asked only the nine highest-ranked nodes | It asks all before it reports | `TestVerifyCopiesFindsUncatalogedCopiesOnAnyNode` |

Each test failed before its fix. The last one runs 13 storage nodes in one process; the others use real
processes. That the catalog caused the report at 10^9 is an inference: all three segments were among the first 70 checked.

One more is only reported now: after a failover to a node without `outside_evidence`, the sources silently stop being
updated. `tilelog init` never writes such a node, and `tilelog status` names it.

### Where to keep a halt

| Option | Verdict, all reasoned |
|---|---|
| Memory, repeated to all nodes every second | A restarted or unreachable node signs. The traffic grows with the cluster. |
| A file on each node | A wiped or unreachable node signs. |
| A separate etcd key | A cold start drops it, and a commit does not compare it. |
| **A field of the lock record** | The next commit of any sequencer fails, every takeover reads it, and a cold start keeps it. It costs a healthy shard no bytes. |

A fork is final. A rollback is not, because the latest disks may return, so it is stored as a head that the adopted tail must
cover. A witness's size is unsigned and is never stored. Both fields are optional, so the format keeps its version, and
11bcfff ignores them.

### What `recover` can refuse

A is absent, B was rolled back at block level, and C missed the last batches.

| Option | Verdict, all reasoned |
|---|---|
| Refuse whenever a member is absent | One machine lost in a power cut would end the log. |
| Distrust a survivor that is far behind another | A machine that lost power first looks the same, and there is no force flag to undo a wrong refusal. |
| **Each head records what every member had fsynced in its epoch** | B behind C's record of B is proof, so it refuses no intact disk. About 6 bytes per member and head. |

Records are not carried into a new epoch, because a member may replace an uncommitted head by one with a lower timestamp.
The same rule now halts a cold start in which two of three volumes were rolled back. The simulation's 3,000 seeds still make progress.

What remains is a snapshot of B taken after C's last write. B and C are then byte for byte what a power cut at that time leaves,
so only outside evidence can tell.

## Cold starts of seed 85: mostly the scenario

The client backs off 1, 2, 4, 8, 16 and 32 s while all nodes refuse connections, so six such attempts exceed its 60 s. A held
request or a 503 causes no backoff. If all nodes refuse for a fraction p of the time, about p^6 of the submissions end
unanswered, and 75 of 856,235 means p = 0.21. The scenario itself keeps all nodes dead for the restore plus up to 1 s, and starts
the next round as soon as they are ready. A faster recovery therefore raises p.

The node's share was the time until it bound its public port, after the WAL replay. It now binds first
(`TestPublicPortAcceptsConnectionsDuringWALReplay`), 42 to 61 ms after its start. Writes resumed 0.5 to 0.8 s after the start.

| Time in which all nodes refused, 8 rounds at 200/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Bind after the replay | 7.3 s | 7.1 s | 6.2 s |
| Bind first | 6.8 s | 6.1 s | 5.9 s |

The runs alternated on 8 shared cores, at a load average of 22 to 57. At 1,500/s and a load average above 50, both versions
failed to finish 14 rounds. The full run was not repeated, and probably still fails: the scenario would have to wait for
the client's backoffs between rounds. It is unchanged.

## Not faults

| Caveat | Why it stays |
|---|---|
| A node exits on another log's WAL | The cause is a wrong volume or a wrong key, and that WAL may be a last copy. The node names both logs and deletes nothing. Starting empty would put all nodes past f after one mistake in a shared configuration. |
| A rollback of every machine within the evidence's lag, or with memory | Nothing outside has seen the lost state. Detecting it would put a third party on the commit path. |
| `outside_evidence: none` | `init` requires the choice. A hand-written node file may omit it, because released files of `dev` do; the example now has it. |
| One current source stands in for a silent one | Otherwise any dead witness blocks a cold start. A miss needs a rollback of all machines, a silent source, and another that stopped near the snapshot. |
| A witness's unsigned size blocks a cold start | It is all that omniwitness reveals. Removing the witness clears it. |
| A witness without a monitoring prefix only alerts | Its claim is unsigned. `recover --checkpoint` takes its checkpoint. |
| A witness's URL may be http | Not a default, and it needs an attacker on the path together with a rollback of all machines. |
| A rebuild from the mirror signs an older tree with newer timestamps | That tree is a prefix, and frozen. The lost receipts already prove the loss. |
| An import cannot tell an exact copy of the source's lock, or a source that never republishes | Neither differs observably from the real one. A read-only import cannot grow. |
| `shard create` after losing every disk | Outside evidence refuses it. Without that, nothing remembers the log. |
| A majority of wrong clocks; a stolen key; a compromised storage node | Outside the fault model. |
| The marker needs birth times | This was undocumented. Without them a reused inode number can hide a copy, which leaves the checks for a block-level rollback. The manual now names the requirement. |
| A write set of two; a refused submission may be logged; a removed node rejoins | They cost availability or a retry. Replacing the CA revokes a node. |
| Readiness does not cover old segment files | Every read checks a checksum, and scrubbing covers three copies. |
| A duplicate's signatures are not checked again | The receipt covers only content that is already logged. |
| `reject_expired`, `require_server_auth`, `ccadb_url`, `bulk_read_bytes_per_second` are off | Policy and bandwidth, not integrity. |
| `freeze_at` in the past, freezing and retiring are irreversible | Each is an explicit request, and the commands need `--confirm`. |
| The admin listener is unauthenticated | It is read-only, and on loopback by default. |
| Names tiles and chains are outside the tree; `fsck` checks no certificate signatures | The formats define that. |
| Root changes can be delayed or replayed by a compromised node | It cannot add a root that was never accepted. |

## Files that users write

156 variants of a cluster file, a node's file, roots, a log key, a TLS chain, S3 credentials, a checkpoint and a log's
metadata gave no silent misreading and no crash. One ordinary form was rejected, `2027-07-08 00:00:00Z`, and is now accepted.
The other rejections were invalid syntax, empty files, missing values, a time offset without a colon, and credentials with
CR line ends, whose message names the missing section but not the cause.

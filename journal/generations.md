# Generations

**Problem.** Four schedules on real processes defeated the [outside evidence](outside-evidence.md) of 7b3c1ef.

| Schedule | Result | Cause |
|---|---|---|
| All machines restored with their memory | The mirror's full tiles were overwritten. With restored clocks, the fork was still signed after 33 s. | Tiles preceded the compare-and-swap that would have revealed the conflict. A larger and newer checkpoint counted as lag. |
| Rollback while the mirror was being filled | A fork | The mirror had no checkpoint until it had every tile, and "none" counted as "not ahead". |
| A copy of a running cluster, with a witness | Both issued one index | A witness knows only a size, and the check at a cold start only read. |
| Rebuild after losing every host | Size 109,182 was signed later than size 109,448 | A frozen shard keeps signing its tree. |

The earlier tests missed these because each stopped the old cluster, waited until the source was current, and only then rolled
back. None had two clusters, a restored process, or a source that was behind. The simulation had a constant for the evidence.

## One record

`mirror/generation.json` holds a generation and its newest checkpoint. It is written before the tiles, by a publisher of its own.
That one change makes the evidence independent of the upload, and makes every uploaded tile part of one tree.
`If-None-Match` on each tile was the other option. It would protect existing tiles, but a forked cluster could still write
the next tile first, and every repeated upload would need a read to compare.

The cost is one more PUT per shard and second, and one more round trip of tile lag.

## Where the cluster keeps its generation

The mirror and the disks cannot change atomically. The options were reasoned; only the last was built.

| Option | Verdict |
|---|---|
| Claim, then store. Accept any generation whose checkpoint the disks cover. | Two copies that start within one publication interval both sign. |
| Claim, then store. Accept only the stored generation. | A crash between the steps halts a healthy cluster permanently. |
| Let a claim without a checkpoint expire. | Competing standbys wait for the expiry, and a claimant that loses the mirror is replaced while it signs. |
| Store the intent in the lock, then claim. | The fault model lets the lock roll back, which gives the second option. |
| Use the epoch as the generation. | Each failed takeover overwrites the members' promise. |
| Put the generation in the first head, make that durable on a majority, claim, and then swap the lock. | Chosen. Every later takeover adopts that head, so the cluster never forgets a claim. |

The lock's head has only granted generations. So "the head's generation differs from the lock's" says exactly when the mirror
is needed, also for a standby that completes an interrupted cold start, and an ordinary failover never asks it. The simulation injects a
restart, and a power cut with an empty disk and a restored lock, at every step of the claim.

Three drafts were wrong.

- Comparing the record with the *adopted head* at the claim. A refused copy has by then written heads with fresh timestamps, so
  its next attempt covers the original's idle checkpoints. The generation therefore carries the timestamp of the tail that it began from.
- Numbering from the disks. A copy that crashed twice before its claim would reach a higher number than the winner's. A cold start now
  completes the pending claim before it proposes the next.
- Halting whenever the record is ahead of the publisher. A paused sequencer would then halt its own cluster. Whatever the cluster signs or
  claims is durable on a majority first, so the publisher reads a majority's *head* afterwards, and halts only if that is behind too.
  This also ends the unlimited lag. The earlier objection, that reads can return half-published checkpoints, does not apply to heads.

## A delayed claim

A cold start first claimed an interrupted generation only if a majority still held it, and otherwise drew another with the same number.
But a generation that a majority once held is on a minority after one restore, and its claim may still be in flight. If the mirror executed
that claim after the next cold start had read the record, no disk held the mirror's generation any more, and the shard halted for good.

The simulation had missed this because its mirror executed every claim after 1 ms. With delays of up to 4 s, 6 of the first 183 seeds of
`TestRepeatedlyInterruptedColdStarts` halted. `model/generations.pml` finds the halt within 3,000 states. Only the last option was built.

| Option | Verdict |
|---|---|
| Rewrite the record first, so that the delayed `If-Match` fails | It does not stop a claimant that is paused before its read. |
| Reserve the number in the record | Safe, but it adds a field, a request, and a state in which a takeover's claim fails for good. |
| Let a generation name the one that it replaces | Repeated interruptions need a list without a bound. |
| Replicate and claim the interrupted generation, and then draw a new one | Chosen. The review had rejected it, because a standby could sign with a generation that a copy holds too. So the rule now covers every takeover: one that adopts a generation which the lock lacks never commits it, and draws its own. |

A takeover that completes a cold start needs one more batch and up to two claims. Other takeovers are unchanged. The model has no violation
in 13.9 million states with two clusters and four cold starts; the script uses three, which take 1.4 million.

## When the mirror returns

A copy that was taken and started during an outage of the mirror waits, and would then race the original, with an equal
claim. A cold start whose disks are over 4 s newer than the record therefore waits 4 s, which exceeds the publisher's interval plus its timeout.
An ordinary cold start does not wait. A lease would close the remaining windows, but would stop receipts whenever S3 is down.

A current witness no longer replaces a silent mirror, because it cannot exclude a copy. That costs availability after a power cut
during an outage of the mirror; the runbook has the procedure.

## Measurements

Three nodes and eight shards on a shared 32-core machine with a load average of 30 to 60. The mirror is versitygw behind a proxy that adds
50 ms to each request. The cells are the seconds from launch to the first shard's receipt, in alternating runs.

| | 1 | 2 | 3 | 4 | 5 | 6 | Mean |
|---|---|---|---|---|---|---|---|
| No evidence | 1.15 | 1.49 | 1.42 | 2.13 | 1.26 | 1.71 | 1.53 |
| Mirror | 1.37 | 1.53 | 1.89 | 2.16 | 1.91 | 2.03 | 1.82 |

A cold start needs three consecutive requests. The probe's four run while the lock elects its leader.

After a restore with memory, four clients got 4 receipts for the forked tree before the halt, with correct and with restored clocks (one run each).

## The rebuilt shard

Members and the sequencer order publications by timestamp, and release a batch once a majority holds its checkpoint. Publishing the
old checkpoint itself would have released write set changes before their commit. Instead the head carries the pinned checkpoint, the sequencer
publishes each committed head without a note, and members report the pinned one. Such a shard needs no generation, and outside evidence
that is ahead of it is expected. Without that exception, the generation record would have blocked nearly every rebuild.

An import with a fence still signs, because its final tree may contain receipts that no checkpoint covers.

## Dead ends

- **A refused creation** had already written a lock record. The evidence is now checked before any write, by the function that the dry run uses.
- **File copies before a creation.** A copied directory stays suspect until it accepts a head, which a shard that does not exist never gets. An empty
  suspect member says as much as an empty new one, so it now counts. If all are copies and no mirror is configured, they may be backups from before
  an earlier cutover. That is still refused, but before the fence, with a remedy.
- **A stale copy of the source** was indeed fenced and imported if both its tiles and its lock were stale, or if an idle TesseraCT had not grown. Asking the
  origin's URL fails for a stopped log. Waiting for the checkpoint to advance takes 30 s on an idle log, and the manual tells Sunlight's operators to stop the log first.
  Chosen: a checkpoint over 2 minutes old needs `--final-checkpoint` from elsewhere. A copy younger than that is not detected.

## S3 services and ML-DSA-44

minio-go always quotes `If-Match` and signs that header, so a second client removes the quotes and signs again. The probe picks the client with which the
correct tag passes, and tests the wrong tags with the same one. The end-to-end test puts a proxy that refuses quoted tags before versitygw,
which verifies the new signature. Neither Ceph nor DigitalOcean was tested.

The default credential sources need `default_credentials: true`, so that a forgotten `credentials_file` remains an error of `init`.

The library's ML-DSA signer uses the current time. On the empty tree that asks a witness for its size, that would state that the log is empty now, so
the signature takes the checkpoint's timestamp. A separate key file would resist a quantum attacker, but the SCTs do not either, and every existing shard would need a new secret.

The end-to-end tests register the ML-DSA-44 key with omniwitness. In one run outside the suite, Sunlight's witness (September 2026) accepted that key,
cosigned across two cold starts, and revealed a rollback of all nodes.

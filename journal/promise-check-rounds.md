# The check of shared rounds on real machines

**Problem.** Since [the final check of the first release](final-check.md), shards commit in shared rounds, submit nodes complete a checkpoint's publication on their own member,
admission has a new window and a request gate, `GOMAXPROCS` follows the load, and idle nodes poll less. An earlier short check of the rounds, on five 4-core machines, found no fork, lost receipt or wrong answer,
but failed on links of 50 Mbit/s (write gaps of up to 16.4 s) and with sites 70 ms apart (1,867 of 3,000 receipts/s). Its record was lost, so those figures cannot be verified.

This check is the short rehearsal, not the hour's soak. Its author wrote none of tilelog's code.

## Criteria

They were committed before any run on the machines. Numbers up to 21 are those of [the final check](final-check.md#verdicts), with its limits.
A **fault** affects at most f hosts. A **cold start** follows a stop of all nodes. A **degradation** slows disks, links or processors.

| | Source | Criterion |
|---|---|---|
| 1 | P1, P2, P3, P5 | Every receipt is validly signed and in the final tree at its index. All checkpoints are signed and consistent. A checkpoint from any node covers every receipt and checkpoint that any client had before the request. No tile changes. A resubmission gets the identical SCT. No invalid chain is accepted. |
| 2 | P4, [API](../docs/api.md#errors) | No valid submission gets a final error, each gets a receipt within 2 minutes of retries, and each 429 and 503 has `Retry-After`. |
| 3, 19 | P4 | No clock-free gap exceeds 1.5 s during a fault or the return from it, at peak load or while idle. |
| 4 | [Runbook](../docs/runbook.md#restore-a-stale-host) | A restored, rolled-back or emptied node is `ready` unaided within 90 s, and `fsck` passes for every shard at the end. |
| 6 | Runbook | After a power cut of all nodes, writes resume unaided within 30 s. |
| 7, 20 | [Outside evidence](../docs/outside-evidence.md) | At the end, the mirror passes `fsck`, and it and the witness have the final tree size. |
| 8 | Outside evidence | Evidence lags by under 2 s when quiet. |
| 10 | [Capacity](../docs/capacity.md#sizing) | No node's resident memory reaches 1 GB (954 MiB). |
| 11 | Main number | Through HAProxy, a single fault loses at most 0.5 issuance seconds and a double fault 1. Nothing is lost when quiet. |
| 12, 21 | API | A running node that clients can reach answers the second checker's submissions and checkpoint reads within 2 s. Nodes are exempt in a window in which they are stopped, paused or cut off from the clients. |
| 22 | [Safety](../docs/safety.md#why-it-holds) | After a power cut with one node absent, writes resume within 30 s of its return, or of `recover`. It can then return with a stale disk. |
| 23 | Runbook | A destroyed machine counts as a fault. Its replacement is `ready`, and `node add` succeeds, within 90 s of its start. |
| 24 | [Upgrade](../docs/installation.md#upgrade-from-the-first-release) | Stopping all nodes of 7b3c1ef under load and starting the new release on their data interrupts writes for under 30 s. Criterion 1 covers the old receipts. |
| 25 | Outside evidence, [Deployment](../docs/deployment.md#add-the-load-balancer) | An outage of the mirror and the witness, and the loss of one of two load balancers, meet criteria 3 and 11 as a single fault. |
| 26 | Safety, API | In a degradation, no clock-free gap exceeds 5 s, after which `/health` fails. From 10 s after its end, no second loses over 1% of the submissions through HAProxy. |
| 27 | Target | With one slow disk, slow disks everywhere, packet loss, sites 70 ms apart, or large certificates and many issuers, receipts reach 95% of the offered rate from the sixth second on. A shortage of CPU or bandwidth has no required rate. |
| 28 | Target | A step from idle to 3,000/s loses at most 0.5 issuance seconds through HAProxy. |
| 29 | Safety | No node panics or exits by itself, and no takeover happens when quiet. |

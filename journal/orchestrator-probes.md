# Probes and zone warnings

## `/ready`

An orchestrator restarts the next node once a probe passes. `/health` passes as soon as a node can forward submissions, before it counts in the write set or the lock, and it fails before the first shard exists.
`/ready` is the state `serving`, which `node wait --serving` and `apply` already use. The state `ready` was rejected, because it waits for the verification of the whole disk.

Each of three nodes was stopped with SIGTERM and started again, twice, as soon as the previous one passed its probe. The load was 200 submissions a second on two shards. All processes shared 2 cores of a busy host, steal was not recorded,
and the records were not verified. The runs alternated.

| Probe | Longest write gap | Lost issuance seconds |
|---|---|---|
| `/health` | 6.0, 0.30, 10.9 s | 12.2, 0, 16.9 |
| `/ready` | 0.15, 0.12, 1.06 s | 0, 0, 0 |

`/live` checks nothing but the listener. A node exits by itself after a fault that a restart repairs, and a restart of one that waits for a majority prolongs the outage.

## Critical zones

A zone is critical if it has half of the lock's hosts, can get a majority of a write set, or has every sequencer, submit or read host. The rule uses the configured hosts and the even spread of a write set,
not the current members, so that `config check` and the running cluster agree, and a failover raises no alert. Nodes without a zone cause no warning.
In `status` the finding is information: an existing cluster in two zones stays `healthy`, and no procedure waits for it.

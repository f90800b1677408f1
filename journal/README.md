# Journal

Each file records one design decision, measurement or bug: the problem, the options that were tried, their figures, and the wrong guesses.
An entry describes the code of its time, and a later one may replace it. [The manual](../README.md#documentation) describes the present.

This index leads to the main decisions. The files `bug-*.md` each describe one bug, `promise-check*.md` a test of [the promises](../docs/safety.md#promises), and `*-review.md` a review.

## Safety

| Question | Entries |
|---|---|
| Why is nothing signed before the lock's compare-and-swap? | [commit-order](commit-order.md) |
| When may a standby take over? | [takeover-holes](takeover-holes.md), [takeover-verdict](takeover-verdict.md) |
| Why can a former write set never sign again? | [write-set-succession](write-set-succession.md) |
| How does the embedded etcd survive restored disks? | [lock](lock.md), [lock-membership](lock-membership.md) |
| How is a rollback or a copy of every disk detected? | [outside-evidence](outside-evidence.md), [generations](generations.md) |
| Why do commits wait for a bucket, and how is a log rebuilt from it? | [mirror-commits](mirror-commits.md), [ring](ring.md), [rebuild-from-the-bucket](rebuild-from-the-bucket.md) |
| When are a disk, a clock and a configuration trusted? | [readiness](readiness.md), [agreed-clock](agreed-clock.md), [replicated-settings](replicated-settings.md) |

## The write path

| Question | Entries |
|---|---|
| Where does a submission's CPU time go? | [request-pipeline](request-pipeline.md), [vector-verification](vector-verification.md), [batch-signing](batch-signing.md) |
| Why do all shards commit together? | [rounds](rounds.md), [shared-journal](shared-journal.md), [compressed-blocks](compressed-blocks.md) |
| What happens under overload? | [admission](admission.md), [outages-and-the-window](outages-and-the-window.md), [handshake-admission](handshake-admission.md), [connections](connections.md) |
| How are failed and slow nodes found and replaced? | [failure-detection](failure-detection.md), [failover-at-the-peak](failover-at-the-peak.md), [peer-monitor](peer-monitor.md) |
| What limits twenty machines, and five? | [write-path-on-machines](write-path-on-machines.md), [hundred-thousand](hundred-thousand.md) |
| How does a member catch up? | [pulled-catch-up](pulled-catch-up.md) |
| Why does the sequencer send each entry to every member itself? | [striped-appends](striped-appends.md) |

## Storage and reads

| Question | Entries |
|---|---|
| How are old entries stored, placed and repaired? | [storage-layout](storage-layout.md), [sealing](sealing.md), [segment-catalog](segment-catalog.md), [incremental-repair](incremental-repair.md) |
| How are duplicates found among billions of entries? | [dedup-store](dedup-store.md), [dedup-placement](dedup-placement.md), [index-filter-table](index-filter-table.md) |
| How are tiles served? | [sealed-tile-reads](sealed-tile-reads.md), [tile-relays](tile-relays.md) |
| How is background work kept from delaying receipts? | [scheduler](scheduler.md) |
| What is stored in the bucket? | [tile-uploads](tile-uploads.md), [old-tiles-in-the-bucket](old-tiles-in-the-bucket.md) |

## Operation

| Question | Entries |
|---|---|
| How does a configuration change reach the nodes? | [apply](apply.md), [setup-guards](setup-guards.md), [shard-reload](shard-reload.md) |
| How does `status` find causes? | [diagnosis](diagnosis.md) |
| How do nodes find each other in a large cluster? | [membership](membership.md), [large-clusters](large-clusters.md) |
| How is a running log imported? | [import](import.md), [import-on-nodes](import-on-nodes.md) |

## Tests and measurements

| Question | Entries |
|---|---|
| How are load and faults generated, and the promises checked? | [load-generation](load-generation.md), [fault-harness](fault-harness.md), [worst-day-harness](worst-day-harness.md) |
| What limits the rate on separate machines? | [write-path-on-machines](write-path-on-machines.md), [hundred-thousand](hundred-thousand.md) |
| What do failures cost at the peak? | [worst-day-at-full-size](worst-day-at-full-size.md), [balancer-in-a-failover](balancer-in-a-failover.md), [worst-day-on-machines](worst-day-on-machines.md), [synchronous-mirror-on-machines](synchronous-mirror-on-machines.md) |
| What limits large trees and large clusters? | [large-shards-on-machines](large-shards-on-machines.md), [thousand-nodes](thousand-nodes.md) |
| How do the first version and other logs compare? | [baseline](baseline.md), [peer-comparison](peer-comparison.md), [peers-third-release](peers-third-release.md) |

# One diagnosis for the command, the page and the alerts

## Problem

`tilelog status` listed problems in Go, and the page listed others in JavaScript. Both listed symptoms, one for each shard and
node. In an operator's trial, a total outage had the same headline as a tolerated failure, the useful line was the 20th of 60,
and the page said "healthy" while 86% of attempts were refused.

## Options

| Option | Assessment |
|---|---|
| The command prints one node's report | Identical by construction, but an isolated node would speak for the cluster, and the operator's configuration would not be compared. Not built. |
| Group the existing messages by their text | A timeout does not say which node is missing. Not built. |
| Both collect facts, and one function without I/O interprets them | Chosen: `internal/operator/diagnosis`. Each cause is one row of a table test. |

## Decisions

- A stalled shard gets exactly one cause, and shards with equal causes share a finding. During an outage, missing copies,
  refusals and recovering nodes are consequences, so they are omitted.
- The sequencer's error mentions `tilelog recover` also when two of three nodes are down, where that command cannot work.
  The diagnosis instead uses each member's own head, and whether the member has accepted one since its start. Neither needs a majority.
  In one run on loopback, the metric named the absent node 0.6 s after the others started. The alert's group is evaluated every
  5 s without a pending period, so with a scrape interval of 15 s it should fire within about 21 s. That sum was not measured.
- Refusals above 1% and rejections above 50% are findings. They do not affect the exit status, because any client could
  otherwise block a procedure that waits for a healthy cluster.
- Simply exempting shards that are not created from `TilelogShardUnavailable` would have silenced it for a wiped cluster too.
  The exemption applies only to a shard that was not available during the last day.
- No threshold on restarts separates a crash loop from a day of maintenance. A node now leaves a file when it is asked to stop, and
  the alert counts only the starts without that file.

## Mistakes

- The first version advised `recover` when one of two members answered. That command needs a majority.
- A screenshot showed a dead node as the sequencer of an unavailable shard, which no assertion had noticed.

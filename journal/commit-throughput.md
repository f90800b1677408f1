# 30,000 receipts/s on one shard

## Problem

On nine machines p99 was 616 ms against a goal of 250, and one member fell behind ([speed.md](speed.md)). The guess was
that one append in flight per member is the limit.

## Method

Nine nodes and the client shared one 32-core virtual machine. A wrapper around the outgoing peer connections limited each
node to 2 Gbit/s and added 2 ms. The client offered 30,000 new entries/s for 10 s, open loop, to the four nodes outside the
write set. Receipts were counted, not verified.

## The guess was wrong

Nine nodes have a write set of five, so the sequencer sends each entry four times: 30,000 × 1.9 KB × 4 is 1.8 Gbit/s before
any segment is copied. No order of sending fits that into the link. Each row adds to the one before:

| Two runs each | p50 ms | Receipts/s |
|---|---|---|
| One append in flight | 3,800 (see the last section); 882 | 6,067; 19,037 |
| Pipelined appends | 1,576; 465 | 9,165; 28,621 |
| 96 MiB retained for lagging members, not 24 | 722; 338 | 24,188; 29,180 |
| Finer gRPC buffer sizes; WAL files deleted in the background | 447; 345 | 27,893; 28,931 |
| **Requests compressed with S2** | **37; 35** | 29,928; 29,885 |

Compression costs no measurable CPU at saturation on three nodes, because TLS and the kernel copy less: 327, 292 and 255 µs
per receipt with it, and 334, 281 and 252 without. Compressing from 16 KiB cost 3% at 3,000/s (one run), so the threshold is
64 KiB. A gRPC compressor works once per member. Compressing once per batch would save three quarters of that, but needs a
negotiated field; gRPC's refusal of an unknown compressor gives the fallback for a rolling upgrade in four lines.

## Pipelining, once the link is not the limit

| Two or three runs each | p50 ms | p99 ms of each second after the first | p99 ms of the whole run |
|---|---|---|---|
| One append in flight, 24 MiB retained | 43; 42 | 61 to 250 | 546; 421 |
| One append in flight, 96 MiB | 46; 50 | 78 to 282 | 557; 680 |
| **Up to three in flight** | 32; 35; 35 | 43 to 167 | 352; 405; 352 |

- A second append is sent only for 256 KiB or more. A small one would only queue behind the first one's fsync.
- Unary calls arrive in any order. A member holds a pipelined append until its tail reaches the start. Safety needs no
  order, because every head is checked against the root. A member of the previous release refuses an early append, and the
  sequencer then drains the pipeline and resumes from the accepted head. The simulation's members do the same, so every
  seed can reach that path.
- Pipelining may cost CPU at saturation: 327, 292 and 255 µs with it, and 323, 272 and 248 without.
- The larger retention gained nothing here, because no member lagged. It stays on the evidence of the nine machines, where a
  member that left the 24 MiB never caught up. It is now one budget for all shards, so the worst case is 96 MiB and not 8 × 24.

## What this method left open

On nine real machines, after a warm-up and with a write set of three, [the goal was met](../docs/performance.md).

The whole run's p99 is set by its first second (484 to 546 ms), in which the client opens thousands of connections and
itself sends 100 ms late.

The first run on each of three fresh machines collapsed to 6,000 to 13,000 receipts/s, with or without these changes. The
client then lagged by 1.6 to 14 s, so it was at least a part of the cause. The suspect is the first touch of the virtual
machine's memory, followed by a storm of retries; this was not established.

## Faults

The usual fault runs are too slow for a healthy shard to pipeline or compress. `faults --rate 10000 --shards 1 --count 10` passed
with seeds 1 to 6, on five nodes for the odd ones and three for the others: 1.57 million receipts verified, longest write gap 0.78 s.
Seeds 4 and 5 lost 5.1 and 0.6 issuance seconds, with many refusals whose cause was not examined.

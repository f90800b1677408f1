# The highest rate on three, five and nine machines

## Problem

Five 4-core machines should carry twice the first release's rate at a p99 of 250 ms, and nine twice what three do. The figures were about 1.5 and 1.35.
The latter came from a closed loop of 2,000 connections, which latency limits on nine machines.

## Profile

These are saturated 2-core machines, of which the tunnels between them took 0.4 to 0.7 cores. On nine, the write set's three nodes used 1.0 cores each, and the others 0.6 to 0.8.

| Percent of the process | Sequencer | A node outside the write set |
|---|---|---|
| Its share of the requests: parsing, verifying and signing | 17 | 43 |
| The sequencer's events, of which encoding and compressing the rounds is a third | 24 | |
| Its member and the WAL | 14 | |
| Remote index lookups, as a client and as a server | over 4 | 13 |

Every node gets an equal share of the requests, so the sequencer's node fills first. Its own share is a quarter of its work at most, which bounds what further machines can gain.
With more nodes than index replicas, two thirds of the lookups are remote, and nearly each had its own message.

## Attempts

Nine 2-core machines ran a closed loop for 8 s, once for each cell. The receipts were not verified.

| Receipts/s | 3,000 connections | 1,200 connections |
|---|---|---|
| Three machines | | 4,510 |
| Nine machines | 9,450 | 6,100 |
| **A shard looks up every 4 ms instead of 1, and all shards share a write every 2 ms** | 10,660 | 6,640 |
| The same with a write every 4 ms | | 6,380 |
| Three write sets, under one sequencer | 9,890 | |
| Three write sets and larger lookups | 8,090 | 6,350, with a disturbed client |

Three sequencers with a write set each were not measured. They should scale best, but [cost more](rounds.md#grpc-streams-and-spread-shards-measured) at 3,000/s, and the busiest shard has over a third of the traffic.

Links also reuse their compression buffers now. Compressing and decompressing a frame of 270 KB takes 127, 122 and 124 µs instead of 208, 187 and 384. Its gain for a cluster was not measured.

## Result

Commit `ed02f36` ran on 4-core machines, with four more as clients. Each run raised the reference workload's rate in steps of 8 s, and the two sides of each comparison alternated.
A cell has the worst client's p99 in ms, for each of three runs. The host took up to a quarter of a client's cores, and up to a fifth of a server's.

| Rate | Five, first release | Five | Three | Nine, with a write set of three |
|---|---|---|---|---|
| 6,000/s | 197, 164, 152 | 66, 60, 42 | 78, 59, 90 | |
| 7,500/s | 282, 175, 175 | 88, 83, 58 | 94, 55, 171 | |
| 9,000/s | 366, 250, 205 | 193, 108, 56 | 161, 98, 189 | 77, 104, 87 |
| 12,000/s | Not run | 767, 325, 90 | 2,044, 1,813, 1,887 | 129, 110, 155 |
| 15,000/s | | 1,850, 2,085, 1,742 | | 1,777, 381, 557 |
| 18,000/s | | | | 815, 1,608, 1,370 |
| Thousand receipts/s over 667 connections per node | | | 14.3, 14.2, 13.5 | 19.8, 20.9, 21.4 |

**Both goals are missed.** By the highest step below 250 ms, five machines carry 1.5, 1.2 and at most 1.33 times the first release's rate. Nine carry 1.33 times the rate of three, and 1.46 times at saturation, so the connections were only a small part of the cause.
At saturation the sequencer's machine used 3.1 to 3.3 cores, of which its process had 2.1 to 2.4. The machines outside the write set, and the clients, used about 2 cores or less.

The p99 of 767 ms is the limit of the delay for old duplicates, which are about 2% of the workload. That run lost nothing, and its p50 was 117 ms.
Duplicates now wait only while they outnumber new entries, which probably raises these rates. That was not measured.

Every receipt of the five-machine runs was verified. For the other runs the check had too little time: it finished for 6 of the 24 client records, and those passed.

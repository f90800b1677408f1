# Limits on connections, streams and descriptors

[A later design](connections.md) changes part of this.

**Problem.** Nothing limited a node's HTTP/2 streams. The limit of 16,384 connections ignored their memory and the descriptor limit, and a
connection that was blocked in a write could not be evicted. When pollers had taken all descriptors, the next file creation failed, and
that counted as a disk fault.

## The rule

A connection or a stream is protected while the node works for it or its response progresses. Otherwise it may be evicted. Reads may
protect only three quarters of a pool. The victim is the oldest of the largest group (new connections, readers, submitters): in a single
list, 1,500 pollers on 512 slots would close every idle connection of a CA within a third of a second.

The limits allow about 256 MiB for connections, from estimates of 32 KiB each, 64 KiB with TLS and 128 KiB with HTTP/2. A stream was
reported at 18 KiB, which gives 144 MiB.

## Unread streams

`tilelog-harness stress unread-streams`, three nodes with 4 processors each under a 1 GiB cap, 300 precertificates a second. Single runs;
the second and third rows ran at a load average above 70 on 32 cores.

| Design | 1,800 connections of 250 streams | 18,000 |
|---|---|---|
| No limit | The node dies after 282 connections | |
| The handler takes a slot | **Still dies** in one of two runs. 47,097 goroutines were waiting for the limiter's mutex. | |
| Frames are also delayed, in steps of 10 ms | 558 MiB, 0.37 s of issuance lost | |
| One delay of 50 ms for each open read | 535 MiB, nothing lost, p99 641 ms | Dies after 10,783 connections |
| An HTTP/2 connection counts twice, and yields before it counts its reads | | 726 MiB, nothing lost, p99 318 ms |

The wrong guess was that a limit in the handler suffices. `net/http` starts the goroutine first, and one TLS record holds all 250 requests, so the
delay must be above TLS. The server therefore gives `net/http` a wrapped connection as unencrypted HTTP/2. A lower limit of streams per
connection was rejected: 4,096 connections would get 2 each.

## Descriptors

Public connections get half of the limit. The WAL and the index wait for a descriptor, and the copy marker skips a refresh.
`stress descriptor-limit`, with 1,024 descriptors, for 20 s:

| Pollers per node | Before | Now |
|---|---|---|
| 1,500 | 8.9 s of issuance lost, p99 14.8 s | Nothing lost, p99 236 ms |
| 5,000, the most that the client's own limit permits | | Nothing lost, p99 1,078 ms |

## What remains

- etcd treats a failed open as fatal. The node now [replaces the member, and limits the other ports too](resource-bounds-check.md).
- The budgets of connections, streams, submissions, responses and caches add up to more than 1 GiB. `stress combined` fills them together, within 1 GiB.
- Shares are per address, so a reader with several addresses can make others get 503.

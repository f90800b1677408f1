# Reads of sealed tiles

**Problem.** With N storage nodes, a share of 1 − 3/N of old tiles is on another node. Such a tile cost 25 times nginx's CPU time here, and 45 times with larger tiles on
another machine. The holder opened the file and parsed its header for each tile, gRPC allocated and cleared several buffers, and the serving node put each tile
into a cache that a download never hits. Five goroutines passed it on.

## Design

- The holder answers from the page cache on the link's goroutine. `cluster/pagelink` has what this link shares with that of [unsealed tiles](tile-relays.md).
  The links are separate, so a download delays no monitor at the edge. gRPC remains for pages over 512 KiB and for nodes of earlier releases.
- A tile travels whole. Passing bytes on before the holder's checksum is complete would send unverified bytes, and 100 KB take 80 µs at 10 Gbit/s.
- Each attempt takes its own pooled buffer, and only the winner's is returned to the pool. Lending one buffer is unsafe, because a hedged read can outlive its caller.
- An old tile is cached from its second request within about one cache size. The first only records the key.
- A response's header and all its TLS records leave in one write. Blocked writes retain at most 32 MiB; beyond that, responses go in chunks of 16 KiB.
- `remote.pageSources` lists the sources of a page. [The bucket](old-tiles-in-the-bucket.md) is one of them.
- The `ETag` is the length and CRC-32C of the bytes as sent, which a segment already stores. A tag derived from the path would make 304 free, but two releases may
  compress one tile differently, and `If-Range` would then join two encodings. `http.ServeContent` decides, and the download sends, so a range stays within the memory budget.

| Mechanisms | |
|---|---|
| Before | `sendfile`, a non-blocking write and chunks; three latency estimators and a relay penalty in `writeset`; every remote tile cached |
| After | Batches and chunks; the peer monitor; caching from the second request |

## Each change by itself

Consecutive runs of one binary varied by 30%. So the server switched between two variants every 50 ms under saturation, and counted the responses of each.
These are single runs of 4 to 6 s, good to about 4%. The method misses deferred work, such as garbage collection.

| Change | Responses per second | Kept |
|---|---|---|
| The link, pooled buffers and caching from the second request, together | 715 to 305 µs for a remote data tile, in consecutive runs | yes |
| Of those, caching from the second request | +6%, without its garbage | yes |
| One write for all TLS records | +29% (+4% while the client was the limit) | yes |
| One write for header and tile, instead of a header and `sendfile` | +13% local; +7% remote or cached, which had two writes | yes |
| The first attempt on the caller's goroutine (`hedge.ReadInline`) | +10%, for data and hash tiles | yes |
| Chunks 9 bytes shorter, so that an HTTP/2 frame is one TLS record | +12% with HTTP/2 | yes |
| Chunks of 128 KiB with HTTP/2 | +5% | no: a stalled stream would retain them |
| The holder writes once for all requests that have arrived | +7% data, −1% hash | no: within the noise |
| That, and a yield before each request is written | +2% | no |

`sendfile` was a wrong assumption: its second packet costs more than the copy that it saves. That holds on loopback; a network card was not measured. The code is in 6f9e9be.

## Old partial data tiles

A partial tile was decompressed and compressed again. The library reports the bit at which each DEFLATE block ends, so the blocks before the cut are now copied, an empty stored
block restores the byte boundary, and only the rest is compressed. The response is 2% longer. The prefix must still be decompressed, for the entries' lengths and gzip's CRC.

| Option | Result |
|---|---|
| 404 once the full tile exists, as the specification allows | Not built. Clients rely on every width. |
| A second gzip member | Not built. Some clients stop after the first. |
| Cutting at a symbol, with a decoder of our own | Not built. It would save the last compression, a quarter of what remains. |

The bytes of a partial tile now change when it is sealed. A download that is [suspended](read-memory.md) across that moment, and misses the caches, is aborted instead of resumed.

## Results

`readbench`: five nodes on two cores, 40 clients on a third, tiles of 100 KB from real entries in the page cache, every response checked. Three alternating rounds of 1.5 s on a shared
machine, whose host withheld a median of 0.1 of its 32 cores, and up to 6.9. Cells are CPU µs per response, over all nodes. nginx 1.22 is one process.

| | nginx | f6fdc95 | Now | Goal |
|---|---|---|---|---|
| Remote data tile | | 820, 720, 769 | 383, 308, 373 | A third: **missed**, 0.43 to 0.49 |
| The same with TLS | | 1,007, 773, 1,092 | 380, 353, 343 | 3 times nginx: 2.6 to 3.3 |
| Local data tile | 31, 31, 30 | 83, 67, 75 | 90, 71, 91 | 2 times nginx: **missed**, 2.3 to 3.0 |
| The same with TLS | 118, 108, 130 | 180, 147, 192 | 161, 142, 140 | nginx: **missed**, 1.1 to 1.4 |
| Download with TLS, 2/5 remote | | 518, 437, 525 | 252, 269, 236 | |
| Remote data tile, cached | | 63, 54, 67 | 79, 65, 80 | |
| Local hash tile | 20, 21, 22 | 25, 30, 30 | 36, 31, 31 | |
| Remote hash tile | | 225, 331, 320 | 180, 140, 137 | |
| Old partial data tile | | 1,537, 2,260, 2,014 | 842, 804, 928 | |
| Checkpoint | 17, 18, 19 | 80, 104, 74 | 93, 85, 86 | Unchanged |

The local and cached rows suggest a regression, so both versions also ran at once on the same cores, once, for 12 s: a local data tile took 96 and 81 µs, and a remote one 894 and 337 µs.

Downloads with TLS reached 5.9 to 6.6 Gbit/s on the two cores, against 3.0 to 3.6. On six cores, with the clients on four others, two runs of 5 s reached
24.9 and 23.3 Gbit/s, and f6fdc95 11.8 between them. The goal was 15. Separate machines were not measured.

## What stands in the way

| Read | Where its time goes |
|---|---|
| Local | 29% the write, 20% reading the file, 7% the checksum, 5% reading the request, 4% a copy, 35% HTTP and the runtime. nginx touches no byte of the tile. |
| Local with TLS | 23% AES-GCM, for which Go uses no 512-bit instructions; 29% system calls |
| Remote | 33% system calls, 15% AES-GCM, 8% copies, 5% two checksums. Those alone are about a quarter of f6fdc95's time. |
| HTTP/2 | 307 µs against nginx's 132, before the shorter chunks. net/http passes each frame through two goroutines, and writes it by itself. |
| Checkpoint | Each node asks a majority up to 500 times a second, however many clients wait. With 8 clients a node, those queries are most of the cost. |

Mapping the file would save the 20%, but a page fault on a stalled disk blocks a processor of the Go runtime, and a truncated file raises SIGBUS.

# CPU time of bulk reads

The goal is twice Skylight's entries per CPU-second. The result with `net/http` was 1.8 times, on a busy machine.

## The first profile

`tilelog-harness stress bulk-read`, three 4-core nodes, 229,376 entries, one run: 412,000 entries per CPU-second. 29% was
gzip: the 32 MiB cache of recent tiles was smaller than the tiles that competed for it, so unsealed tiles were compressed
again and again. It now has 64 MiB. 20% was the write to the socket, and 11% opening the segment, parsing its header and
reading into a new buffer, behind three goroutine handoffs for coalescing and hedging. The larger cache was not measured by
itself; with the page cache path and `TCP_CORK`, gzip fell to 2% and the figure rose to 828,000.

## Attempts

One node on 4 idle cores, four sealed segments in the page cache, 40 monitors, alternating runs of 3 s. Thousands of
entries per CPU-second:

| Variant | Runs | By itself, medians | Kept |
|---|---|---|---|
| A: hedged read into a new buffer | 736, 867, 837 | | as the fallback |
| B: `RWF_NOWAIT` read of an open file into a pooled buffer | 1,131, 1,294, 1,177 | +41% over A | yes |
| B with `TCP_CORK` | 950, 1,103, 1,024 | −13% | no |
| C: B with `sendfile` | 1,306, 1,369, 1,499 | +16% over B | yes |
| C with `TCP_CORK` | 1,033, 1,066, 962 | −25% | no |
| C without the `runtime.Gosched` that detects contention | 1,401, 1,612, 1,310 | +2%, within the range | no |

- **B.** Hedging exists because a disk can stall. A read that fails instead of blocking needs none, so it runs in the
  handler. Every failure, a wrong checksum included, goes to the hedged path, which alone sets files aside.
- **`TCP_CORK`** was a wrong guess. net/http sends the first 4 KiB separately, and merging the writes should have saved a
  packet. Instead `sendfile` rose from 13% to 34% of the profile and `setsockopt` took 10%. The cause in the kernel was not
  found, and a real network card may differ. The code is in a1ad782.
- **C.** Plain `sendfile` would serve unverified bytes. The tile is still read and checksummed, and one non-blocking
  `sendfile` follows at once. The rest goes from the verified buffer, so a slow client causes no later disk read. The
  kernel could evict a page in between; only data tiles take this path, and their gzip CRC covers that. TLS gains nothing from it.

## Against Skylight

8 cores at load average 32 to 63, 2.6 million entries a run, alternating. Thousands of entries per CPU-second:

| Server | Runs | Median |
|---|---|---|
| Skylight v0.9.0 | 526, 463, 519, 512, 543, 517, 482, 475, 545, 532 | 518 |
| A | 589, 787, 667, 726, 769 | 726 |
| C | 910, 895, 904, 1,070, 957, 975, 646, 978, 1,337, 695 | 933 |
| C without `runtime.Gosched` | 868, 1,036, 926, 1,150, 923 | 926 |

Runs of a fixed 5 s were useless there: at load average 150 some read only 170,000 entries, and one variant ranged from 226
to 1,134.

## What remains

A pair of tiles (256 entries) costs about 180 µs on idle cores.

| Share | Work |
|---|---|
| 22% | Three small writes: two for the hash tile, and the data tile's header |
| 18% | Reading and checksumming |
| 13% | `sendfile` |
| 21% | net/http outside the handler |
| 26% | Path parsing, admission, response headers, the runtime |

System calls are 52%, so no change above them can double the figure. Dropping the checksum would probably reach the goal, and was
rejected because disks are untrusted.

## With fasthttp

[fasthttp](http-server.md) sends a hash tile and its header in one write. Three nodes on 4 cores of another machine, runs of
8 s, thousands of entries per CPU-second:

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| fasthttp, alternating | 1,655, 1,719, 1,480, 1,810 | 1,909, 1,801, 1,881, 2,006 | yes: +12% |
| fasthttp, both at once on the same cores | 1,190, 1,435, 1,422 | 1,358, 1,639, 1,652 | yes: +14% |
| `MSG_MORE` on a data tile's header | 1,919, 1,728, 1,761 | 1,543, 1,461, 1,356 | no: −17%, like `TCP_CORK` |
| No `sendfile` | the same | 1,791, 1,514, 1,645 | no: −7% |

System calls are now 60% (`sendfile` 26, writes 15, reading the tile 14, reading the request 5), and the checksum is 6%.
[Performance](../docs/performance.md#reads) has the current figures.

## Compressing a tile once per cluster

On five nodes at 3,000/s with 40 tailing monitors, each member compresses the full tiles that its own readers ask for. Two alternating rounds
on a busy machine; gzip includes partial tiles.

| Variant | Cores in gzip | Kept |
|---|---|---|
| Each member compresses for itself | 0.22, 0.18 | yes |
| One member, chosen by the tile's index, compresses, and the others fetch the result | 0.10, 0.12 | no |
| Sealing reuses the compressed tiles | Not built: 8 shards would keep about 200 MB in memory to save one compression of each tile | no |

The saving of 0.09 cores is 2% of the total, before the cost of the transfers, and the totals were too noisy to show a net gain. It would add
a round trip between sites to a monitor's read, and traffic to the links that commits use. At higher rates, [relays](tile-relays.md) replaced this decision.

## Monitors beside a flood of duplicates

`stress mixed`, with three nodes and the client on 8 cores that other programs also used. The precertificate p99 was 1,813 and 975 ms on 7b3c1ef,
and 1,777 and 1,056 ms with [paged reads](read-memory.md), in alternating runs. The client's own send lag was 170 to 1,000 ms. Producing read responses
took about 3% of the sequencer's CPU, and the submission handler 45%, so slowing monitors further cannot reach the goal of 250 ms.

## Later

One write of the header and the tile [replaced `sendfile`](sealed-tile-reads.md).

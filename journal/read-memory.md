# The memory of reads

**Problem.** A precertificate appears twice in its entry, so 256 of 190 KB make a tile of 98 MB that gzip cannot shrink. Each
request loaded the whole tile, and the slots counted requests. One peer message had to carry all of it, which fails above 16 MiB.
Sent bodies shared 64 MiB, and the oldest was aborted to make room, even if it was progressing.

## Options for large tiles

| Option | Result |
|---|---|
| Lower the limit on submissions | Not built. Existing and imported logs can already hold such tiles. |
| Reserve a tile's bytes before loading it | Not built. A partial width of a sealed tile needs 3 × 98 MB, and two slow readers would block all others. |
| **Read and send pages of 2 MiB** | Kept. A response needs at most 8 MiB, whatever the tile's size. |

A segment has one checksum for a whole tile. Checking it at the end of the response would send unverified bytes, so the holder
verifies the tile once and remembers a checksum for each page. The stored format is unchanged.

## Options for stalled and slow readers

| Option | Result |
|---|---|
| Abort the oldest response | The previous design. Active readers abort each other. |
| Queue new requests, and abort a response that stalls for some seconds | Not built. The timeout must outlast TCP's retransmissions, so 2,000 stalled connections would block a class for about 20 s. |
| **Queue new requests, and take only the memory of a response that stalls for 0.5 s** | Kept. Tiles are immutable, so the body is produced again if the client continues, and the part that was sent is compared by checksum. A wrong suspicion costs one more read, so the timeout can be short. |

## A wrong guess

We first assumed that any tile worth caching has under 2 MiB before compression. A precertificate tile of 1 MB as sent has 2.5 MB. Each
request then compressed a first page only to learn that more follow, and those probes starved the downloads: **4 MB/s** on a link of
125 MB/s. We blamed the test's socket buffers, and changing them gave the same figure. Pages that compress well are now joined, and a
tile that is known to be large skips the probe. The two changes were measured only together: 126 MB/s.

## Measurements

`tilelog-harness stress large-tile` (four nodes, phases of 10 s) and `saturated-link` (three nodes, 20 s), with 4 processors per node and
300 precertificates a second. Single runs on a shared machine. The cap is `RLIMIT_DATA` at 1 GiB; it does not cover the kernel's socket
buffers. No run in the last two columns lost issuance or aborted a response.

| Workload | Before | Now | Ten times the readers |
|---|---|---|---|
| 64 readers per node of a 98 MB tile, unsealed, `HEAD` | The node dies | 337 MiB | 441 MiB |
| `GET` of all its forms | | 466 MiB, 2,048 MB/s | 527 MiB, 2,820 MB/s |
| The same after sealing | | 687 MiB, 1,354 MB/s | 682 MiB, 2,252 MB/s |
| 640 readers of 1 MB tiles at 1 Gbit/s | 20 aborted, 191 MiB | 126 MB/s, 206 MiB | 125 MB/s, 500 MiB |
| 160 readers of `get-entries` | 0 aborted, 246 MiB | 126 MB/s, 326 MiB | 125 MB/s, 599 MiB |

The link is simulated by the readers. Loopback's send buffers absorb most responses, so the old code aborts far fewer here than
the 99% and 77% reported for a real link.

## What remains

The peak of about 690 MiB was reached while the tile was sealed. Sealing, verification, transfers between holders and the mirror have since been
changed to work page by page too, and the [tenfold run](resource-bounds-check.md) peaked at 588 MiB. A segment with many such tiles was not tested.

# SHA-256 in vector lanes

## Problem

An entry's key and leaf hash are computed by the sequencer, by each member, and by each holder of its segment, deliberately: about 14 hashes of 750 bytes in a cluster of three.
With the SHA instructions that was 16% of the CPU time of `commitbench`, and the largest item. Those instructions are limited by their latency, and the messages are independent.

## Options

| Option | Result |
|---|---|
| `minio/sha256-simd`'s AVX-512 server | Not tried. It passes each message through a channel, and waits on a timer for a batch. |
| Two interleaved streams of SHA instructions | Not built. At most twice as fast, but it would also help processors without AVX-512. |
| Groups of 16 messages, masked to the longest | Not built. Certificates differ in length by a factor of two. |
| **16 lanes, each refilled when its message ends** | Chosen. Each message is copied to its lane with its padding, so the kernel needs only an offset and an end per lane. |

## Measurements

`go test -bench . ./internal/base/multihash` on a contended AMD EPYC (Zen 5), with messages of 550 to 1,050 bytes, one run:

| Messages per batch | 6 | 16 | 40 | 80 | 512 |
|---|---|---|---|---|---|
| Lanes, ns per message | 635 | 240 | 264 | 220 | 229 |
| `crypto/sha256` | 552 | 522 | 535 | 536 | 551 |

Batches of under 8 messages therefore use `crypto/sha256`, and so do messages of over 2,615 bytes. The whole benchmark gains about a tenth; see [compressed-blocks.md](compressed-blocks.md).
No Intel processor was measured. Inner nodes of the tree, 0.8 µs per entry in all, do not use the lanes.

## Risk

The sequencer and the members now share this code, so they would agree on a wrong hash. The test compares every message length, in every lane and among other lengths, with `crypto/sha256`.
`verify-history` does not use the package.

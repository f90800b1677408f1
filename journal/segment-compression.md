# Compression level of data tiles

## Problem

Every entry is compressed once and then stored three times and downloaded by 40 monitors. Signing a receipt costs
33 µs, and the standard library's default gzip level costs about as much again.

## Measurements

`go test -run - -bench CompressionLevel -benchtime 0.3s -count 3 ./internal/segment`, on three real data tiles (768
entries of 1,590 bytes), on a shared machine. The ranges span the three runs.

| Compressor | Bytes per entry | µs per entry |
|---|---|---|
| stored | 1,590 | 0.2 |
| klauspost 1 | 406.9 | 3.5 to 4.8 |
| **klauspost 2** | **394.3** | **5.2 to 5.7** |
| klauspost 3 | 389.2 | 6.4 to 10.1 |
| klauspost 4 | 389.7 | 8.3 to 9.2 |
| klauspost 5 | 383.2 | 10.7 to 12.9 |
| klauspost 6 | 379.8 | 9.5 to 13.5 |
| klauspost 7 | 378.8 | 12.4 to 14.5 |
| klauspost 8 | 377.0 | 14.3 to 27.0 |
| klauspost 9 | 374.8 | 26.7 to 49.1 |
| standard library 1 | 421.1 | 13.4 to 20.6 |
| standard library 6 | 375.9 | 26.9 to 45.0 |

## Decision

Level 2. Against the standard library's default it saves 21 µs or more per receipt and costs 4.9% more bytes. From
level 1 to 2, one more microsecond buys 3.1% of the bytes; from 2 to 6, six more buy 3.7%. The level is not part of the
format, and copies of one segment may differ in it.

The sample is small and from one log. These entries compress 4 to 1; the guess before measuring was under 2 to 1, and
15 µs per entry for a fast level. A log with more RSA keys has more incompressible bytes, so expect less from it.

## The rest of sealing's cost

`go test -run - -bench Sealing -cpuprofile FILE ./internal/storage` gives 32 µs per entry for three nodes. Its profile has no dominant part:

| Part | µs per entry |
|---|---|
| Two receivers decompress and hash the copy | 5.6 |
| Compression | 4.0 |
| Sending the file twice | 3.8 |
| The benchmark's own generation of tiles, including its setup | 3.7 |
| Garbage collection | 6.3 |

gRPC's buffer pool spent 2.9 µs of the total in `Get`, which clears buffers. The guess was that messages under 32 KiB would avoid that. They
gained nothing in three alternating runs: 38.5, 36.2 and 33.9 µs against 34.1, 35.0 and 34.9. Sealing is unchanged; at 3,000 entries/s it takes 0.1 cores.

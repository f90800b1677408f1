# Serving partial data tiles

A checkpoint is published every few milliseconds, so nearly every poller asks for another width of the edge data
tile, and each width is another gzip body. Compressing each width looked quadratic and wasteful.

## Options

1. **Recompress** each requested width once (gzip level 2) and cache it.
2. **Prefix stream.** Keep one unterminated DEFLATE stream per tile (level 4), flushed to a byte boundary after each
   entry. Any width is a prefix of it plus a 10-byte trailer, so each entry is compressed once. It was built first and
   is in commit f394a42 (`internal/tiles/prefix.go`, `BenchmarkPartialWidths`).
3. No compression: 4 times the bytes (1,590 against about 400 per real entry). Not built; pollers of partial tiles
   have cost other logs hundreds of Mbit/s.

Time to serve one real tile at several widths; three runs, one core of a machine shared at load average 17:

| Distinct widths | Recompress | Prefix stream |
|---|---|---|
| 1 (width 255) | 1.4, 1.4, 1.5 ms | 7.5, 7.7, 12.5 ms |
| 17 | 17.8, 17.8, 17.9 ms | 10.2, 11.9, 14.1 ms |
| 255 | 242, 246, 256 ms | 65, 65, 66 ms |
| Bytes at width 255 | 101,262 | 116,593 |

## Decision

Recompress. The guess that "compress each entry once" must win was wrong: with a flush after each entry, an entry costs
29 µs instead of 5.6 µs. The two break even near 10 widths per tile and node. At 3,000 entries/s a tile fills in 85 ms,
so that takes about 120 polls/s on each node, and with 40 monitors the stream would cost more. It wins on a quiet log,
where it would save about 3% of a core at 46 entries/s and CPU is idle anyway. It also sent 15% more bytes.

At most a quarter of the processors compress at a time, so a client that asks for every width cannot take the node's
CPU. Full unsealed tiles use the function that sealing uses, so their gzip bytes are the same before and after sealing.

A partial tile that is sealed is [cut from the stored one](sealed-tile-reads.md#old-partial-data-tiles) instead.

# Relays for unsealed tiles

## Problem

Each member compressed each full unsealed tile that its readers asked for, at 5 to 7 µs per entry, and every other node fetched it from the member that answered fastest.
That work fell on the machines that fill first. An [earlier attempt](read-path.md#compressing-a-tile-once-per-cluster) at 3,000/s could not show a gain through the noise.

## Design

- A full data tile has one relay per zone. The relays are up to 8 serving storage nodes outside the write set, or else the members other than the sequencer. The tile's index selects one.
  Rendezvous hashing would only save repeated work in the second after a change of the nodes, and over all nodes it would open a connection between every pair.
- The relay reads the entries from one member, as MinLZ, and caches the gzip bytes. A member thus reads and sends each tile once, and compresses none.
- Only storage nodes are relays, since a reader trusts a relay as it trusts a member. A relay has only what a member served, so it cannot serve uncommitted entries.
- After the hedge delay, a reader also asks the members. If they win, it skips that relay for 1 s; otherwise a frozen relay would cost a sequential monitor 50 ms for every second tile.
- Above a round trip of 5 ms there are no relays. A monitor that reads 94 tiles a second cannot wait for another site.
- Pages travel over a link. gRPC remains for pages over 512 KiB, since a link has no flow control. It also reaches nodes of earlier releases, which refuse the link's protocol.
- A node outside the write set reads hash tiles and partial tiles from a member other than the sequencer, if both are in one zone.

## Measurements

Consecutive runs on three shared cores varied by 30%, more than any effect: one run with 4 monitors was cheaper than one with none. So two clusters of five nodes ran at once on the same cores.
`commitbench` sent 5,000 real-size entries a second to one shard, for 12 s. Responses were not verified. Cells are CPU µs per entry over all nodes, for each pair of runs.

| Comparison | First | Second |
|---|---|---|
| 4 monitors: gRPC without relays, against link and relays | 136 | 123 |
| 40 monitors: the same | 150; 207 | 133; 181 |
| 40 monitors: gRPC against the link, both without relays | 189; 175 | 190; 173 |
| Link and relays: no monitors against 4 | 103; 104 | 127; 128 |
| The same against 40 | 100; 109 | 155; 165 |

So 4 monitors cost 24 µs per entry instead of about 36, and 40 cost 55 instead of about 75. The link by itself shows no gain in the total, because members then read their own disks.
In the profiles of two runs with 2,000 submissions a second and 40 monitors, the read path fell from 12.6% to 8.4% of the nodes' time, and gzip from 8.0% to 3.7%.

| Change, by itself | Before | After |
|---|---|---|
| The link: a cached data tile of 140 KB, both nodes on one core (`BenchmarkRemoteTile`) | 327, 381 µs | 224, 228 µs |
| The same for a hash tile | 83, 85 µs | 50, 49 µs |
| A relay prepares its next tile: time per tile of one sequential reader on loopback | 3.2, 4.4 ms | 2.4, 2.1 ms |

A tile also stays readable from the cache of recent tiles after 65,536 further entries, which is under a second at high rates. That was not measured.

A cluster of f6fdc95 with five nodes was upgraded one node at a time at 1,000/s with 10 monitors. All 49,730 receipts and 5,069 tile reads were verified.

## What remains

At 15,000/s, 4 monitors add about 19 µs per entry in the profile. The one compression is 7 of them, and the member's read 1.2. The rest is HTTP, TLS and wakeups.
Sealing compresses each tile again. Pooling the buffers of uncompressed pages could save 1.3 µs, but a hedged read can outlive its caller, so it was not built.

In the reference workload the whole read side is 11.7% of the nodes' profile, so it cannot halve the total.

| Share | Work | Considered |
|---|---|---|
| 4.6% | Reading and compressing partial data tiles | gzip level 1 takes 19% less time for 3% more bytes, which is 0.6% of the total. Caching blocks of 32 entries gains nothing, since a node rarely gets two widths of one tile. |
| 3.2% | Checkpoint reads, of which verifying the signature is 0.9% | A member does not verify what the sequencer publishes, so this is the only check. |
| 1.3% | Full data tiles | |
| 1.2% | HTTP | |

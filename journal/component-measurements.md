# Component measurements of the first release

These single runs were once in the manual. They are kept here because later changes are compared with them.
[Capacity](../docs/capacity.md) has the figures that an operator needs. "Ready" then meant what "serving" means now.

## Tree size

| | 3 nodes × 8 cores: 10^6 | 10^7 | 10^8 | 60 nodes × 2 cores: 10^6 | 10^9 |
|---|---|---|---|---|---|
| Receipt p99, ms | 44 | 44 | 38 | 104 | 115 |
| Write gaps of three moves, ms | 51, 54, 68 | 65, 73, 94 | 55, 62, 66 | 127, 195, 224 | 197, 235, 237 |
| Resubmitting a random old entry, p99, ms | 18 | 9 | 10 | | 49 |
| Restart until `ready`, cold page cache, s | 0.7 | 0.8 | 0.5 | | 0.9 to 1.0 |
| Peak memory of any node, MiB | 299 | 318 | 326 | | 725 |
| Import, until indexed | 2 s | 13 s | 124 s | | 15 min |

- The import times predate the limit on index builds, under which 10^8 keys take a node at least 67 s.
- Every old entry returned its original index. Page caches were dropped first only at 10^9.
- With 60 nodes, each move went to a node outside the write set, which had no part of the tail. Three such nodes had been
  wiped at 10^6, and one at 10^9, where its repair ran meanwhile.
- A node with an empty disk read 3.9 MB from its start until it had taken over 65,535 unsealed real-size entries.
- At 10^9, `import` handled 370,000 to 410,000 entries per CPU-second and `fsck` 410,000, counting the command alone.
  Migration has figures that include the nodes. `fsck` took under 10 minutes on 8 cores.

## Import and fsck

Single runs on a heavily shared 8-core AMD EPYC, with 3 or 4 nodes and the source on loopback. Figures are per
CPU-second: first of the command, then of the command and all nodes, which verify and index three copies.

| Entries | `import copy` | `fsck` of a shard | `fsck` of a URL | Resubmission p99 |
|---|---|---|---|---|
| 10^6 of 33 bytes | 264,000 / 75,000 | 370,000 / 114,000 | 451,000 | 20 ms |
| 10^7 of 33 bytes | 333,000 / 70,000 | 366,000 / 98,000 | 535,000 | 36 ms |
| 327,679 of 2 KB | 91 MB / 31 MB | 68 MB / 29 MB | 108 MB | 27 ms |

From the fence to the first checkpoint, a cutover took 0.3 s with 3,212 real-size entries after the last full segment,
1.7 s with 10,519, and 5.5 s with the maximum of 65,535. `--source-key` adds 5 s, and `--read-only` 5 s to 2 minutes.

## Segments

On 8 cores of an AMD EPYC that other jobs were using. Real entries are from three tiles of a production log: 1,590
bytes each, 394 compressed.

| Figure | Value | `go test -run - -bench` |
|---|---|---|
| Build a segment: real / minimal entries | 9.2 / 1.8 µs per entry | `Segment ./internal/storage/segment` |
| Verify every entry: real / minimal entries | 3.9 / 1.1 µs per entry | the same |
| Seal onto three nodes, CPU time of all three | 35 to 37 µs per entry | `Sealing ./internal/storage` |
| From publication until three WALs are trimmed | 1.6 s | the same |
| Read a cached 100 kB data tile: local / remote | 0.12 / 1.3 ms | `ReadTile ./internal/storage` |
| Start with 122,072 current segments, directory cached | 0.48 s | `Restart ./internal/storage` |
| Catalog of 122,072 segments on 3 / 9 / 3,000 nodes | 2.5 kB / 0.6 MB / 3.4 MB | `Catalog ./internal/storage/catalog` |

## Deduplication index

Single runs on a shared, busy AMD EPYC virtual machine. Keys are generated on demand, so the build rate includes
hashing them and excludes reading segments. Lookups are batches of one key, in a store that was just built.

| Keys on the node | 10^6 | 10^7 | 10^8 |
|---|---|---|---|
| Build, keys per CPU-second | 1,900,000 | 1,810,000 | 1,720,000 |
| Peak resident memory | 35 MiB | 140 MiB | 164 MiB |
| Restart until the store is open | 12 ms | 6 ms | 16 ms |
| Local miss, p50 / p99 | 1.1 / 5.4 µs | 3.3 / 47 µs | 3.5 / 83 µs |
| Miss over loopback, p50 | 66 µs | 99 µs | 89 µs |
| Hit with a cold page cache, p50 / p99 | 0.1 / 1.7 ms | 0.2 / 1.2 ms | 0.3 / 5.0 ms |

In a store grown to 10^7 keys by live appends, a key costs 2.5 µs of CPU, merges included, and a miss 4 µs.

```sh
go test ./internal/storage/dedup -run '^$' -bench Build -benchtime 1x -segments 1526
go test ./internal/storage/dedup/keystore -run '^$' -bench Store -benchtime 1x -keys 10000000
```

# Commands and endpoints on a log 100 times larger

The question was whether any command or endpoint does work in proportion to the log without needing to. None does. Six
commands read, copy or delete every segment and grow with it; everything else is within 2.6 times in CPU time.

## Method

- Each run used a new three-node cluster from `tilelog init`, on loopback, with plain HTTP, no outside evidence and no
  background traffic. One shard was imported from `tilelog-harness synthetic-log serve`, with 70,000 entries (1 segment)
  or 7,000,000 (106 segments). A second shard was empty.
- Entries have 33 bytes, against about 2 KB for real ones, and both logs fit in the page cache. The tables show cost per
  entry and per segment, and say nothing about disk reads.
- Figures are milliseconds, and the median of three runs per size, before the change below. Within a run, a read-only
  command ran 5 times (`fsck` and `config check` once), and an endpoint got 30 requests on one connection, with random indexes.
- CPU time is that of the command plus all nodes, from `getrusage` and the nodes' CPU clocks. It includes the idle
  cluster's 200 to 290 ms per second, and excludes the source and the HTTP client.
- The 8-core machine was shared, with a load average of 33 to 157. Wall times vary up to fivefold; compare CPU times.

| Command | Wall, small | Wall, large | Worst wall, large | CPU, small | CPU, large | CPU ratio |
|---|--:|--:|--:|--:|--:|--:|
| config check | 103 | 166 | 174 | 44 | 48 | 1.1 |
| init | 147 | 413 | 467 | 119 | 111 | 0.9 |
| import copy | 1,613 | 50,272 | 62,525 | 1,461 | 78,978 | 54.1 |
| import copy, repeated | 146 | 470 | 514 | 155 | 389 | 2.5 |
| import cutover | 5,439 | 6,654 | 6,727 | 1,708 | 2,862 | 1.7 |
| shard create | 321 | 168 | 271 | 217 | 267 | 1.2 |
| status | 170 | 123 | 269 | 169 | 151 | 0.9 |
| shard list | 161 | 122 | 244 | 117 | 117 | 1.0 |
| node wait | 138 | 126 | 185 | 102 | 120 | 1.2 |
| recover --dry-run | 184 | 144 | 300 | 173 | 145 | 0.8 |
| recover | 170 | 159 | 302 | 159 | 164 | 1.0 |
| submit | 86 | 98 | 215 | 81 | 90 | 1.1 |
| get-entry | 119 | 89 | 119 | 92 | 73 | 0.8 |
| monitor --once | 89 | 98 | 135 | 65 | 82 | 1.3 |
| verifier-keys | 84 | 41 | 143 | 57 | 49 | 0.9 |
| fsck | 646 | 37,611 | 51,433 | 1,019 | 61,528 | 60.4 |
| shard move | 227 | 263 | 441 | 162 | 239 | 1.5 |
| restart and node wait | 1,597 | 2,285 | 3,114 | 869 | 1,331 | 1.5 |
| node add, empty disk | 1,770 | 18,610 | 28,524 | 1,429 | 26,826 | 18.8 |
| node add, new | 1,217 | 5,504 | 17,860 | 1,171 | 12,945 | 11.1 |
| node drain | 1,195 | 10,302 | 29,099 | 990 | 28,607 | 28.9 |
| node remove | 8,294 | 8,220 | 8,303 | 3,488 | 3,868 | 1.1 |
| shard freeze | 110 | 124 | 164 | 145 | 162 | 1.1 |
| shard retire, tombstone | 123 | 173 | 181 | 143 | 170 | 1.2 |
| shard retire, deletion | 192 | 1,009 | 1,554 | 190 | 1,394 | 7.3 |

The cutover includes the 5 s wait of `--source-key`, and `node remove` waits for the node to be marked down. `submit`
logs a new entry once and a duplicate four times.

| Endpoint | Wall, small | Wall, large | Worst wall, large | CPU, small | CPU, large | CPU ratio |
|---|--:|--:|--:|--:|--:|--:|
| add-chain, duplicate | 1.9 | 1.8 | 2.1 | 1.3 | 1.2 | 0.9 |
| checkpoint | 2.5 | 2.4 | 3.3 | 2.7 | 2.4 | 0.9 |
| log.v3.json | 0.2 | 0.3 | 0.7 | 0.2 | 0.5 | 1.9 |
| get-roots | 0.2 | 0.3 | 0.4 | 0.2 | 0.2 | 0.8 |
| get-sth | 2.6 | 2.6 | 3.0 | 2.2 | 2.2 | 1.0 |
| issuer | 0.3 | 0.2 | 0.3 | 0.5 | 0.3 | 0.6 |
| tile/0 | 0.3 | 0.3 | 0.4 | 0.2 | 0.3 | 1.2 |
| tile/data | 0.3 | 0.6 | 1.1 | 0.4 | 0.6 | 1.6 |
| tile/names | 0.5 | 1.0 | 1.1 | 0.7 | 1.3 | 1.9 |
| tile/1 | 0.2 | 0.4 | 0.7 | 0.1 | 0.4 | 2.6 |
| tile/2 | 0.2 | 0.3 | 0.4 | 0.1 | 0.2 | 2.5 |
| tile/data partial | 0.3 | 0.5 | 1.6 | 0.4 | 0.6 | 1.8 |
| get-sth-consistency | 0.6 | 1.1 | 1.6 | 0.6 | 1.1 | 1.8 |
| get-entries | 1.3 | 1.0 | 1.1 | 1.4 | 1.3 | 0.9 |
| get-entry-and-proof | 1.6 | 1.2 | 3.7 | 1.6 | 1.4 | 0.9 |
| /health | 2.5 | 2.6 | 3.0 | 1.7 | 2.6 | 1.6 |
| /health/read | 3.0 | 2.7 | 3.0 | 2.0 | 2.0 | 1.0 |
| /operator-list.json | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 1.0 |
| admin / | 0.3 | 0.3 | 0.4 | 0.8 | 0.3 | 0.4 |
| admin /status.json | 3.1 | 2.9 | 3.0 | 3.3 | 3.6 | 1.1 |
| admin /metrics | 9.2 | 8.3 | 12.7 | 12.7 | 10.3 | 0.8 |

Not timed: `add-pre-chain`, `checkpoint.witnessed`, the profiles, `dev`, `load`, `import sunlight-key`, and
`verify-history`, which downloads the whole tree.

## The worst gap

`fsck` (60 times) and `import copy` (54 times) must hash every entry, so only the constant can change. They share
`segment.Reader.VerifyEntries` with repair: it was 69% of a node's CPU time during `fsck`, and 54% on the target of a
drain. About 30% of that function was the ordering of deduplication keys, whose comparisons read a 2.6 MB array at random.

| Order of keys by | `encodeKeyBlocks`, ns per entry | `VerifyEntries`, ns per entry |
|---|---|---|
| A comparison sort of positions | 331 (275 to 366) | 1,038 (880 to 1,078) |
| A comparison sort of six key bytes packed with the position | 249 (214 to 270) | 956 (910 to 1,007) |
| **A counting sort by two key bytes, then a comparison sort of each bucket** | 183 (127 to 209) | 860 (793 to 956) |

These are the median and range of five alternating CPU profiles of `BenchmarkSegment/minimal/verify`, 30 iterations
each. The counting sort won all five, and two of three earlier rounds. It produces the same bytes. Keys that a submitter
chooses to share a bucket cost one comparison sort, as before.

The gain for whole commands is close to the noise. CPU seconds on the large log, in only two alternating runs:

| Command | Sort of positions | Counting sort |
|---|---|---|
| fsck | 61.5, 74.0 | 56.3, 63.3 |
| node drain | 24.9, 28.6 | 21.8, 23.8 |
| node add, empty disk | 24.1, 28.2 | 22.3, 28.0 |
| node add, new | 11.6, 21.0 | 13.7, 16.6 |
| import copy | 80.9, 79.0 | 77.5, 82.2 |

With real entries, hashing and decompression take longer, so the relative gain is smaller.

## Tried and not adopted

- `GOGC=400` in the `fsck` command, on 3,000,000 entries: 8.1 and 7.8 CPU seconds, against 9.3 and 8.5. That is about 4%
  of the total with the nodes, for a heap target 2.5 times as large.
- A node with an empty disk restored a steady 8 segments a second, which looked like a serial loop. That guess was wrong:
  it restores four at a time, within the repair budget of 64 MiB/s, and it passed `/health` after one second. The budget
  does mean that `node add` and `node wait` take over four hours per terabyte, which the runbook now says.

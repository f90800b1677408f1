# The submission path

The floor for a receipt is one verification, one signature and `net/http`. Figures are from one core of a machine shared
at load average 11 to 20, three runs each.

## Request parsing

| Parser, 3.5 KB body (`BenchmarkParseChain`) | Time | Allocations |
|---|---|---|
| `encoding/json` | 42.5, 42.7, 43.4 µs | 10 |
| `segmentio/encoding/json`, with SIMD base64 | 3.2, 3.4, 3.7 µs | 4 |

`encoding/json` cost as much as the signature. A handwritten parser could save at most 3 µs more, so none was written.
The library recurses, so brackets are counted first; a differential fuzz test compares it with `encoding/json`.

`BenchmarkReceipt` (P-256 issuer verified by the standard library, 200 concurrent requests, no sockets): the handler took
177, 203 and 206 µs, including the benchmark's request and recorder, against 160, 162 and 162 µs for validation and
signing alone.

In one profile of three nodes at 3,000/s (P-256), as shares of all their CPU: verification 19%, signing 9%, the rest of
the handler 11%, `net/http` 12%. Stack growth was 3% over the whole process, so a pool of signing workers with large
stacks was not built. The batch intervals below are reasoned and not yet tuned.

## Batching

A request runs as sequential code in its HTTP goroutine and waits twice: for a lookup batch and for a sequencer batch.
Batches are paced (1 ms and 2 ms) and not limited by calls in flight, because calls to a frozen sequencer would use up
such a limit exactly when its successor is ready.

At first the first request of a batch made the call itself, which saved a goroutine and a wake-up. That breaks the 2 s
answer: a call to the local node is a function call, and ignores its deadline while the disk stalls. Batches and cache
loads now run in their own goroutines, in bounded numbers.

## Duplicates

An index hit is signed only after its leaf hash matches an authenticated hash tile. Authenticated tiles are cached, so a
warm check is two cache lookups (0.43 to 0.48 µs), and a cold one hashes each missing tile once. `tlog.TileHashReader`
would authenticate the whole path on every call.

The checkpoint for this comes from a majority read. The newest checkpoint seen locally would be free, but may have
reached this node only; the client could then read an older checkpoint from the other two, without its entry.

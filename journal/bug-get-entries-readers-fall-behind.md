# Readers of get-entries fall behind a saturated log

**Symptom.** Twelve clients call `get-entries` at different offsets while submissions saturate three nodes on three cores. Each should read 1.5 times as fast as the log grows.

**Cause.** Conversions have a quarter of the processors, and pause for up to 50 ms after each response while the CPU is contended or receipts are late.
That leaves a 4-core node as few as 20 responses a second, whatever the log's rate.

| Variant, one run each | Slowest reader, entries/s | Growth, entries/s |
|---|---|---|
| As it is | 3,584 | 6,362 |
| No pause at all | 4,659 | 3,157 |

Without the pause the ratio is 1.48, but mostly because the receipts halve. So the pause stays. The readers together need 18 converted entries for each new one.

**A wrong guess.** Writing the JSON directly into a pooled buffer, with no list of entries, gained nothing: 1.21 s against 1.16 s for 600 responses of 1 MB.
Encoding was only a fifth of that time. The rest is reading the entries, which includes decompressing the tile. The code was dropped.

**What helps a little.** A client that accepts gzip gets a quarter of the bytes, and such responses are cached, so readers that follow the log with equal ranges share one conversion: 0.2 ms for a hit.
A miss costs the compression in addition, and Go's HTTP client asks for gzip by default. A fix needs a much cheaper conversion, such as stored responses.

**Fix.** [The scheduler](scheduler.md) replaced the pause by a floor that follows the log's growth, and conversions may use every processor. The cost found above remains, by design:
such readers lower a saturated log's rate until they keep up.

**Test.** `TestEntriesReadersKeepUpWhileReceiptsAreLate`, now also with 40 readers and a conversion time of 2 ms.

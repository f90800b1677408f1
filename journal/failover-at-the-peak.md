# Where a failover's time goes under load

**Problem.** At 20,000/s, f6fdc95 stopped writes for 1.5 s, although its takeover took 0.11 s.

**Method.** `worst-day --short pause`, with five nodes 30 ms apart, and builds that logged each step. The paused sequencer also led the lock. Nodes and clients had at most ten cores, so 24,000/s was out of reach. Each column is one run, with verified receipts.

| ms | Limit | Now, 1,500/s | Now, 7,000/s, a core per node | f6fdc95, 9,000/s, shared cores |
|---|---|---|---|---|
| From the last batch until the standby starts | The timeout | 451 | 398 | 482 |
| Two fences, during which all submit nodes learn of it within 20 ms | 60 | 84 | 153 | 107 |
| The first commit, until the first answer; the held requests are appended meanwhile | 90 | 111 | 167 | 369 |
| **Write gap** | | **630** | **720** | **1,260** |
| Later pauses of over 200 ms between answers, in the next 2 s | 0 | None | None | Up to 430 ms, repeatedly |
| Lost issuance seconds | | 0 | 0 | 0.08, and 0.33 when the node returned |

Detection is over half of the gap, and no log line shows it. With 0.11 s for the takeover, that explains 0.6 s of the 1.5 s. The rest is probably what the last column shows: the clients open thousands of connections during the gap,
and every step of the successor then waits for a processor. That column's gap, which is measured at the clients, also ends 300 ms after the sequencer's first answer.

The commit path alone (`commitbench`, three nodes on loopback, 24,000/s, two runs) detects in 442 and 453 ms and takes over in 34 and 35, against 484 to 485 and 6 to 10 on f6fdc95.
The 25 ms more are for loading 3 s of keys, up to 131,072. Between sites that overlaps the first commit.

Members keep no keys of trimmed entries. A segment is trimmed well after its last entry, so only requests from before that need a second lookup.

**A mistake.** The larger read of keys first exceeded the parser's own limit of 65,536. A takeover at 24,000/s then failed once, which cost 1.5 s. No test had that many keys. The limits are now one constant.

**An unexplained miss.** That build also had a gap of 2.2 s and lost 0.69 s at 12,000/s, with all nodes and clients on ten shared cores. Its read of 36,000 keys was within the limit. The first commit took 800 ms, forming a batch 139 ms,
and the clients opened 18,000 connections in 2 s. A shortage of processor time is the probable cause, so **the goal is not shown near a node's capacity.**

A run of `crash` at 7,000/s has no result, because commits on all nodes had stalled for seconds before the event, probably on the shared disk.

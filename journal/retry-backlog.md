# One long attempt after a slow submission

**Problem.** HAProxy gives a submission three attempts of 600 ms, unless 2,000 are pending. In [the soak of e5fcb4a](promise-check-e5fcb4a.md), it lost 60% of one second's submissions
while direct clients lost 9%. The guess was that any latency above 600 ms makes all three attempts fail.

**Change.** HAProxy stored the duration of the latest submission, and gave the next one a single attempt of 1.8 s if that exceeded 400 ms. Commit `053391e` has it.

**Method.** The soak's machines and workload. The rule was switched every 20 s. "Loops" are busy processes on each 4-core server.

| Lost issuance seconds through HAProxy, per period | Three attempts | With the rule |
|---|---|---|
| Two nodes paused for 4 s; one loop | 0 in eight | 0 in seven, 0.02 |
| The same, and the other three paused for 0.8 s meanwhile | 0.84, 0.53, 1.09, 0.68, 0.25 | 0.71, 0.76, 0.94, 0.71, 0.30 |
| No fault, and 55 ms added to each server's packets | 0, 0.08, 0.01 | 0, 0, 0 |

**Decision.** It is removed. The guess was wrong: at a steady latency of 0.85 s, a retry finds the entry that the first attempt logged. The rule only lowered p50 there, from about 980 to 860 ms.
After a stall, the lost submissions are those that arrived before any slow answer. The rule also gives up the retry just when a second node may fail.

**A failed method.** With three loops, three survivors cannot carry the load at all. Each pause then lost at least 3 s under either rule, and the backlog once outlasted five periods:
the client's retries saturated its own machine, and nearly nothing was answered in time for 100 s. The log recovered unaided, and every submission got a receipt. The periods were not independent, so they compare nothing.

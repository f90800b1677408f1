# An overloaded node dropped connections instead of answering 503 (fixed, except in a retry storm)

**Found by** the overload measurements, and by an independent tester who paused two of three nodes at 3,000 submissions/s.

**Cause.** [The throttle](connection-throttle.md) had the kernel drop an address's connection attempts from 80 refusals a second, which any node can afford.
The kernel sees only the address, so health checks, reads and other clients behind the same NAT or proxy timed out too.

**Fix.** The throttle starts only once refusals have outnumbered receipts ten times for 3 s; a refusal costs about a tenth of a receipt. A trusted HTTP proxy is never throttled.

**Method.** That of [the manual](../docs/performance.md). A cell has the seconds until normal, and the attempts that timed out. Each is one run, beside the others of its row.

| Two nodes paused for 15 s | 7b3c1ef | Before | Now |
|---|---|---|---|
| 1 core, 400/s | 9; 0 | 5; 1,586 | 10; 0 |
| 1 core, 550/s | Over 32; 0 | 10; 6,147 | 14; 8,019 |
| 1 core, 850/s | Over 32, almost without receipts; 6,252 | 18; 23,547 | 26; 31,612 |
| 4 cores, 3,000/s | Over 32; 0, and 95,369 other errors | 7; 14,600 | 12; 0, and 1,523 other errors |

In the first and last rows, 17 and 37 health checks from the client's address failed before, and none now. At twice the capacity without retries, 36,599 attempts timed out before, and none now.

The final build then alternated three times with the one before. At 3,000/s, it needed 18, 12 and 17 s instead of 14, 7 and 7. Timeouts fell from 15,000 or more in each run to none in two runs, and were 28,961 in the third.
The node reset 1,627, 0 and 3,387 connections, against none before, probably at its connection limit. At 700/s on one core, it needed 27, 16 and 20 s instead of 19, 8 and 12.
In `stress overload`, the worst second's p99 of precertificates was 484, 708 and 514 ms, against 164, 311 and 293.

**Failed attempts.**

- Removing the throttle. At 800/s on one core, the log had not recovered 32 s after the pause, and at 1,100/s it issued about a fifth of the offered rate. That is the worse bug.
- Starting it once the runtime's poller is 30 or 150 ms behind. It started at 500/s anyway, which recovers without it.
- Waiting 5 s instead of 3. That spared the run at 550/s, but on links of 50 Mbit/s recovery took over 32 s instead of 19. Ratios of 5 and 20 differed little from 10.

Behind the shipped HAProxy, the throttle did not help: near saturation, two runs without it recovered in 14 and 18 s, against over 32 and 30 s with it. Other pairs differed little.

**Cost.** Recovery from a long stall takes up to 10 s longer. A trusted HTTP proxy that sheds nothing has no protection against a storm, as in f1036ee.

**Tests.** `TestSaturatedNodeAcceptsEveryConnection` was an expected failure. `TestOnlyALastingStormIsThrottled` is new.

**Open.** In a storm, attempts still time out, since answering them all takes the whole processor. `TestNodeAcceptsEveryConnectionInARetryStorm` is an expected failure.

**Later.** [The detector is gone](connections.md), and `TestNodeAcceptsEveryConnectionInARetryStorm` passes, with real requests. Without TLS, only packet loss makes a node drop connections.

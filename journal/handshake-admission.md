# Admission of TLS handshakes

**Problem.** During a stall, each attempt times out and closes its connection. Afterwards all retries need a handshake at once. The handshakes
shared the processors with commits and with each other, so most finished after their client had given up, and the outage outlasted its cause.

`tilelog-harness stress tls-stall --duration 15s` pauses three nodes. The figure is the number of seconds after the stall until every receipt
arrives within 2 s. The run ends after 15 s.

## Options

1,000 submissions a second on 2 cores, of which other programs took most (load average above 100 on 32 cores). Variants ran at the same time.

| Variant | Seconds |
|---|---|
| No admission | Never, never |
| A quarter of the processors, skipping clients that have disconnected; oldest first | 11 |
| **The same, newest first** | 8, 11 |
| The same, and the slot is held until the network has been polled | 9 |

The limit and the skipping give the gain; they were not measured apart. The order made no difference that these runs can show. We kept newest
first because it cannot serve only clients that are about to time out. The poll was dropped.

A slot is taken once the ClientHello has been parsed, and released at the next write, so a slow client holds none. A waiting handshake is
not refused, since the client would connect again at once.

## Result

3,000 submissions a second, three nodes on 4 cores in all, load average 20 to 35:

| Version | Seconds |
|---|---|
| 7b3c1ef | Never, in three runs |
| With admission | 3, 7, 3 |

The goal of 3 s was missed once, in a run whose client lagged by 0.5 s. The p99 needs 5 to 9 s to return to normal. These runs include other
changes of the same day; a build with most of them and without admission never recovered either.

**Cost.** When the sequencer is killed at 1,500/s, about 430 handshakes follow. The p99 of that second was 324 ms with admission and 311 ms without.
